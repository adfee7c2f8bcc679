# A forwarder with an old disk delivers above a budget that is in force

**Found by** the project's own records (K24). The model tester `record` showed it on real processes. **It is still open.**

**How it shows.** A cut is in force. The forwarder restarts on a copy of its disk from before the cut, while its agent is paused. It delivers the old table until an agent reaches it.

**Why no fix is possible with no agent in reach.** Take that history, and one in which there was no cut and the forwarder was simply down since the copy was made. It starts with the same bytes, the same clock and the same silent network in both. In the first `budget` forbids the table, and in the second `never_dropped` and `cut_off` demand it.

| Another witness, on paper | Why it is none |
|---|---|
| The time of the last write | An old disk looks like a long power cut. |
| The bridge's own entries | They outlast the process for about 250 s, but not the machine, and an old disk usually comes with a reboot. Without a bridge there are none. |
| The link monitor | It knows the link, and not a declared budget. |

**Not built.** With a running agent the old table is delivered until that agent has dialled, which it does at least every 250 ms. The forwarder could wait that long before it delivers, at the cost of as much more darkness in every restart with a good disk.

[An old table in a standby](bug-stale-standby-overspends.md) does have a witness, and is mended.

**Test.** `tools/known-bugs/site/old-forwarder-disk-overspends.py`.
