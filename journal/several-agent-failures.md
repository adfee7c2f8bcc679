# Several agent failures at one site

The standby was built and tested for one failure at a time. Scenarios with two at once, or many in turn, showed four faults.
Six of the eight cases in `SuccessionTest` fail on the agent as it was.

## A third agent reached nobody

Viewers checked in with one standby, so their NATs were shut to any other. When the owner and that standby died together, the third agent
got the site and no viewer. Every promise counted as kept, because the viewers kept their pictures; only the request times showed it.

| Option | |
|---|---|
| Name every standby, but try the later ones only when the first is silent | Not built. A quiet viewer would notice at its next check-in, up to 26 s later, and until then could not be told of a move. |
| **Check in with every standby, up to four** | It costs one more datagram each way in 25 s for each agent past the second, and nothing at a site with two. |

| `third-agent-unreachable.yaml`, real processes, one run each | Requests p99 | Longest |
|---|---|---|
| Before | 56,263 ms | 58,262 ms |
| After, on a busy machine | 152 ms | 703 ms |

The owner names only agents that are alive, so the client also remembers those that it knew before, and tries them after three unanswered check-ins.

The third agent also expired the viewers that it could not reach, since it took any check-in, however old, to mean that a viewer knew it.
My first plan was to trust a check-in for 30 s. But a viewer that had really gone has only old check-ins, and would then have been kept for
as long as the old owner's address stayed dead. What matters is whether the viewer may have been told of another standby since. So a check-in counts if it
came after another agent was last ahead of this one in line.

## Takeovers kept departed viewers

The first guess was that a new owner restarts the silence of every session, and it was a third of the cause.

1. It restarted the clocks of viewers that had left, too. Now only members' clocks are touched.
2. A restarted standby was briefed on every session, and gave each a new clock. Two agents that restart in turn would hand departed viewers
   back and forth for ever. A non-member that has been silent for 15 s is no longer passed on.
3. A member that vanishes without leaving never expired if owners changed within 260 s. The owner now briefs the standbys on each silent
   member every 5 s, and at once when it speaks again. The standby does not let the figure run on, because it cannot tell whether the viewer
   could reach the owner meanwhile. It drops a figure that is 15 s old, and leaves a viewer at least 10 s. Each takeover so adds up to 5 s, or all of a silence that was under 20 s.

`takeovers-keep-departed-viewers.yaml` now answers all of its 108,314 requests, and refuses none.

A Hello past the limit of 100,000 sessions was ignored. That is also the ledger's limit, so `SITE_FULL` could hardly ever be said. A refusal inside
the reply to a Hello would have needed no state, but no existing client would understand it. So the latest 4,096 newcomers get a session that serves only to refuse them.

## Two stand-ins

An agent that restarts at the owner's address has cause to take the site back, wherever it is in line. Standing in was defined as having cause while cut off,
so it and the standby both stood in, and viewers went back and forth at each check-in. Only the next in line stands in now.

When the forwarder died as well, the roster went with it, and the agent fell back on the ledger's owner, which was the dead one. It now keeps what the last roster showed.

## A leave that was refused, and then done

A new agent that finds no trace of a viewer cannot tell whether this leave ended the session or a later one did. It guessed "this one".

| Option | |
|---|---|
| Keep departed viewers' last keys in the ledger | Exact, but it changes the ledger, its snapshots and the forwarder's table. Not built. |
| Never refuse a leave, and carry out an inherited one | Then a repeat of an old leave could end a session, which is worse than a wrong word. Not built. |
| Always answer "not known" | Existing clients would retry for ever. Not built. |
| **Answer "not known", and "done" from the third ask in a row** | A new client leaves anew at once. An old one retries, which shows that it has heard no final answer. |

That was not exact: a client that repeated a settled leave three times still heard `ADMITTED`, and a web player at once. The count is gone. A leave's record has its key, so an agent that saw
the record says `ADMITTED`, and any other says "not known" for good. Never refusing a leave would also have ended the contradiction, but an old client makes a new request only when it is refused.
The price was that an old client, whose answer was lost just as a lone agent restarted, went on retrying a leave that was done. So the first option was [built after all](remembering-leaves.md).

## A cleared override

Clearing an override returns a viewer to its ticket's priority, which only running agents knew. If all had restarted and the viewer was silent, the override
stayed. Falling to `basic` would have wronged a premium viewer, so the ticket's priority now goes into the forwarder's note, beside the overrides. The note's 64 KiB
had room for only 1,800 such members, as each repeated its viewer's number. One byte beside each override holds all 5,000. A larger note would have been refused by a 0.2.0 forwarder.

## A lone agent's restarts

With no standby to brief, each restart counted silence from zero. The owner now puts silent members into the same note, every 5 s. That costs a write, so a site with a standby notes only
members that its owner has never heard. A count must never outlive a sign of life: a viewer that speaks is struck out at once, and a count older than 30 s is ignored, since it may be from an old disk or
from before the agent lost its forwarder. Keeping the briefs in the forwarder's memory would have needed a new forwarder, and has the second weakness too.
