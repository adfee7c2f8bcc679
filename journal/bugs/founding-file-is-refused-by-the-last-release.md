# The last release refused a new key folder

**Found by** the model tester `ops4`. It was seen once, and the cause was plain.

**How it showed.** `tiercast init` of 0.4.0 refused a key folder that 0.5.0 had made, for the unknown field `tokens[0].kept`. Someone who goes back by founding the cluster anew would meet that.

**Cause.** Our JSON prints every field that has no presence, even at its default, and our reader refuses unknown fields. Two fields that only a restore sets were added to a message that `founding.json` shares.

**Fix.** They are `optional`, so they are left out unless set. The binary form is the same.

**Test.** `SetupTest.aFoundingHasNoFieldThatTheLastReleaseRefuses`.
