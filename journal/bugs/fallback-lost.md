# A fallback that viewers have heard can be lost

**Found by** the project's own records. The `record` tester, a model, wrote `fallback-lost.py`.

**How it shows.** The link shrinks just as the controllers stop hearing the site, so the site falls back and nobody else learns of it. Its only agent and its forwarder's disk are then lost. A viewer that had heard 1,000 kbit/s and has not reported since is put back on 6,000.

**Cause.** The fallback had two copies, and both are gone.

## Raising nobody unmeasured after a lost table

We built this, and it is in the history with its revert. If a site has a link monitor, and its table is known to be lost with no standby to vouch for it, the mend gives every unmeasured viewer its lowest tier. The script passes, and a cut costs nothing more.

But it cannot tell whether there was a fallback. In 7 of 200 seeds of the `fallback` mix the checker found `priority` broken: a critical viewer fell from 4,500 to 400 kbit/s with 9,600 of 94,950 in use. The default mix had none in 200.
After such a loss a new agent has measured nobody, so the whole site would start at the bottom. It also misses an old disk whose table happens to be the newest.

No rule at the mend can do better. Take the script's history, and the same one without the dip. Every node that survives holds the same bytes in both. In the first `fresh` forbids 6,000, and in the second `priority` demands it.
We keep the answer that is right in the common history. When it is wrong, the viewer returns to a tier that its own link carried when last measured, and the gate still keeps the site within its monitor's reading.

## A second copy before viewers are told

Only this can remove the doubt, and it depends on who holds the copy. We reasoned about these two, and did not build them.

- **A controller.** The viewers would wait a round trip over the very link that is failing, which is the committed way's cost. In the script no controller hears the site, so it could not fall back at all, and would stay at three times its link.
- **The standby, with an acknowledgement.** It costs a round trip through the standby's lane, which in a storm is as busy as the owner's, while the viewers' old groups are already closed. A site cannot wait for a standby that is down, so it helps only while one is well, and then the copy is already in its socket.

We kept the part of that which needs no waiting. The forwarder used to confirm to the owner first, and sent the standby's copy at the end of its turn. It now sends the copy first, which costs a cut one write for each standby.
`FallbackSafeguardsTest.theStandbysCopyLeavesTheForwarderBeforeTheOwnerMayTellAnyone` shows the order.

## The viewers as the second copy

Viewers hold what they were told, and each of their messages bears its number. That mends a viewer that speaks, and the agent already uses it: a number above the table's has that viewer placed again.
It cannot close the bug. The script's viewer says nothing, a new agent has no address to ask it at, and it may rightly be silent for 260 s. Until it speaks, the site must give it some group, and the two histories above still want different ones.
The same holds without any fallback for a committed rise whose confirmation was lost with the disk and the agents.

A disk at the agent would pass the script, which keeps the agent's files. We did not build it. The usual way to lose both is to lose the one machine that they share.

## A controller's disk first

So the copy must be off the site before the forwarder delivers the cut. It must be on a disk too, since the script restarts the controller. That is the committed way, so we built it by never granting a fallback's lease. It is in the history with its revert.

These are simulated milliseconds for four sites of 40 viewers whose links fall to 30% of their need, with a round trip of 10 ms. Each is one run.

| | With the fallback | A controller's disk first |
|---|---|---|
| Healthy: time-to-fit p99 | 1.4 | 13.1 |
| Two of three controllers down for 6 s: time-to-fit p99 | 1.5 | 5,575 |
| Cut off for 6 s, from 100 ms before the cut: time above the link | 1.6 | 6,377 |

It closes the loss of a fallback, and leaves [the guess after a lost table](mend-guesses-after-a-lost-table.md). In exchange, a site stays at three times its link for as long as no quorum hears it, and every priority loses packets. One fault is enough for that, where the loss takes three and harms only viewers that have stopped reporting.
The manual also promises a fallback in just those cases. We kept the fallback, so the bug and the checker's allowance for it stay.

What could be closed is [the reuse of a lost fallback's number](lost-fallback-number-reused.md).

## A lead

A controller that has heard the site's `FallbackNotice`, but has no quorum to commit it, knows the lost fallback's budget. It could answer the next mend under that budget. We had no time for it, and it would not help the script.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.

**The standby's window** has an expected failure again, `FallbackSafeguardsTest.aCutThatItsViewersHaveHeardOutlastsTheOwnerAndTheDiskThoughTheStandbysCopyIsLate`. Waiting for the standby's word was weighed once more, and not built. A standby whose copy is held up looks like one that has died, and the viewers' old groups are closed meanwhile. So the wait must end within a moment, and a copy that is later than that is lost as before.

**Why no wait closes that window.** Take a site without a quorum whose link shrinks. In one history its standby has just died. In the other the standby is only cut off from the forwarder, for longer than any wait that we choose. The owner and the forwarder see the same in both.
In the first, the manual promises a fallback, so it is delivered after the wait at the latest. It is then delivered in the second too, with copies at the owner and on the disk alone. If those are lost, the survivors hold the same bytes as in a third history without the dip, and [no rule at the opening](#raising-nobody-unmeasured-after-a-lost-table) suits both.
So the window is the case above again: it takes the owner, the disk, and a standby that is out of reach.

The window is now a stated limit, by [the argument for any protocol](../what-no-opening-can-know.md). Its test became `aCutThatIsLostWithEveryCopyIsTakenBackUnderANewNumber`.

**The second reader, a model, put it back among the known issues.** [The argument leaves fixes that only cost time](../what-no-opening-can-know.md#why-all-five-are-known-issues-again).

**It was weighed again** when [viewers became witnesses](../asking-the-viewers.md#the-lost-fallback), and stays open.

**Two more directions were judged on paper, and neither was built.** To tell viewers nothing that lacks a second copy leaves a lone site without a quorum in closed groups, which the fallback's own tests forbid. To have the opening take what viewers say they hold needs their tiers in each message, which released clients do not send, and the test's viewer is silent.
