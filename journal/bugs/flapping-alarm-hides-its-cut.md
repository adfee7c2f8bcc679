# A flapping alarm pushed a cut out of its own story

**Found by** a model that used the console as an operator would. In a shortage, `site_refusing` filled 199 of a timeline's 200 rows, and the cut left a viewer's past after two minutes.

**Cause.** The alarm ends whenever a refused viewer would fit, which at a full site is so for moments at a time, and both answers took a site's newest events of any kind.

**Fix.** The history ends that alarm only after a minute without it. Any other alarm may flap too, so alarms are now asked for apart from budgets and takeovers, and give way first. The live status is unchanged.

**The same tester's other finds.**

- Every chart opened 1,436 px high, since its width was read from a box that had just been emptied and so hidden.
- A channel's page lists its changes from the audit trail. It still has no alarms, which the history does not keep by channel.
- The audit trail showed a start in UTC beside an end in local time.
- A viewer's past begins with a missing picture, gives a reason for a poor one, and says when its minute's means span a change of budget.
- A token is kept and tried again while there is no quorum, and a pasted link signs in.

**Tests.** `LoggedNewsTest.aSiteWhoseRoomComesAndGoesHasOneAlarm`, `RecordedEventsTest.anAlarmThatFlapsPushesNoTakeoverOrBudgetOutOfAStory`, `PastViewerTest`, `HistoryIT` and `ConsoleIT`.
