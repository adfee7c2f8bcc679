# Silent failures, and who is blamed for loss

A trial of 0.3.0 killed a link monitor and then shrank the uplink. `status` said `ok`, and `why` told a premium viewer
that its own line had been failing. A stream at three times its declared rate raised nothing either. In each case the
site had the evidence and nobody read it. None of the losing options below was built; they lost on reading.

## Loss that viewers share

The link filter already overlooks shared loss, but only while viewers still get three quarters of their streams. In a deep cut each
looks like a viewer on a narrow line, and is lowered and held down. The loss then ends, so by the time somebody asks `why` there is nothing to see.

| Option | Verdict |
|---|---|
| Overlook deep shared loss too | Lost. With no reading, lowering those viewers is all that makes the uplink fit again. The moves were right, and only the words were wrong. |
| A flag in the link state | Lost. All 31 bits are used, and the planner has no need of it. |
| Let the controller count held-down viewers | Lost. It never sees light shared loss, and cannot tell viewers that failed together from ones that failed an hour apart. |
| **The agent remembers spells of shared loss** | Chosen. They travel with the `shared_loss` alarm, and `why` matches them to the time of the viewer's last move down. |

A spell needs three viewers on different ports, and three in four, for 0.9 s across a site or 5 s on a channel. A cut ends its own evidence
in two reports, while a channel's few viewers can fade together by chance. Loss is not counted while a reading or a budget explains it, or
every reported cut would leave an alarm for 15 minutes. That time covers the longest hold-down after a failed try.

Where the site cannot know, `why` gives what the player reported and the reason for doubt: the monitor is silent, a stream is over its rate, or no video is steered.

Spells do not pass to a standby, and a site of one or two viewers has none. With a working monitor, or none ever, such a viewer's line is still blamed.

## A dead monitor

The forwarder raises the alarm, since only it hears the monitor. It goes by the link's frames. Going by repeated readings lost, because the protocol
asks for a reading only on connecting. Letting a reading expire lost too: it would raise the budget of a link that may still be cut.
A monitor with no known limit sends the same message as `--withdraw`. They are told apart by what follows, since a withdrawal ends within 3 s. A new
field would have missed the monitors of 0.3.0.

## A stream over its rate

Each group's counter is compared with its tier over 5 s. The site's total alone would not name the stream, and would hide it until the budget binds.
20% is allowed for variable rates while there is room, and 3% once the site is over its budget. Charging the measured rate to the ledger lost: budgets
would follow an encoder's swings, and the promise is about committed rates.

## A cut-off site

The controllers cannot know whether a cut-off site's link has shrunk, and one fault often does both. So `site_cut_off` and `no_quorum` now promise
assignments, and say what a smaller link would mean.

## The trial

One run on a Linux bridge had four `watch` players, ffmpeg tiers of 0.5 and 1.8 Mbit/s, and a `tbf` of 0.7 Mbit/s as the cut.

| Done | Seen |
|---|---|
| The monitor is killed | `monitor_silent` at the first look, 13 s later |
| The uplink is cut | The viewers are lowered, `shared_loss` rises, and `why` names the uplink, 10 and 20 s later |
| The upper tier is declared at 600 kbit/s | `over_rate` measures 1,760, and turns critical at a budget of 1,000 |
