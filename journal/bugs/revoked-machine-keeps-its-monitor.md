# After a restore, a revoked machine's monitor works again

**Found by** the `orders` tester, a model.

**How it showed.** Of a machine's four revocations, only its agent's came back after a restore. The old monitor's certificate then parked the site's viewer.

**Cause.** The command sent four calls, the agent's first, which cut the site off from the other three.

**Fix.** One revocation names the machine, and covers every enrolled certificate of it. Sending the agent's last would still have been a race, and an interrupted command would have left half a machine in. A machine now also takes one of the 5,000 names, not four.

**Test.** `EnrolmentTest.oneRevocationCoversEveryNodeOfAMachineAndNoOther`.
