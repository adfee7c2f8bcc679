# The agent and the forwarder in detail

[The manual](../../docs/agent.md) says how to run them.

## When something fails

| | The agent |
|---|---|
| The leader is slow or unheard | Asks again through another replica after 50 ms, or twice the usual wait if that is longer. It repeats everything at once to a new leader. |
| No controller has served the site for 250 ms | Holds new requests back, so that it can still refuse them. |
| Every link to the site's controllers has closed, or been silent for 750 ms; or they have had no leader for 1.5 s | Refuses joins and channel changes as `CUT_OFF`. Requests already sent stay pending, and leaves wait. |
| It restarts | Stands by or, if no standby has taken its sites, takes them back at once. Viewers with a request or a move are asked for a Hello first, and the others at 10,000 a second. |
| It starts while cut off | Reads the assignments, and the site's ticket keys, from the forwarder. If the forwarder's disk is lost as well, the site is dark until it reaches a controller. |
| The forwarder is silent for 1.5 s | Refuses requests as `FORWARDER_DOWN`. |
| The forwarder returns with an old or empty table | Puts the last installed table back, cut off or not. |
| The controllers were restored from a backup | Sends them the site's ledger. |
| A viewer is silent for 260 s | Has its session expired. Time does not count while the site is cut off, the forwarder is down, the agent is paused or the viewer [cannot find it](../../docs/standby.md#limits). |
| A ticket expires, or its key is retired | Lets the viewer watch on and leave, and refuses its other requests. A retired key does not outlive the agent, so have players renew their tickets before you retire it. |

## Overload

Reports, Confirms and routine check-ins wait for the 10 ms tick in [a second socket](../reading-at-the-tick.md), so they never crowd out a request.
A lane is *behind* once it has read 2,048 datagrams more than usual without finding a socket empty. It then answers one Hello of a viewer
in 0.2 s, repeats assignments more slowly, and asks only 500 quiet viewers a second for a Hello. Past 65,536 datagrams it reads
one report in 2.5 s from `basic` viewers, and each time the count grows fourfold, from the next priority up. Requests, and viewers
with a move to hear of, are served as usual, and the time does not count as any viewer's silence. A lane never repeats more than 4,000 assignments a second, after a burst of 2,000.

## The gate

A record reaches the forwarder only if it passes three checks, and a record that fails holds back those behind it.

1. **Fresh.** The oldest measurement behind it is under 5 s old. A record from the time of an agent that this one did not stand by for, and any snapshot,
   cannot show that and counts as expired. The agent then asks for [a mend](#the-mend).
   If two answers in a row expire too, the third is planned without measurements, so it cannot.
   The deadline travels with the install, on the forwarder's clock, in case either process is paused after the check.
2. **Not a cut that is over.** A cut that moves anyone or starts a hold counts as expired if a later record or the link's reading allows more, if it arrives just after a
   silence, or if it is 2 s old. Only the first applies to an answer, which is a cut if its budget is below the delivered load.
3. **Within the link.** It does not raise the load past the link monitor's newest reading. The controllers have been sent
   that reading, and their refit is on its way.

Held records are installed in one step with the record that mends them, so only their net effect is ever delivered. While the site is
cut off they stay held, even if the link recovers or one of them would lower the load: its table stands still.

## The mend

The agent sends its whole table, the link's reading and, unless it has fallen back, the uplink's hold. The answer starts everyone from that table, and so
plans every earlier record again. Only their requests stand. `TableTrust` says how far the table can be believed:

| The table is | The site may have installed |
|---|---|
| `WITNESSED`: the forwarder has run ever since, or its owner installed it | nothing later |
| `UNCONFIRMED`: a link closed over later installs | those too, but no viewer was told of them, so they only keep admissions from being withdrawn |
| `FOLLOWED` by a standby until the forwarder restarted | anything planned by 500 ms after that and before the next record with a budget, unless the leader knows that it missed one, or over 1 s |
| `DISK_ONLY`, after 400 ms of `AWAITING_STANDBY` | the same if the last owner's reports, heard or logged after that record, end at it, and otherwise any record that no answer took back |

An unmeasured viewer gets the lower of its tiers at the two ends of that span, by the history kept for `why`, or the lowest in it if nothing vouches for the table. Others start from their tiers before the first cut in it.

## When a standby takes over

The agents of a site meet at its forwarder. Each lane sends it a pulse every 20 ms, from a thread and on a link of their own, so a
busy lane does not look dead. The forwarder tells every agent whose pulses it hears.

| The owner | Is replaced after |
|---|---|
| is killed | no wait: its links close |
| is asked to stop (SIGTERM) | 100 ms, while it still serves; it then redirects its viewers for 1.5 s |
| is paused, loses its machine, or cannot reach the forwarder | 100 ms without a pulse |
| has a lane that is stuck | 2 s |
| hears no controller | 150 ms, if the standby then gets an answer from one, and has heard them steadily for 3 s |
| is not heard by the controllers, or fails beside a forwarder that is down | 3 to 5 s |

A standby blames the owner only if it has itself been in touch with the forwarder for the last second. A fault that both share, such as a
cut-off of the whole site or a paused forwarder, therefore changes nothing. After a gap of 60 ms or more between a lane's pulses, the forwarder allows
eight times that gap, up to 2 s, for the next 10 s. The controllers then commit a new epoch, and the new owner
fences the forwarder with it, so a wrong judgement can never make two owners.

If the owner fails while the site is cut off, nobody can be granted the site. The next in line *stands in*: it calls the viewers over and
refuses their requests as `CUT_OFF`, until it or the owner is in touch again.

## What a standby takes over

| | How the standby has it |
|---|---|
| The table and the ticket keys | The forwarder passes on each install. |
| Hold-downs | The owner briefs a new standby on every viewer. After that it works them out from the same moves. |
| How long a viewer has been silent | The owner tells it every 5 s, once that is 15 s or more. |
| Records on their way | Both clocks are set against the forwarder's, so it can tell their age, and installs them without a new plan. |
| Where viewers are | Each viewer [checks in](../../docs/viewer-protocol.md#the-standby) with up to four standbys about every 25 s, which also keeps a NAT open. For clients that do not, the owner passes on the address that it sees. |
| Requests in flight | It looks each up in the ledger. One that took effect is `ADMITTED`; any other is `AGENT_CHANGED`, and the client asks anew. |

It has no measurements. Viewers count as unmeasured, and are moved only for budget, until they report to it. It tells moved viewers
at once, and calls the others over at 5,000 a second for each lane. A viewer whose request goes unanswered finds it sooner.

## Handoffs

When a viewer changes tier, the forwarder may go on delivering the old group, for 1 s with byte counters. The ledger knows nothing of this. It does so only

- within one channel, not to or from the slate, and not in a fallback;
- if the reason is not the viewer's own link, its loss or a trial, since two streams would harm a weak link;
- if the viewer is not in a handoff already;
- while all groups, those kept open by handoffs included, fit both the budget and the link's capacity. Higher priorities are served first.

Otherwise the viewer is swapped in one step. When a later install or a lower capacity needs the room, handoffs end early, oldest first.
The deadline is on the forwarder's own clock, checked every 100 ms. A restart ends all handoffs.

## The forwarder's disk

All sites share one checksummed log of accepted installs. When the log has grown by 16 MiB, and by twice the size of the tables, each
site's whole table is appended again, 64 KiB at a time between other work, and the older files are deleted.

| Trouble | What happens |
|---|---|
| A write torn by a crash | It is cut off. It had been neither delivered nor confirmed. |
| A flipped byte | The log is renamed to `*.damaged` and the forwarder starts with empty tables. In the last write, it looks like a torn one. |
| An old or empty disk | The forwarder delivers what it has until an agent installs a snapshot, which it does on connecting. Agents dial at least every 250 ms. |
| A full or failing disk | The forwarder first uses up the 4 to 8 MiB that its log keeps in reserve. It then goes on from memory and raises `tables_unsaved`, and a declaration is answered `pending` until it is saved. Once 16 MiB are free it saves every table again. A restart before then is one with an old disk. |
| An unknown format | The forwarder refuses to start, and names both versions. |

## The steps of a fallback

1. The agent runs the controllers' [planner](../../docs/planner.md) on the table that the forwarder delivers. It uses no measurement, so each viewer's ceiling is its present tier, and the plan is [a rule for each cohort](../rules-for-cohorts.md).
2. The forwarder checks that the plan only lowers or parks. It saves the plan beside the committed table, delivers it and confirms.
3. The agent tells the viewers, [in one burst](../telling-in-a-burst.md) that it sealed during step 2. At table version v their assignments have the number v+1, and those of a second cut v+2.
4. New requests wait, and committed records are held back. After 20 ms, or at once if a request waits, the agent sends the leader a `Mend` with the reading and the table. The waiting requests go with it, and those under way are repeated.
5. The leader commits empty records until its version has reached the fallback's number. Its answer then commits the reading and those tiers. It moves someone
   only to make room for a request that was admitted meanwhile, or because a link has changed. It withdraws an admission that a higher priority would pay for, and the repeat is judged behind it.
6. The forwarder installs the held records and the answer in one step, which ends the fallback. It refuses any install that would leave a
   fallen viewer in another group under a number that the viewer would ignore.

Only controllers write versions, so the ledger never forks. A viewer that keeps its group hears its new number with its next report.
