# A rate on a home's own port switched off the sharing by reports

**Found by** the `planner` tester, a model (`rate-switches-off-the-reports.py`). Two TVs reported 14 Mbit/s behind a rate of 20. The basic join took the line to 20, and the critical TV was lowered for loss, raised into the same overflow, and lowered again.

**Cause.** Screens that name a port with a rate were always taken for different homes.

**No fix can avoid the first overflow.** The manual of 0.6.0 lets whole homes name their PON port. Two such homes on lines of 14, and one home with two TVs, send the same tickets and reports until the load passes 14. The right loads are 20 and 14. So the tester's script, which allows no overflow at all, still fails.

**A fix that was undone** (`1f2aa2fc` has it). After that moment they differ, and it noticed. Every screen loses packets of its own, and what arrives is about their best report. The screens are marked, and share that rate by priority from then on, requests too. One report each is enough, so the critical TV is not lowered for loss first.

| Other option | Why not |
|---|---|
| Always apply both limits | A thousand homes would share the best one's line. |
| Remember nothing, and let hold-downs space the tries | Each try costs the higher priority its picture. |
| Keep the mark while any screen has it | One coincidence between two homes would bind a whole port. So a new screen ends it, at the price of another short overflow. A new agent learns it again too. |

**Why it went.** It [tied separate homes together for good](one-lossy-second-ties-two-homes.md), which is worse: the manual tells operators to rate a PON, and gives a home's own port a way round.

**The fix** is the second row of that table after all, since the tries cannot be avoided. `JointOverflow` keeps no verdict. It asks whether every measured screen loses just the share that one line would drop, and if so divides that line by priority, for this survey alone. The loss is then taken off each screen's own link, so the higher priority is not lowered for it. The screen that gives way has an ordinary hold-down.
Two reports each are needed, or one just after a raise or a request. Paced screens count too.

**Why the tries must stay.** Take one home on a line of 14 Mbit/s, and any planner that stops trying there at some time. Now take two homes of 14 on that port, whose packets are lost upstream, unmeasured, at just the moments and in just the shares of the first home's overflows. Tickets and reports are the same, so the planner stops trying there too, and one home stays low for good on a clean line with room. That passes it over. So a right planner tries for ever, and each try overflows the single home until a report can show it. What is left to choose is how long and how often: under two seconds, and in the end twice in 13 minutes.

**Cost.** Two homes whose loss looks just like an overflow for two seconds see the lower priority give way for 12 s. If only one screen of a narrow home is measured, or their losses differ by much more than a quarter, each still follows its own loss. A viewer's row is 8 bytes longer.

**Tests.** `LinePriorityTest.aRateOnAHomesOwnPortLeavesItsReportsInForce` had two expected failures. That the critical TV is never lowered now passes. That the line never overflows again is what the proof rules out, and `andTheTriesThatOverflowItsLineAreShortAndEverRarer` bounds it. `homesWhoseLossLooksLikeAnOverflowAreSoonApartAgain` is the other history. `tools/rechecks/priority-on-ports-and-groups.py` plays the home on real processes.

**The second reader, a model, put it back among the known issues.** The fix is real, but partial. The proof needs tickets that name no home, and a site could refuse a second such screen on a port with a rate. No proof covers screens whose losses differ, and the tester's script still fails.

## The fix that stands

Both earlier fixes rested on a misreading. The manual of 0.6.0 says that viewers "whose tickets name the same port share a line, which is as fast as its best screen reports", and shows a PON's homes as `pon3/home17`. Only its code took screens that name a rated port for separate homes. So nothing has to be inferred from loss: the ticket says who is one home.

`PortLines` now keeps two limits for a port. Those that name it share a line that their reports measure, and its rate holds them and all inside it. `JointOverflow`, its cell in each viewer's row and the mark for inner lines are deleted. The same mistake was in two more places. The forwarder gave such a home handoffs up to the port's rate, and the checker excused its raises up to that rate.

We did not build the other lead, refusing a second ticket that names no home. It would refuse the second TV of every DSL home that follows the manual.

**Cost.** Homes whose tickets all name their PON port now share the best one's reports, and the 65th screen is refused as `LINE_FULL`. The changelog has the upgrade step. If all of a home's screens are paced, only an overflow can measure it, as on any line.

**A slower first version.** `JointOverflow` had followed a shrinking home in 2 s, and the rules for other lines took 3 to 4. Two tests were first given more time for that. They were not wrong, so their times are back, and every shared line now has the two short cuts that one viewer has. Two reports that agree are enough while packets are lost (`LinkFilter.throughKbps`), and one each is enough when a try makes all paced screens overflow (`LineReports.readOverflow`). Both tests were seen to fail without these.

One assertion did change. It demanded 13,000 kbit/s two seconds after the second TV's join, which only an overflow could give so soon. Where a screen reports its capacity, it now demands a peak of 11,000, and so no overflow at all. `SharedLineTest.aPortCarriesItsRateWhateverItsScreensReport` keeps its figures, with its TVs in homes of their own.

**Tests.** `CrowdedLineTest.aRateOnThePortLeavesAJoinHeldToWhatItsHomeReports` and `ForwarderTest.aRateOnItsPortGivesASharedLineNoHandoffs` were seen to fail without the fix. The tester's script passes, and the recheck again allows no overflow, now not even a first one. The two tests of homes that `JointOverflow` had to tell apart went with it.
