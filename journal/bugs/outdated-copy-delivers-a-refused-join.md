# A standby's outdated copy delivered a join that had been refused

**Found by** the Spin model of the chain. It was never seen on real processes.

**How it showed.** A disk lost a delivered join, which the next opening dropped and refused. After a second loss, a standby that had missed that opening refilled the forwarder with the join.

**Cause.** It is that of [the refusal after an old disk](delivered-request-is-refused-after-an-old-disk.md).

**The fix.** Such a join is [withdrawn and never refused](../asking-the-viewers.md), so no answer is false. The outdated copy can still refill the forwarder until the next opening, as any old table can.

**Test.** The model's search with two restarts now holds without its exception, and `BUG_FORGETS_A_WITHDRAWAL` brings the failure back.
