# Fuzzing ordinary sites

[A run of 3,000 sites](the-chain-at-full-size.md) showed two bugs of `priority` that need no fault, each about once in 1,500 sites. The small fuzzer and the simulation had missed both.

`FuzzedEvening` plays 80 to 800 viewers on the built-in channels through a cut, a burst, a rush to one channel and the recovery, and shows every record to the small fuzzer's oracle. It has no link filter.
The oracle first had to remember each channel's costs. The planner was about a tenth of the time in a profile taken before the last of that tuning, so the oracle is what limits a campaign.

**One of the first 3,000 sites failed** (seed 2563, among 954,326 records). A restless site's budget returned just before its raises were due. The review offered the old budget's room once, its own fits freed more, and a viewer then waited out the hold as well.
The first guess was that consolidation had freed that room. Offering again after it changed nothing, and 6,000 more sites played with that idle change had no finding. Repeating the offer in each of the review's rounds mends the seed.

**Reading the checker's ceilings against the filter found two more cases,** both after a raise for slight loss is undone. A viewer that showed loss again was pinned, so a shortage could lower it where it could have shared a higher group. A paced one rose a tier at a time for five minutes. Neither had been seen in a run.
The hold exists only to stop the same raise from recurring, so the filter now overlooks that much loss for as long, and bars no tier. Teaching the checker about the pin would have excused a worse picture.
