# An owner that had been replaced vouched for a forwarder's old table

**Found by** the `wire` fixer, a model, by reading. The `chain` fixer, a model, showed and fixed it.

**How it showed.** The owner was paused, and its standby took over and put a cut to 800 kbit/s in force. The standby died, and the forwarder came back on a disk from before the takeover. When the first owner woke, the forwarder delivered 2,500 kbit/s until the next opening, though the controllers were in reach all along.

**Cause.** An agent whose own last record ended the table sent `witnessed` as soon as it had read it. That it wrote the table's end says nothing of what came later. The test did not even ask whether it had heard of its replacement.

**Fix.** That word is deleted. Only an opening witnesses a table now, and it rests on a grant. A refill still hands a later table back, and a site that is cut off is released as before.

**Not chosen.** The owner could vouch at its grant, if that replaces its own epoch. It would save one commit, and keep a second way to release a table.

**Cost.** Without a bridge, or after a reboot, a forwarder's restart is dark for two more commits. Without a quorum it is dark until the agent has called itself cut off for 0.8 s. Behind controllers that answer but store nothing, it stays dark until they do, as it already did beside a new agent.

**Test.** `OldForwarderDiskTest.anOwnerThatHasBeenReplacedDoesNotVouchForTheTableThatItLeft`, which was seen to fail without the fix. On real processes, the same steps delivered tiers of 6,000 kbit/s under a budget of 4,000 before the fix, and none above 1,000 after it. That is one run of each.
