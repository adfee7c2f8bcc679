# An old forwarder's disk shuts out a viewer under a retired key, which then misses its move; an empty disk does not

**Found by** the tester `witness`, a model, as witness-2. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** wrong answer (the viewer is left on a group that is no longer sent, is never told, and is told that its ticket is bad).
- **Promise:** `durable`, "An assignment changes only by a later, numbered one that the viewer is told of"; security.md, its holder "may watch on, report and leave", and rotation drops no viewer; the rule on old disks.
- **Takes:** forwarder and agents restart, on a disk from before the viewer's key was added, and from the same owner's epoch. That key has been retired since.
- **Seen:** every Hello gets Identify cause 3. 10 s after a cut that is `in_force`, V is sent 400 and was last told 5000.
- **Cause:** `KeyHandover.onInherited` and `onForwardersNote` use the controllers' `KeyNote` only if its epoch is above that of the forwarder's table. An old disk of the same epoch wins over the newer note.
- **Script:** `old-disk-forgets-retired-key.py` (control: an empty disk).
