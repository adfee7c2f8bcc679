# The checker reports a lowering that no viewer was given

**Found by** a campaign of the `restore` mix, as seed 9100057, on the build of `d3b74beb`. It is traced, and not mended.

**How it shows.** A `priority` finding says that a viewer was lowered from 4,500 to 2,500 kbit/s, though it could have stayed. No delivery or assignment ever had the 2,500.

**What happened.** After a restore and a restart of the forwarder, the owner asked for a mend of table 76, and was then cut off. Record 78 had raised the viewer, the answer 141 took that back, and 142 raised it again.
The standby took over. It installed 77 to 140, which were still fresh. It rightly distrusted an answer to another agent's question, found that 141 and 142 together moved nobody, and installed them as one.
The checker judges each record, and by then the raise that 141 took back had been delivered.

**A wrong guess.** The first delivery had exactly 64 records, so I suspected a limit on a batch that had parted a record from its mend. There is none. The 64 are the numbers that are skipped for a lost fallback.

**Why it stays.** The product's answer was right. Teaching the checker to pass over a replaced owner's answer would be a new allowance, and could hide one that is delivered. The cost is a false finding in a rare seed.
