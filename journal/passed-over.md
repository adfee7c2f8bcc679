# Checking "passed over"

## The problem

The first release broke `priority` and `fresh` on real clusters, and both checkers passed it, through 40,000 seeds. The old rule
built one *witness* per decision: could the victim's whole priority have kept its old tiers? In a deep cut the answer is always no,
so any plan passed, even one that put everyone on the lowest tier. It also believed a record's reasons, skipped installs of several
records, stopped at the first change of configuration, and judged a rise only in hindsight, so a viewer that was never raised was
never judged.

The rule now states the definition: for each viewer and each better tier, could it alone have that tier if only lower priorities fell?

## Decisions

**Judge the committed ledger, record by record.** A `Watch` may ask for the records behind each delivery. Showing each record as a
delivery of its own would have been simpler for the checker, and a lie: viewers get only the net effect, and `handoff` and
`never_dropped` are about what they get. So the checker follows two things, the table and the ledger. Records were 11 MB of a 71 MB
history of 80,000 viewers.

**Bounds on reports, not reports.** "Passed over" needs a ceiling for every viewer at every moment.

| Option | Why not, or cost |
|---|---|
| Believe the `ceiling_kbps` in each record | It is the product's own word, and absent for a viewer that is never moved. Not built. |
| Record every report | 2 million events a second at peak. Not built. |
| Record the last eight reports with every move, budget moves too | 40,000 messages built in the lab at the very moment of a storm, which would be charged to time-to-fit; and nothing for a viewer that is never moved. Not built. |
| Record bounds on the last six reports when they change | Kept. At first 0.23 events per viewer-second in `all-cut.yaml`. With hysteresis, and no detail above 24 Mbit/s, about 0.05 in a calm run. The two figures are from different scenarios. |

Bounds widen at once and narrow lazily, so they are always true and only sometimes loose. The lab applies none of the filter's
rules; the checker does, and takes the lower ceiling wherever the rules leave a choice. A hold-down is allowed only after a move down
that some report gave grounds for, so a label cannot buy one.

**Sums by squeeze, brought up to date when asked.** The cost of "priorities through p keep their groups, the rest fall" is a sum over
channels. Only changed channels are counted again, so a question costs one channel. On the 80,000 viewers of `all-cut.yaml --sites 120`,
`tiercast check` took 22 s of CPU against the release's 18 s, start-up included, on a busy machine.

**When was a record planned?** A fault can hold a record up for minutes, and the reports that count are those of its planning. The
checker takes a second before its arrival, or the start of the faults that lead up to it, and then tightens that with the requests
that records settle.

## The release's planner under the new rules

1,000 seeds, with the release's planner in the tree of `84ed88f`: 432 fail. A seed can count under several kinds.

| Kind | Seeds |
|---|---|
| Refused although its lowest tier fitted and no higher priority could use the room | 355 |
| Raised above its committed tier without grounds, nearly all in mends after a lost table | 50 |
| Room that came free after a refusal went to a lower priority | 46 |
| Lowered past a tier that fitted, by a mend or for silent viewers of lower priorities | 14 |
| A lower priority took the room that a viewer waited for | 6 |
| Not raised or resumed in time | 2 |

The plots had to change for that: reports delayed for some devices only, ladders with gaps, and `max_groups` down to 1.

## Where the promise pulls against itself

Each of these was first a failing seed on the new planner, and the checker was the one that changed.

| Case | Reading |
|---|---|
| A lower priority is forced down by its link, into a new group, while a higher one waits | It takes nothing. On the lowest tier it would itself be passed over. |
| Room is free for a premium viewer, and a critical one may want it | "No lower priority takes that room" wins, so the premium viewer's time does not run. |
| A standard viewer resumes, and a basic one is parked for it although room is free | That room is kept for a refused premium request. Waiting would leave basic ahead of standard. A cut gets no such allowance. |
| Room is kept for a request, but the last parked viewers fit in it | "Nobody is parked while all the lowest tiers fit" wins. |
| A lower priority takes a channel's last group | Room means uplink. The group is taken back when the higher one is raised. |
| A request rides an open group | It takes no room, even if it pins a group that a refused viewer would have closed. |
| One record frees room and gives it to a lower priority | A claim must have stood before the record's moves. Two records with the same result would have been allowed. |

## Wrong guesses

- That the 1% counts as held back only while it is really free. A review leaves 1% beyond a priority's needs, and lower priorities
  that are already there keep it. At sites of 667 viewers who zap, that reading failed two seeds of four, and none of 3,000 small
  ones. The promise says "less the 1%", so the limit is a plain 99%.
- That one report in three shows a viewer to be measured. A lone report raises nobody, so it takes two.
- That the last record of an install is fresh. Expired records that cancel out are installed with no mend.
- That a viewer in a mend may keep its committed tier without headroom. If it never received that tier, its filter treats it as a rise.
- That only a higher tier can be what a viewer waits for. Under heavy loss it is a lower one.
- That the first better tier is the one to protect. It may be shut out by `max_groups` while a higher, open group is free.

## Left open

On real processes, `shortage-zapping.yaml` gave 4 findings in 1.4 million cases at 60 sites, and 1 at 24 sites. All say that a lower
priority's admission opened a lowest tier, after which a waiting viewer's tier no longer fitted. Overload was the first guess, but
the second run had none. Seven simulated runs of four such sites showed nothing. In the one case worked through, the viewer's tier
had fitted by less than 400 kbit/s of 525,750, so planner and checker may differ slightly on how far lower priorities can fall. Which
of them is wrong is not known. [Today's planner does not show it](bugs/admission-takes-a-waiting-viewers-room.md).
