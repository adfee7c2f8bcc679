# Shared loss is an amount

Four bugs that the model tester `record3` found had one cause. The survey asked *whether* most viewers lose packets, from 20 ppm up, and
handed the filter a flag. The filter then had a branch of its own for flagged viewers, and guessed the size of a loss from the received rate.
The bugs are [paced viewers stranded](bugs/shared-loss-strands-paced-viewers.md), [a stream below its peak](bugs/shared-loss-lowers-a-stream-below-its-peak.md),
[a narrow line hidden](bugs/slight-shared-loss-hides-a-narrow-line.md) and [seldom reporters lowered](bugs/shared-loss-lowers-seldom-reporters.md).

## The design

- A report keeps the share of packets lost and the burst length apart. Before, it kept their quotient, or nothing if the stream overflowed.
- `LossWitnesses` gives the level of loss that three viewers, and three in four, reach. `LossWindow` reads a report within one level of that as lossless,
  and the filter's ordinary rules run on what is left.
- A viewer that loses more is blamed only once enough neighbours have measured since its loss began. That one rule serves prompt, late and seldom reporters.

Deleted: the filter's `upstream` branch and parameter, the test of 75% of the catalog rate, the survey's own census, its map of when each channel last
shared a loss, and the two cases for windows of one and of two reports.

## What lost

| Idea | Why it lost |
|---|---|
| Subtract the shared amount | Viewers measure different seconds and tiers, so the remainder is noise, and any remainder over 20 ppm counts. With a margin of a factor of two, subtracting changes less than the rounding does. |
| Compare loss events, as the reports held them | An overflow has no events, and only some players report bursts. 3% in bursts of 20 would look twenty times worse on one player than on the next. |
| Judge by fresh reports alone | The last reporter of a round sees the same window whether its loss is its own or has just begun for all. It would be lowered wrongly, or never. So a viewer remembers for how long its loss has been steady. |
| Let a neighbour's last report count whatever its age | Built, and it passed every script. But a paced viewer was then raised on neighbours' reports of up to 30 s ago, against the 5 s rule. Now old reports only put a verdict off: every move is one that the fresh reports alone would make. |
| Sort all witnesses in each survey | Built. It cost about 470 ns a viewer. Counts by level answer most questions, and the sort is left for the start of a loss. |
| Offer a trial while a loss is in doubt | It would raise a viewer into a line that overflows. The state is `THIN`, which keeps the tier and the claim. |
| One witness for each line, as the alarm has | Two households of two screens would be lowered for a feed's loss, which the manual rules out. And if one household is a channel's whole audience, no report can tell its line from the feed. The manual now says how screens count. |

## The same mistake elsewhere

- A channel change took shared loss of 2% for a narrow line, and placed a paced viewer a tier lower.
- `SharedLine` took it for an overflow of the line, and held all paced screens where they were.
- After a cut that lost packets, a paced viewer's state said for some seconds that it wanted no more, so it had no claim. This was the tester's lead, and it was right.
  My first fix missed the first and last seconds, because two *clean* reports from outside the cut ended the doubt. They must now show the loss.

## Costs

- `LinkSurveyBenchmark` gave 253 ns a viewer against 194 before. Those are single runs on a crowded machine, so they are rough.
- A row has two more cells, 16 bytes. Nothing that is saved or sent has changed.
- Own loss of less than two to four times the shared loss is overlooked.
- The margin is a ratio. If a report covers only a few lost packets, chance can put a seldom reporter's lone report beyond it. This was reasoned, not measured.
- Among seldom reporters, own loss may count only at the second report.
- A paced viewer that loses 2% or more with its neighbours is raised only while three of them have fresh reports. It keeps its claim meanwhile.

The tests are `UpstreamLossTest` and `SharedLineTest.lossThatAllShareKeepsNoPacedScreenLow`. The lab's viewers showed none of this in simulation.

## What it broke

The model tester `loss-fixes3` found three new bugs: [a climb into an overflow](bugs/paced-viewers-climb-into-an-overflow.md), [a raise on old reports](bugs/old-reports-raise-a-lossy-viewer.md), which disproves the claim above that old reports only put a verdict off, and [uneven loss](bugs/uneven-shared-loss-lowers-seldom-reporters.md).
We kept the design, since the old bugs were worse. They took only 20 lost packets in a million on a feed, and kept every paced viewer low after any cut. The new ones need a whole audience on equal lines, or viewers that report seldom.

All three were given a fix, and the model tester `loss-fixes4` tried those. The fixes for old reports and uneven loss brought worse bugs and were undone, so those two bugs are open. The climb needed [a second fix](bugs/paced-viewers-still-climb.md).
Both failed fixes leaned on the state of doubt, one by lengthening it and one by forbidding raises in it. Doubt is safe only while it is short or harmless.

Release 0.6.0 replaced this design with [a measurement](measured-upstream-loss.md).
