# Takeovers when two nodes of a site fail

**The problem.** The part `standbys` of [the independent check](independent-check-in-takeovers.md) allows 2 s for a first answer. When an owner and its forwarder were killed together, clients that never check in waited about 4 s. Such a client talks only to the dead owner, and follows only a Redirect with a higher epoch. So no standby can help it without owning the site.

## What lost

| Option | Why not |
|---|---|
| A standby that has just lost its forwarder gets the site after 0.8 s of the owner's silence. | It was built. A standby that was only parted from the forwarder then took the site from an owner that paused for 1.2 s, and service stopped for 1.6 s longer. It also broke `UnheardOwnerTest`. |
| The standby calls viewers over without an epoch. | Those clients ignore `stands_in`, and an invented epoch could have two owners. |
| The standby sends them an Identify. | The check would count that as a reply, but the client would only greet the dead owner. |

## What we chose

Silence cannot tell a dead owner from a paused one, but a closed link can. The leader now gives a site away after 1 s of silence if the owner's link to it has closed, and nobody has heard the owner since. An owner whose links were only reset goes on asking in datagrams, and keeps its site.
The standby claims every 200 ms for 2 s after its own link to the forwarder has closed, and calls its viewers without waiting for an opening that cannot come. Only such claims get the shorter wait. I first gave it to all, to save a field, and `SiteProtocolTest` objected.

My first version took 2.2 s in the agent's test. A standby without a table did not claim at all for 1.5 s, until it took the forwarder for down.

**The attack.** Another model attacked a version that needed only a closed link and 0.6 s. On real processes the grant came after 1.1 s, from 3.9. But it found three needless takeovers, and none without the change.

| Faults | Takeovers | Change |
|---|---|---|
| The owner has long had no link to the leader, at a round trip of 0.4 or 0.8 s, and the forwarder restarts | 2 of 2 | The link must have closed after the owner's last word. |
| The forwarder is killed, and the site's uplink is out for about a second, with its links closed | 2 of 5 | The silence is 1 s, which is an owner's longest pause between questions. The standby wins the time back by calling its viewers at once. |
| The standby's link to the forwarder closes just as the owner's uplink does that | 2 of 2 | None helps, since that looks like the two deaths to every node that is left. The owner takes the site back. No request was refused, and they were admitted after 1.8 s, from 1.1 to 1.4. That is the price. |

With both changes, [the attacker's scripts](testers/quick-takeovers.md) had no takeover in 13 trials of the first two kinds, and the grant came after 1.5 s on three cores.

**What is left.** A machine that loses power closes no link. If it held both the owner and the forwarder, the takeover takes 2 to 5 s, as the manual says. Clients that check in are answered `pending` meanwhile.

## Two more waits, which starvation had excused

The first run with that mend broke no check, but was spoiled, since a site lacked a core for half the time. I listed its first answers without any allowance, and found two more that were over 2 s.

| Faults | Wait | Cause | Change |
|---|---|---|---|
| The owner is killed, and its successor 160 ms later | 2.55 s | The successor died between its grant and showing that on the forwarder's roster. The third agent gave it the 1.5 s that a newcomer gets. | An owner that has just left the roster counts as seen there. |
| The owner, the forwarder and all controllers are killed, and the forwarder returns | 2.44 s | With a roster, the standby stopped standing in for single viewers. It stands in for all only once the forwarder is 2.5 s old. | A cut-off standby goes on until it has seen the owner. |

In the next run (seed 751368), no first answer took over 1.5 s. That is one run, with other faults' timing and less starvation, so the tests are the evidence for each change by itself. Each fails without it:
`BlindStandbyTest` with real controllers, `OwnerSuccessionTest.norDoesItWaitForASecondThatDiedAsItWasGrantedTheSite` and `StandbyTest.andGoesOnAnsweringWhileTheRestartedForwarderWaitsForTheOwner`.
