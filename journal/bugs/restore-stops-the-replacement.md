# A restore stopped the machine that had replaced a stopped one

**Found by** the `keeper` tester, a model.

**How it showed.** A machine's renewals were stopped, a backup was taken, and a new machine enrolled under its name. After a restore the new one was refused its renewals, so its certificates would have run out.

**Cause.** A record that was handed back started from its predecessor's stop. That was once the only way for a stop after the restore to reach it, and it stayed when [such orders came to be kept](stop-after-restore-misses-a-machine.md).

**Fix.** It follows only the orders that were given since it enrolled.

**Test.** `MachineRegisterTest`.
