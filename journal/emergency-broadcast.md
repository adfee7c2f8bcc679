# An emergency broadcast

## The problem

In a trial of 0.5.0, a critical viewer was refused the alert channel, and nothing could move viewers to one. Three demands make this hard together.
A running forwarder of 0.5.0 must deliver it. It must outlast its agent. And it must end at a site that is cut off, where nothing can be stored.

## How viewers get there

Only the last of these was built.

| Option | Verdict |
|---|---|
| An overlay in the forwarder, with the ledger untouched | It ends by itself for free, but a forwarder of 0.5.0 would not deliver it. |
| Give every channel the alert's address | A ledger charges each channel's group, so a parked viewer would stay parked. |
| The agent asks on each viewer's behalf | While the budget binds that is a record for each viewer, and the first is refused for want of the room that the last would free. |
| One record changes everyone's channel, and the planner fits the result | Chosen. To an old forwarder these are channel changes. Parking and raising follow the usual rules. |

The ledger keeps each viewer's own channel in a column. In the budget it would have outlasted an old forwarder, but every join would then have carried the whole list.
An old forwarder drops the column, so an opening takes it from the log, by the key of the viewer's last request. A viewer whose own channel is the alert's has an entry too, since that is how a table that has lost the column can be told.

## Requests meanwhile

Refusing them would leave a set that is switched on without the alert. They are admitted to the broadcast, and change the own channel.
At first all were admitted, so at a full site a newcomer of a higher priority had an earlier viewer parked on the way back, against promise 3. A request is now refused if its lowest tier would not fit then, as it would be without a broadcast. Such a set misses the alert unless it asks for a channel that someone has. The check looks at every viewer for each request, which was not timed.

## The end at a cut-off site

| Option | Verdict |
|---|---|
| Store the way back in advance, and deliver it later | Every join voids it, and a cut-off just then leaves none. |
| An early record, like a cut | Its load rises, so a replica with a newer, lower declaration could never store it. Only an owner could write it. |
| A snapshot | A forwarder takes any newer one, so a standby's could overwrite what a slow owner had just acknowledged. |
| A record that is never stored, 321 versions on | Chosen. The forwarder takes it only on the version that it was planned on, any agent on duty can write it, and the next opening starts from the table. |

If that table is lost, the log still has the broadcast with its end, and the opening moves everyone back again.

## What went wrong

The first simulation moved nobody at all. The forwarder's findings replaced the whole of a budget's tiers, and the broadcast with them.
No rule of safety noticed; only the check that a calm site follows the operator within 5 s did, in 10 of 80 seeds.

One seed in 120 then failed because the checker took every change of channel for a request. It saw the way back take room that was kept for a refused viewer.
Admitted viewers come before requests, so the checker now counts the way back as it does a resumption.

A test on real processes found three more faults. A renewal named the broadcast's channel, so one that crossed the way back left its viewer there. It now names the own channel.
A cut-off site forgot a longer broadcast beneath the one that ended. And a site that had not heard of a new end was counted as reached.

## Figures

`tools/boxes/jobs.py emergency` ran once on two overloaded cores, with key frames 2 s apart. A box had the first picture after 2.7 s and a phone after 2.2 s.
At a cut-off site, after a takeover, they had their own channels 1.1 to 2.0 s after the end.
With the released forwarder and Python client of 0.5.0, one run also went there and back, through a restart of the agent and a cut-off.

Planning alone, three times each in one JVM, with 400 channels of which 100 fit on the way back:

| Viewers | There, ms | Back, ms |
|---|---|---|
| 667 | 222 (cold), 5, 3 | 73, 34, 18 |
| 100,000 | 221, 101, 136 | 436, 297, 218 |

With channels' rules added to the plots, one seed of 60 failed, after its broadcasts had ended. The simulated operator had asked for several networks as version 4, and the checker seems to have taken one that was never committed. That is not mended.

## Played together with the rules for channels

The mix `events` draws both. At first 14 of its first 60 seeds failed, for three causes.

| Cause | Whose | Mended by |
|---|---|---|
| To make room for a join, the forwarder ended a handoff from a reserved group. That frees nothing, so the load passed the budget until the next handoff ended. It needs no broadcast. | The product's | Ending only handoffs that cost something |
| A request was refused for the way back, which the checker did not know of. | The checker's | `WayBackFloor` works that out from the viewers' own requests. |
| An opening ended a broadcast, and its moves were taken for requests. | The checker's | Telling the two apart |

Writing the second check showed that such a refusal named no priority. So no room was kept for it, and it ignored `joins_may_park` and measured charges. `ReturnAdmission` now has all three.
One of 300 further seeds failed in the checker. When it took back an early cut that a site had lost, it forgot that the earlier place was a broadcast's.

## The first raises used the broadcast's ladder

Seed 38 of `events` broke promise 4 for a moment. A ceiling is a tier of the surveyed channel, so a critical viewer's was 800, although its line could carry its own channel's 1,500. Lower priorities took that room in the 0.4 s before the next survey.

The commit "Try setting link states aside after a broadcast" ignored every state until that survey. Seed 38 passed, and seed 115 of the same 150 then failed: while a critical viewer was unmeasured, a join got 800 and left its 4,500 short by 100.
The guess that the site took its room for ample was wrong, since marking it as short changed nothing. One failure for another did not justify later raises for everyone, so it was taken back.

Reading that attempt later suggested why it lost: a state that is set aside still caps its viewer's claim, so the broadcast's ceiling went on limiting the room that was kept. Three designs were weighed, and only the last was built.

- **Unlimited claims until the next survey** would keep the room, but refuse joins for room that nobody can use.
- **Surveying on both ladders** is exact on the way back, but cannot cover the way there. A viewer that rises one tier at a time would also wait for a rate that its present channel lacks.
- **Waiting for the right states.** The planner treats a survey from before the diversion as stale, and the owner plans only budgets until it has a newer one. The agent surveys as soon as the diversion is delivered. Requests and raises so wait for one commit, twice in a broadcast, and cuts do not wait.

Seed 38 had stopped failing before this, after other changes, as had the first 400 of `events`. So `EmergencyTest` stages the case, with a raise and with a join.
