# A late copy of the command's override undid a newer one

**Found by** a model, in checking that every shipped caller numbers its calls.

**How it showed.** By reading only. `tiercast budget` and the console's cuts take a turn first, and the monitor does not use the API. But `tiercast priority` and the console's stop sent nothing that orders them. A stop that timed out, and was still on its way, could undo the operator's next ruling.

**Fix.** A change of an override may name a `turn`, which holds only while the site's overrides are unchanged. Any other is answered `superseded`, with the present one. The command and the console ask first.

**Options that lost.** The time of day as a `sequence` would silence a script that shares the token and counts from 1. Reading the turn from the list of overrides needs a role that a subscriber system's token lacks.

**What stays, and why.** A program's own call with neither a number nor a turn. Take one history in which it was sent before a newer cut and delayed, and one in which it was sent afterwards. The controllers get the same bytes at the same times, and in the second they must obey.
Refusing such calls would break every poller that follows the released manual, and a setting that refuses them would protect nobody by default.

**Test.** `AccessLimitsTest.aLateOverrideWhoseTurnHasPassedUndoesNothing`. The command makes one more call.

## A second reading

Another model, which had not written the proof, judged it. It holds for a delay in the network or at a proxy. It does *not* hold for a delay inside a paused controller, which can know of its pause, but `Caller` already refuses such a call, and one whose connection has closed. It also rests on a choice: that unnumbered calls stay legal, as both released manuals allow. Given that, this is a limit and no bug.
