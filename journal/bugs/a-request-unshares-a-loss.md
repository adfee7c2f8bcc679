# A neighbour's slow request made a shared loss count as the others' own

**Found by** the model tester `record4` (`a-neighbours-request-unshares-a-loss.py`). Release 0.4.0 has it too.

**How it showed.** Three viewers shared 1% loss, and one changed channel while the forwarder was paused for 1.3 s. The other two, both `critical`, fell from 6,000 to 1,600 kbit/s for `LOSS`, with its hold-down.

**Cause.** The survey gives no state to a viewer with a request under way, since a state fits one channel's ladder. The count of who shares a loss had the same guard, though the viewer still gets its old channel and reports on it. Without it, two viewers were too few to share anything.

**Fix.** The guard is deleted from the count. The row's channel is the installed one, so the viewer is counted where it still watches.

**A wrong guess.** The first test held the request up for 1.4 s, and passed without the fix, because a loss stays "recently shared" until the next reports. It now waits 4 s.

**Test.** `UplinkLossTest.aNeighbourWhoseRequestWaitsStillSharesTheLoss`. **Cost.** None.
