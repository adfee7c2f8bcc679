# Putting the planner into the agent

**Problem.** [The chain's rules](the-site-writes-its-records.md) were pure code with a model agent around them. The real agent has viewers' clocks, standbys, keys, link readings and a lane that it shares with other sites, and all of that was written for records that come from outside.
Both ways of planning have to run from one build until they have been measured against each other.

## The shape

`AgentSite` keeps what both need: viewers, keys and the site's standing among its agents. `FollowingSite` is the old way and `PlanningSite` the new, so the loser goes by deleting files.
A flag inside the old class would have been less to write, but its gate, installer and fallback each work out what the site holds, which is the very thing that the redesign removes.

## Decisions that the design had left open

| Question | Chosen | The other way, and why it lost |
|---|---|---|
| What do viewers see when an owner opens its own site again, as after each restart of the forwarder? | Nothing. The owner keeps their clock, answers the requests that the opening shows, and plans the rest anew. | Treating it as a takeover needs no code. But every viewer would say Hello again, every waiting request would get `AGENT_CHANGED`, and a leave that was sent once would be lost. It is safe to keep the clock, since the claim names the owner's own epoch and is refused if anyone came between. |
| Must an opening tell every viewer its new number? | Only those that it moves. The others fetch it with their next report. | A fleet-wide takeover would send two million datagrams that change nothing, and each would count as a move in the link filter. |
| May viewers be told a table that may be from an old disk? | Yes, if it is saved. They ignore numbers below their own. | The design told only a trusted table. A restarted agent at a cut-off site could then answer nothing at all, not even a refusal. The fuzzer finds nothing against the wider rule. |
| May an agent claim a site whose forwarder is down? | Yes. It then waits as the owner, and claims again once it has read the table. | Without a grant it has no keys, so viewers would get no `FORWARDER_DOWN`, and the operator would see a silent site. |
| How do requests wait under overload? | The planner sees 128. The rest stay in the queue by priority, where they can still be refused. | The controllers refused by a wait for each priority, in records of their own. With the queue and the planner in one process, that needs no record. |
| What vouches for a revision's age? | The echo on its own link. | The lease also counts probes by UDP, and those overtake a stalled link. |

Two things were missing from the rules, and showed only beside the old code. An early cut had no deadline, so a paused forwarder could have applied it long after the site was cut off. And a standby could not tell whether another agent's cut was on the disk, so it followed cuts up to a second late; the forwarder now says so.

## A cut as rules

The first version sent an owner's cut to the forwarder with a row for each viewer, after the owner had applied it to its own chain (`a51d7c26`). One run of each path, with 100 sites cut at once on five shared cores, gave these medians in ms:

| Stage | The old fallback | The cut in rows |
|---|---|---|
| Plan and send | 0.55 | 0.72 |
| Check | 0.37 | 0.46 |
| Sync, in memory | 0.16 | 0.24 |
| Deliver | 0.13 | 0.22 |

So the cut now goes as rules for cohorts, and leaves before the owner applies it. The forwarder takes it as it takes a fallback, by swapping in a copy. A forwarder of 0.5.0 still gets rows, and so does a watcher.

## Rehearsing

The old rehearsal had a stand-in controller that raised everyone at once after each round of cuts. A site that plans damps its own recovery for many seconds, so 300 cuts would have taken minutes.
A switch in the planner would have rehearsed other code than runs. Instead the stand-in claims to have lost its history, and grants the site again with the ledger from before the cuts. That also rehearses an opening, which a standby would otherwise first run at a takeover.

## Behind starved controllers

`short-evening` at 600 sites, with each controller held to one core, halves every link and then has 36% of 400,000 viewers change channel. These are three runs of each path in turn, on one otherwise idle machine of 32 cores.

| | Controllers plan (`25a43538`) | Sites plan (`716f96f6`) |
|---|---|---|
| Refused for overload | 179,428; 172,828; 214,300 | 0; 0; 0 |
| Critical requests refused | 2,793; 2,721; 3,477 | 0; 0; 0 |
| Admitted | 129,521; 135,671; 99,574 | 301,001; 301,068; 300,108 |
| Joins' p50, ms | 242; 181; 462 | 164; 823; 525 |
| Joins' p99, s | 7.6; 6.3; 11.4 | 2.3; 5.0; 3.8 |
| A cut until the uplink fits, p50 in ms | 72; 54; 71 | 93; 110; 96 |
| Time to fit, p99 in s | 1.37; 1.25; 1.36 | 1.04; 0.99; 1.10 |
| `durable` findings | 189; 55; 340 | 0; 0; 0 |
| `priority` findings | 5; 0; 1 | 1; 10; 4 |
| Agents' cores | 3.9; 4.1; 4.1 | 4.9; 5.5; 5.4 |

**The first such comparison was worse** (`143236e9`): 54, 28 and 88 `priority` findings, and those that I saw were from while the audience was being admitted. A site could have 256 records under way, so the queue that used to stand before the planner now stood behind it. Storing took up to 3.4 s, no measurement outlasted that, and nobody was raised.
An owner now lets work gather so that about two appends are under way. A fixed window would also delay healthy sites, so in the runs above gathering started once a receipt took 50 ms. The findings that I saw since are all from the shortage.
That rule failed `SlowSyncTest`: behind a slow disk, a request that gathered missed a sync that would have taken it for free. Gathering now starts only when the leader's commits do not explain the wait. One run of that, on 24 cores, refused nothing for overload, and had a joins' p99 of 4.5 s and 9 `priority` findings.

**Those that remain are open.** Each lowered a viewer that could have shared a higher group. My guess is that requests are planned without measurements while storing takes over 2 s; that is not traced. So a starved controller can still change an answer.
The uplink also fits later than on the old path when 150 sites share an agent, which is not traced either.

The old path refused 128,000 to 151,000 in the first comparison, and more in the second. The history, among other things, came to the controllers in between.

## What I expected wrongly

I had set an hour aside for the first runs of the two sides together. The first 100 simulated seeds passed as they were. The time went into what seeds do not judge: answers to operators, and behaviour that only the old agent's tests knew of.
