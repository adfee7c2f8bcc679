# A forwarder with an old disk delivers above a budget that is in force

**Found by** the project's own records. The model tester `record` showed it on real processes. It is mended while an agent is in reach, and **open without one**.

**How it shows.** A cut is in force. The forwarder restarts on a copy of its disk from before the cut, while its agent is paused. It delivers the old table until an agent reaches it.

**Why no fix is possible with no agent in reach.** Take that history, and one in which there was no cut and the forwarder was simply down since the copy was made. It starts with the same bytes, the same clock and the same silent network in both. In the first `budget` forbids the table, and in the second `never_dropped` and `cut_off` demand it.

| Another witness, on paper | Why it is none |
|---|---|
| The time of the last write | An old disk looks like a long power cut. |
| The bridge's own entries | They outlast the process for about 250 s, but not the machine, and an old disk usually comes with a reboot. Without a bridge there are none. |
| The link monitor | It knows the link, and not a declared budget. |

**Fix, with an agent in reach.** In eight of eight real restarts beside a running agent, the old table was delivered for 80 to 410 ms. Now a site delivers nothing until its owner has vouched for the table or installed a record, and none of eight shows it. The wait ends 0.8 s after the forwarder begins to listen, which is twice the longest of those times. It ends after 3 s if an agent has come that must ask the controllers first.

Our first try waited 3 s for any agent that had come. That kept a site dark for nothing when a standby or a cut-off agent had already given all that it knew, and three older tests said so.

**Cost.** Without a bridge, each restart is dark for about 0.3 s longer, for 0.8 s without an agent, and for 3 s beside a new agent that is cut off. A bridge keeps its entries meanwhile, unless the machine has restarted. A move that comes with a new agent's mend does not wait for a key frame. Any bound can be outlasted, by a paused agent or a slow mend.

[An old table in a standby](stale-standby-overspends.md) does have a witness, and is mended.

**Tests.** `OldForwarderDiskTest`. `tools/limits/site/old-forwarder-disk-is-mended.py` pauses the agent, and so shows what is left.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
