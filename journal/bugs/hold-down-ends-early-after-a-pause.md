# After a record had expired, hold-downs ended over a second early

**Found by** the `record` tester, a model (`hold-down-ends-early-after-a-pause.py`).

**How it showed.** For 20 s after a forwarder's pause, hold-downs of 12 s lasted 10.6 to 11.1 s.

**Cause.** A site then surveys 1.4 s ahead, to leave out the reports that would expire. `LinkFilter` was given only that later time, and ran its hold-downs by it. Requests did the same, and also ended the doubt about undated reports early.

**Fix.** The later time only says which reports count.

**Test.** `LinkFilterTest.aStateThatIsDatedAheadEndsNoHoldDownEarly`. The fix costs nothing.
