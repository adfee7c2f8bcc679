# A late cut took effect once 64 other sources had come and gone

**Found by** the `record` tester, a model.

**How it showed.** A source cut a site and withdrew. After 64 other names had declared and withdrawn, a copy of the first cut was `in_force`, and parked a viewer.

**Cause.** One number, 64, bounded both the live declarations and the memory of ended ones. So a busy minute could push out a withdrawal that was seconds old.

**Fix.** `SourceQuota` keeps the two apart. An ended source is forgotten only once its last call is a day old, and more than 64 are kept. A site holds at most 512 names, and refuses a new one past that, so memory runs out as a refusal and not as a wrong budget. Readings have the same rule, with a share for each token, so that a poller that keeps changing its name shuts out nobody else.

| Option | Verdict, by reasoning |
|---|---|
| Keep one high mark for all forgotten sources | Sources number independently. A new source that starts at 1 would be `superseded`. |
| Judge a copy by its age | A call is dated when it arrives, so a late one looks new. |
| Never forget, and refuse past a bound | A team that names each incident would one day be locked out for good. |

I first meant to count the day from a source's end. Its last call is enough, since every copy that the entry stops was sent before that call.

**Tests.** `BudgetsTest.aLateCopyStaysSupersededHoweverManySourcesCameThatDay` and `aPollerThatKeepsChangingItsNameShutsOutNoOther`. Two older tests expected a source to be forgotten at once. They now move the time on by a day, and assert the same.

**Cost.** A record that changes a budget carries every name, which is some 35 kB at the bound. A copy that is over a day late can still count at a site that has had 64 other sources since. No bounded memory can prevent that.
