# Sixteen interfaces did not fit one answer

**Found by** the `network` tester, a model.

**How it showed.** With the 16 interfaces that the file allows, a device that sends at most 1,472 bytes answered `tooBig`, and the monitor ended.

**Cause.** All 64 values were asked for at once.

**Fix.** A request that is too big is asked again in halves.

**Test.** `SnmpGaugeTest.aRequestThatIsTooBigIsSplit`.

**Cost.** Such a device gets three requests for each poll.
