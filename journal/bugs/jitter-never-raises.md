# Readings that wobbled kept a recovered site low, and later rises put off earlier ones

**Found by** the `record` tester, a model (`jitter-never-raises.py`). A poller reported 42,000 and 41,900 kbit/s in turn, far above the load, and `critical` viewers stayed low for good.
The project's own records had the second half, which the tester also showed (`later-rise-restarts-the-wait.py`): a raise took 50 s where 36 are allowed.

**Cause.** `UplinkDamper` took any fall during a shortage for a cut. While cuts kept coming, it followed only a rise to 1.5 times as much. The viewers that it held low were the shortage, so the state fed itself.
It also remembered only one waiting rise. Those behind it were timed from the newest, so each new rise restarted their wait.

**Fix.**

- `PendingRises` keeps each rise with its own time. A fall trims them and leaves their times alone, so what may be spent is the least budget of the last hold. They are saved in the ledger, in added fields.
- A fall is a cut only if it goes below the load, or is deeper than a tenth and leaves less than the site used before the spell of cuts. The first test spares a wobble in a real shortage, and the second a large swing above the site's need.
- A wobble keeps the held budget a hair below the real one for good. That passed for a hold, which stops moves into open groups and raises at lower priorities' cost. A gap within 1% no longer does, though spending still obeys the lower figure.
- The old damper asked for a plan every millisecond while a rise was not worth following. It now works out when that ends.

**Tests.** `UplinkDampingTest.readingsThatWobbleAboveTheNeedProlongNoHold`, `readingsThatWobbleInAShortageDoNotKeepItsHoldLong` and `eachRiseWaitsOutItsOwnHoldAndNoOther`.
The fuzzer has a `wobble` mix, and its oracle now restarts a wait only at a real dip, where any change of a flapping budget used to.

**What failed.** We first deleted the rule of 1.5 times, since the least budget of the last hold seemed damping enough. Ten minutes of flapping then cost nine moves where eight are allowed.
Releasing a dip's small remainder a hold after the dip began failed the same test: viewers took a small step seconds before the large one. It now waits from the dip's end.
The tester proposed counting only falls below the held budget. A flapping link's shallower dips would then not count, and its long hold would be forgiven in the middle of the flapping.

**Cost.** A budget that rises in many steps is followed in more waves. A controller of 0.4.0 ignores the added fields, and times the further rises as it used to.
