# An old forwarder's disk shuts out a viewer under a retired key, which then misses its move; an empty disk does not

**Found by** the tester `witness`, a model, as witness-2. The list is its report.

- **Harm:** wrong answer (the viewer is left on a group that is no longer sent, is never told, and is told that its ticket is bad).
- **Promise:** `durable`, "An assignment changes only by a later, numbered one that the viewer is told of"; security.md, its holder "may watch on, report and leave", and rotation drops no viewer; the rule on old disks.
- **Takes:** forwarder and agents restart, on a disk from before the viewer's key was added, and from the same owner's epoch. That key has been retired since.
- **Seen:** every Hello gets Identify cause 3. 10 s after a cut that is `in_force`, V is sent 400 and was last told 5000.
- **Cause:** `KeyHandover.onInherited` and `onForwardersNote` use the controllers' `KeyNote` only if its epoch is above that of the forwarder's table. An old disk of the same epoch wins over the newer note.
- **Script:** `old-disk-forgets-retired-key.py` (control: an empty disk).

**Fix.** Two notes of one epoch are no longer weighed against each other: the agent keeps the retired keys and the holders of both. That lets nobody in who should be out, since an ended ticket is honoured only if it governs its session, and the next count, within 5 s, drops the keys that nobody holds.
Breaking the tie by the keys' version lost. The holders change without a new version, so two notes could still tie.

**Left.** The script passes, but its viewer still got three `BAD_TICKET` hints while the site restarted, probably between the keys and the grant, which brings the note. [That is fixed too](old-disk-calls-a-ticket-bad.md).

**Cost.** None. If every controller has restarted too, no copy of the key is left, as after an empty disk.

**Test.** `EndedTicketsTest.aTicketOutlastsItsKeyThoughTheSiteRestartsOnADiskFromBeforeThatKey`, which was seen to fail without the fix.
