# Answers from an old copy of the settings

**Found by** the `replicas`, `operator` and `desk` testers, all models, with one controller cut off. A rollback there was answered 200 and never made. Live tokens and overrides were 404, a revoked viewer got a ticket, and `config export` printed the old version with exit 0.
With no fault, a new token was refused by another controller in 25 of 441 rounds.

**Cause.** `Backend.settings()` is the local copy, and nothing showed that it was the newest. A change that equalled it returned early, before any commit could have failed.

**Fix.** Every call passes [the gate](../confirmed-settings.md). The client moves on from a 503, prefers an unmarked answer, and a command warns of a marked one.

**Tests.** `ConfirmationTest` shows readers that are behind when they ask, and a leader that was replaced during its pause. `SettingsGateTest` shows each kind of answer at a lone controller.
The script that measured the lag saw 0 wrong answers in 234 rounds.

**Cost.** See the design. The largest is that tickets need a quorum.
