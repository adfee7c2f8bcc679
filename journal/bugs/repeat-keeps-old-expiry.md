# A cut with no end was confirmed, and expired all the same

**Found by** the `desk` tester, a model.

**How it showed.** A source repeated a cut under the same `sequence`, now without `expires_in_s`. It was answered `in_force`, and ended at the first call's time.

**Cause.** A repeat was recognised without looking at its expiry, because two copies of one call work that out separately.

**Fix.** A declaration now carries the duration that was asked for, which is the same in every copy, and a repeat with another one is `superseded`. The tester proposed comparing the hash of the whole call. That would have turned away
a program that retries only the sites that were `unknown`.

**Test.** `DeclarationTest.aRepeatWithAnotherLengthIsNotConfirmed`. There is no cost.
