# The checker reports a lowering that no viewer was given

**Found by** a campaign of the `restore` mix, as seed 9100057, on the build of `d3b74beb`. It is mended.

**How it shows.** A `priority` finding says that a viewer was lowered from 4,500 to 2,500 kbit/s, though it could have stayed. No delivery or assignment ever had the 2,500.

**What happened.** After a restore and a restart of the forwarder, the owner asked for a mend of table 76, and was then cut off. Record 78 had raised the viewer, the answer 141 took that back, and 142 raised it again.
The standby took over. It installed 77 to 140, which were still fresh. It rightly distrusted an answer to another agent's question, found that 141 and 142 together moved nobody, and installed them as one.
The checker judges each record, and by then the raise that 141 took back had been delivered.

**A wrong guess.** The first delivery had exactly 64 records, so I suspected a limit on a batch that had parted a record from its mend. There is none. The 64 are the numbers that are skipped for a lost fallback.

**Why it is false.** The promise is that no decision lowers a viewer so that it is passed over. Record 141 names table 76 as its start, and was planned a second before the raise was delivered. The viewer had 2,500 then, so the record left it where it was.
The checker's own rule is that a mend starts from what was really delivered, but it read that at the mend's arrival.

**Fix.** `CommitFeed.heldBy` judges such a mend against what the checker saw the viewer hold in the table that the mend names. It does so only if the raise came after the earliest time at which the mend can have been planned, and the install leaves the viewer no lower than it was.

**Rejected.** Passing over a replaced owner's answer would be an allowance, and could hide one that is delivered. Here the record is still judged. It is reported if it goes below its table's tier, if it names a table that has the raise, if it was planned after the raise, or if it is delivered.

**Tests.** `LoweringTest.aMendThatARaiseOvertookLowersNobodyWhomItLeavesAsInItsTable` failed before, and the two tests after it hold those four cases. The seed no longer takes that path, so its history was made again with the build of `d3b74beb`. The old checker has one finding in it, and the new one has none.
