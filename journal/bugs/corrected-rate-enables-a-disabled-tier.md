# Correcting a tier's rate put it back in service, and ended its reserve

**Found by** the `nightshift` tester, a model (nightshift-1).

**How it showed.** A tier of 7,800 kbit/s was disabled, and another reserved. The operator corrected both to 7,910, as the runbook of `over_rate` advises. A viewer was raised onto the disabled stream, and the reserve held nothing.

**Cause.** `StandingOrders` knew a tier only by its channel and rate.

**Fix.** It pairs the two ladders' tiers one to one, by picture, rate and address, with the surest signs first. Orders follow their tier. The preview lists each disabling that moves or ends.

**An option that lost.** Going by the address alone would disable the wrong tier when one is removed and the others' addresses move up.

**Test.** `StandingOrdersTest`. The fix costs nothing.
