# After a restore, a reboot with the agent first lost the later ticket key

**Found by** the `ops4` tester, a model.

**How it showed.** The ticket key was rotated after the backup, and the cluster was restored. The site then rebooted, and its agent was up before its forwarder. Tickets of that key got 401 or `ticket_expired` for good, while the API listed the key as accepted.

**Cause.** Restored controllers name such a key without its secret, which is only in the forwarder's note. An agent that already owned the site took no key from the note. It filed that one as retired, and wrote the note without it.

**Fix.** An owner fills in from the note the secrets of the keys that the controllers name. They still decide alone which keys work, so an old note revives none.

**Test.** `KeyringTest.anOwnerThatReadsTheNoteLateFindsALostKeyThereUnlessItHasBeenRetired`.

**Cost.** None.
