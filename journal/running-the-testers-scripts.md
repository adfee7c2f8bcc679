# Running the earlier testers' scripts

The 273 listed scripts of the testers of 0.6.0 and before ran on `98b43b4c`, with two cores each, or four for those that make a crowd.

| Result | Scripts |
|---|---|
| Passed | 266 |
| Passed only on eight cores, at `66db7e96` | `console-pages-choke-a-large-site`. On four, its set-up's 6,000 joins a second were refused for overload, which it counts. |
| Could not offer its load, on four cores or eight | `burst-collapses-a-lane`, whose crowd ran 3 and 8 s late |
| Showed their bugs | `successor-parks-for-a-stored-join`, `told-raise-is-taken-back`, `rate-switches-off-the-reports`, `box-that-began-on-the-slate-has-no-sound` |
| Not run, since CI shows its bug | `starved-controllers-break-priority` |

**Four of their libraries start three controllers without `--peer`,** which this release [refuses](bugs/founder-starts-without-its-peer.md). They are `desk/desklib.py` and the three copies of `crowd.py`. Their scripts fail to set up as they stand, and the results above are of copies that take that one upgrade step.
I weighed exempting a cluster that was founded with three. Its folder cannot show that, and both released manuals ask for the option, so the rule stays.
