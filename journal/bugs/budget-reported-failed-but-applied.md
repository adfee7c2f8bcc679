# `budget` reported a refusal, and the budget took effect

**Found by** the `desk` tester, a model. With controller 0 cut off and the settings changed since, 11 of 12 commands said "no site", "not one of this cluster's" or `refused` while the budget came in force.

**Cause.** The client sends a declaration to two controllers at once, and ended the call at the first refusal. The cut-off one always won that race, since it commits nothing.

**Fix.** A refusal now needs confirmed settings ([the gate](../confirmed-settings.md)). That alone is not enough: a confirmed refusal can cross a copy that a controller with older settings has accepted.
So `DeclarationCopies` stops sending at the first refusal, and waits for the copies that are out. A copy that took effect wins, and one that got no answer makes the outcome `unknown`.

Two details keep a typing mistake from being called `unknown` whenever a controller is down. A copy counts only from when its connection is open, so a dead or paused controller has none.
And the gate's 503 says `no_effect`. Judging by the exception would not have done, since the JDK repeats a POST on a new connection, and "connection refused" can then follow a copy that was sent.

**Tests.** `DeclarationCopiesTest` and `SettingsGateTest`. **Cost.** A refusal waits for one commit, and for the other copy, which may take 10 s if its controller has stalled.
