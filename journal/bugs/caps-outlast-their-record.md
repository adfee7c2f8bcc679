# A screen was held to a share of its line from seconds ago

**Found by** seeds 34 and 78 of the simulation's mix `arrivals`, once [other causes](screens-lowered-on-too-few-reports.md) had been mended.

**How it showed.** A screen whose due was 4,500 kbit/s was lowered to 800, under a ceiling of 1,500. That had been its due 9 s earlier, in a record that then expired.

**Cause.** The planner's caps on screens end when a survey has seen their record. But the whole site had one version for that, which every new cap moved on. While records took longer to store than to follow each other, no cap ever ended.

**Fix.** Each screen's cap has its own version (`LineCaps`).

**Test.** `LineCapsTest`.
