# The site sends its whole table

## The problem

A mend listed the viewers whose tiers differed from the newest record that the agent had. The leader had often moved on, so it planned from a ledger
that was partly the site's and partly its own, and guessed the rest. Most of 0.3.0's rare wrong answers came from that:

- a cut that had ended lowered viewers, if a snapshot hid it, a lagging follower sent it, or it sat behind an answer;
- the leader's plan for a cut and the site's own fallback added up;
- a join that was on its way at a fallback lowered a critical viewer;
- a lost table was mended upwards, or down to the lowest tier.

Three separate sets of patches had been tried before this design, and they undid each other.

## The design

`docs/internals/site.md` at `8b644f3f` has the rules. The question carries the table, the link's reading and the uplink's hold. The leader works out a *span* of
versions that the site may have installed last, which is one version if the table is witnessed. Everything else follows from the span: whom to list, where each viewer
starts, and how high an unmeasured one may go. So the planner has one kind of mend where it had three, and the agent has one `TableTrust` where it had three flags and a timer.

In an earlier trial the table took 28 bytes a viewer, and 1.4 ms at 5,000 viewers. It is made after a fallback's viewers have been told. We did not time it again.

## What was measured

Seeds of `tiercast simulate` that failed. The first two columns are from earlier trials, with the checker of their time. The last is for this design, with the planner's and the checker's fixes of the same day.

| Mix | 0.3.0 | A first trial of the design | Now |
|---|---|---|---|
| Default | 8 of 25,000 | 3 of 30,000 | 0 of 3,625 |
| `fallback` | 2 of 4,000 | 5 of 10,000 | 0 of 4,000 |
| `unheard` | 15 of 800 | 0 of 4,000 | 0 of 1,300 |
| `stalls` | 5 of 700 | 2 of 4,000 | 0 of 500 |

The last column is from `4a760efc`. It is too small to show a gain for the first two rows: the build before it failed 12 of about 9,500 seeds. Most of those are below, or were the checker's.

The simulator also ran with one module's jar taken from 0.3.0. Of 500 `fallback` seeds, none failed with old controllers or an old forwarder, and one with old agents, which was a fault of the
new leader and is fixed. Old agents still fail 5 of 100 `unheard` seeds, since the rules for ended cuts are theirs. On real processes, 3,225 viewers went through an upgrade with agents first, and a
roll-back of the agents alone, with no broken promise.

With two of three controllers down and four links cut, the slowest fit took 7,107 simulated ms on 0.3.0, and takes 1.3 ms now.

## Choices

| Choice | Other option | Why |
|---|---|---|
| After a lost table, the history bounds each viewer | Ask the viewers what they hold | In an earlier trial, asking failed 11 of 2,000 `fallback` seeds, against 1. |
| An admission that a fallback overtook stands if its own and lower priorities can pay for it | Withdraw every one that rides no delivered group | Built first. Behind 200 ms syncs, requests took 739 ms at p99, where `SlowSyncTest` allows 650. |
| The agent repeats its open requests behind the question | It asks again once the withdrawal is installed | Built first. It costs one more commit: 1,615 ms behind 500 ms syncs, where 1,550 are allowed. A repeat of an admission that stands only renumbers it, so the agent need not know which were withdrawn. |
| | The answer refuses the request itself (on paper) | That would be a second copy of the planner's rule for refusals. |
| | The leader plans the request again in the answer's entry (on paper) | The agent could not tell whether such a record was still to come. |
| A standby or an owner's report vouches for both ends of the span | The lowest tier anywhere in it | Built first (`a48aa3ed`). One of 700 `restore` seeds lowered a viewer for a dip that two undelivered records had made and undone. To be wrong now, the site must install half of such a pair in its last moments, and lose its disk and its owner. |
| A fallback may have 64 records | No limit (on paper) | After a lost table the ledger must skip every number that a fallback may have used. Each is an empty record, so the limit is also what such a mend costs. |
| | The last records cut deeper than the reading (on paper) | It lowers viewers whom the link could carry. |
| Installs that were never confirmed count for nothing in a witnessed table's span | They may have been delivered, so they bound unmeasured viewers (`a48aa3ed`) | Three of about 3,900 default seeds lowered viewers after a plain pause or restart of the forwarder. No viewer is told of such an install. |

The other versions that were built first were replaced before any commit.

## What the first trial still got wrong

**An ended cut after a bad disk and the agents' restart** had four causes, and each lost some knowledge that a node still had.

| Who knew | Where it goes now |
|---|---|
| The owner had put the table back | The forwarder keeps its word (`Install.witnessed`), which outlasts the agents. |
| A standby had followed the table, but the restarted owner took the site | The standby says so in the roster. |
| The log showed that the owner had not reported the cut, but the leader had restarted | A later record's `installed_version` counts as that report. |
| The replicas had the uplink's hold from before the cut, and the empty disk did not | They keep it until the cut is known to be installed. Without it, the next cut was a second strike. |

**An ended cut lowered an unmeasured channel change,** since a viewer that holds nothing of its channel started from the ledger. It starts from the tier that its request was given.

**The checker took a withdrawal for an admission.** It now starts that viewer from what it has held all along.

## Wrong guesses

- We believed an old disk wherever the history had no later move. But the history forgets, and one seed raised viewers to tiers that forgotten installs had taken away.
- We thought that a failure of `LeaseTest` came from falling back without a quorum, and twice narrowed the rule for nothing. 0.3.0 fails that test with seven of eight seeds: a site that is back in touch may fall back.
- We took a row's reason `REQUESTED` for a request. An overtaken answer keeps that reason, so the next one started from a tier that a cut had lowered.
- We thought that three expired answers in a row always led to one without measurements. Those that only the forwarder found expired were not counted, and a woken agent asked 998 times in 4 s.
- We blamed two unsettled leaves on the leader's waiting for a site that is ahead. A restore and a lost disk had together given out one epoch twice, and the new owner took requests under the first for a successor's.

## What is left

A site that loses its forwarder's disk while all its agents are down still forgets a fallback that no controller has heard of, and cannot know which recent rises it installed.
The checker excuses that only if the agents failed within 2 s of the forwarder's return, or before it.
