# Why the independent check failed in takeovers

**The problem.** The parts `standbys` and `fallbacks` failed on every run, on 0.7.0 too. Some hundreds of requests had no answer for 3 to 5 s, and takeovers from a paused owner took 2.9 s against a limit of 2. The Java client showed none of that.

**Three causes were in the check's viewer,** which departed from `docs/viewer-protocol.md`. No limit, fault or seed was changed. These are the broken cases in `fallbacks` with seed 576101, on eight shared cores, as each was mended.

| The viewer | Late first answers | Requests settled late | Sites served late |
|---|---|---|---|
| As it was | 166 | 5 | 4 |
| Sets `waiting` in a check-in, without which a standby that has lost its forwarder stands in for nobody | 0 | 3 | 3 |
| Retries afresh under a new clock, where it had waited out a pause of a second | 0 | 0 | 1 |

The last one came from the third departure. It did not ask anew after `AGENT_CHANGED`, so the site had nothing to admit until someone else happened to ask.

**A wrong guess.** I first blamed the forwarder's patience of 1.7 s with an owner that has lately stalled, and meant to shorten it. The record showed the standby answering 40 ms after that, so it stays.

**What is left.** `standbys` still had 18 late first answers, after about 4 s. The two that I traced came from viewers that never check in, whose owner and forwarder were killed 20 ms apart.
A killed JVM keeps its sockets for [a tenth of a second](bugs/stop-leaves-unadopted-nodes.md), so the forwarder probably died before it could tell the standby. The manual gives such a takeover 3 to 5 s, and such a client no stand-in. The check allows for neither here, and we have not loosened it. [The product is quicker now](two-nodes-of-a-site.md).
