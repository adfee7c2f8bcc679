# The hls example left its tier after one failed segment

**Found by** the `clients` tester, a model.

**How it showed.** After one 404 it fetched the track of 900 or 3,000 kbit/s for good, on a tier of 300.

**Cause.** On a load error hls.js drops a manual level.

**Fix.** The example sets `preserveManualLevelOnError`, and keeps `autoLevelCapping` at the assigned level in case hls.js chooses after all.

**Test.** `ExampleClassesIT.theHlsPlayerIsHeldToItsTierThroughErrors` checks the settings, and the script `hls-example-leaves-its-tier.py` the real player.

**Cost.** None.
