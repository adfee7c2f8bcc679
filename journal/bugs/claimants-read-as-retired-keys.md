# A note's claimants were read as retired ticket keys

**Found by** the simulation, on the fresh default seed 41200032, half an hour after it came with [the fix for prolonged claims](new-agent-prolongs-a-claim.md). No release has it.

**How it showed.** An agent that read the forwarder's note threw "Empty key", and started the site afresh.

**Cause.** The note is five messages end to end, and each is parsed from the whole. The two new fields of `Silences` took the numbers 107 and 108, which `FormerKeys` has.

**Fix.** They are now 110 and 111. It costs nothing.

**Test.** `ForwarderNoteTest` demands that no two parts of the note share a number.

The two fields went when [their fix was undone](new-agent-prolongs-a-claim.md). The test stays.
