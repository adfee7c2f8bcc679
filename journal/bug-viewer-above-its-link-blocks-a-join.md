# A basic viewer above its link gets a critical join refused

**Found by** the model tester `tester-decision-fixes`. 0.4.0 refuses too, for another reason. It is open, and no fix has been tried.

**How it shows.** With `max_groups` 1, two codecs and 98% of the uplink free, a join was refused as `CONSOLIDATION`, though one lower group would have served everyone.

**Cause.** `Admission` takes its yardstick after a group too many has been opened. The weak viewer counts as being in that group, so no legal set seems as good.

**What to try.** Compare with the channel's state from before that group was opened.

**Test.** `tools/known-bugs/site/viewer-above-its-link-blocks-a-join.py`, which is expected to fail.
