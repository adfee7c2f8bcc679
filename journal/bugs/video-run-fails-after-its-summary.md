# A video run failed after a summary with no violation

**Found by** the CI run that refused `bed59b26`, in `VideoIT.aCutToThirtyPercentKeepsThePromisesAndThePictures`. **It is open, and not traced.**

**How it showed.** `tiercast run` printed a summary with no violation and no doubt of the lab's, and then did not end with status 0. CI kept only the first 40 lines of the failure, and the verdict comes last.

**What we tried.** The scenario passed three times on four cores, and in each full CI run since. By reading, none of the checker's reasons for "Not a pass" fits a run of twelve viewers that changed no channel.
That leaves an error or a hang while the run closed, which we could not bring about.

**What changed.** CI now prints the end of a long failure too, so the next one will name its cause.
