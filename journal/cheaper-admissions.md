# Cheaper admissions under a binding budget

**Problem.** With all sites cut to half, each channel change is planned by itself, and took 30 times as long as with room to spare.
In a profile of 300 such sites, nearly a third of the planner's time went on walking a site's 200 channels: to sum the claims above a
priority, to list who is passed over, and to see whether all are served. A request does that several times, each channel costs
several cache misses, and few channels have a claim that fits.

**Change.** `ClaimIndex` keeps each channel's least step for each priority in one array, so only channels that can matter are
fetched. The survey counts its unserved channels, and keeps a level's total up to date once it has been asked for. A review
works out no claims for a channel whose viewers are all at a known goal.

**Result.** Measured with a throwaway loop over 300 sites of 667 viewers, with digests, reviews and the peak's rate of channel changes,
on three cores of a busy machine. The builds ran one after the other; these are means of successive periods, in µs.

| | Before | After |
|---|---|---|
| A request at half of need | 122, 110, 135 | 90, 76, 69 |
| A plan after a digest, reviews included | 145, 95, 154 | 132, 82, 104 |
| A request in a burst at half of need | 131 | 87 |
| The same burst, the two builds side by side, with the index alone | 178 | 92 |

Later runs of the new build gave 77 to 131 for the first row, so a third is the most that can be claimed. Every record of those runs
was the same in both builds, byte for byte. `tiercast compare` at half of need gave the same figures, and the fuzzer judged 700,000 more records without a finding.

**What lost.** Keeping the last four menus of each busy channel should have spared repeated searches, which are a sixth of the time. It gave
92-103 against 92-100 in one pair and 72-81 against 85-96 in the next, and was not kept.

**What is left** is flat: making seats for the two to four channels that a record looks at (28%), menus (18%), fits (10%) and claims (10%).
At 3,000 sites that is about 1.5 cores over all leaders on a quick machine. On virtual machines that were two to three times slower, joins'
p99 in the first seconds after such a cut stayed at 1.6 s for 1,000 sites and over 4 s for 3,000, against a goal of 500 ms. The cuts
go first, every replica applies them, and the machines had no idle time. [The controllers' other costs](sharing-a-commit.md) are in the same runs.
