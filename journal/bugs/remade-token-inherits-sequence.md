# A token that was made again inherited its name's sequence

**Found by** the project's own records, and shown on real processes by the `upkeep` tester, a model. A poller's token was revoked after a reading with sequence 5000, and granted again under its name.
The new poller's readings, from sequence 1, were all `superseded`, so a real cut was dropped.

**Cause.** A sequence orders only one token's readings, but a reading knew its token only by name.

**Fix.** A reading also carries 64 bits of a hash of its token's hash, and two readings are of one token only if those agree. The mark that sites keep for revoked tokens would not do, since whoever can read it could claim that a live token was revoked.
A reading from before the upgrade has no such number. At first the next one replaced it by time, so that a poller that was silenced already would be freed too. [That reordered honest readings](upgrade-reorders-link-readings.md), and now the names decide.

**Test.** `AccessLimitsTest.aTokenThatIsMadeAgainUnderItsNameStartsItsOwnSequence`. **Cost.** 10 bytes for each reading.
