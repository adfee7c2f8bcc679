# The third box that waited for a row got no slate

**Found by** the `boxes` tester, a model, with `third-waiting-box-gets-no-slate.py`.

**How it showed.** It got no packet at all.

**Cause.** A line had at most two waiting streams, and the manual did not say so.

**Fix.** It has eight, which the manual states. Some bound must stay, since no budget covers slates and a line can join every channel.

**Test.** `UnusualBoxesTest.severalBoxesThatWaitForARowAllGetTheSlate`.
