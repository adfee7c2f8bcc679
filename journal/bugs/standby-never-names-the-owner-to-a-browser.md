# A standby never named the owner to a web player

**Found by** the model tester `clients3`.

**How it showed.** While a device was offline, its site moved to an agent that it had never heard of, and the old one was switched off. The browser example stayed out of touch for good, though the standby answered each check-in and knew the owner. A UDP viewer beside it was sent on.

**Cause.** A standby names the owner only to a viewer whose clock is of an earlier epoch. A web check-in had no way to give one.

**Fix.** A web check-in may give `epoch`, which goes through the same rule as a datagram's clock. The example sends it. Agents of 0.4.0 ignore it.

We first meant to send the clock. But a page that has followed a redirect, and has not been welcomed yet, has only its old clock. It would be sent to the owner again, and it takes a redirect of its own epoch for another name of its agent, and drops that standby.
For the same reason it now drops one only if the check-in had stated that epoch.

Naming the owner to every check-in was rejected, since a page of 0.4.0 follows any redirect and would never rest.

**Cost.** A page that gives no `epoch` gains nothing. It must repeat a failed call at the standbys, as the manual says, and is then redirected.

**Test.** `WebPlayersTest.aStandbyNamesTheOwnerToAPlayerThatIsBehind`, and the tester's script with Chromium on a real cluster.
