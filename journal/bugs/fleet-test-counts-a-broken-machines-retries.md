# The fleet's test counted a broken machine's own retries

**Found by** a CI run of `e6837c14`, in `hosts/fleet`.

**How it showed.** A playbook rightly stopped at a broken machine, and reported no change. The test saw other processes there than before, and took that for a restart.

**Likely cause.** That machine keeps trying to start by itself. We did not see which process it was.

**A fix that failed.** Leaving out the forwarder for the missing bridge was not enough; the step failed again.

**Fix.** For that machine in that step, the test demands that the playbook counts no change. The others are still judged by their processes. Both failed runs meet that, but the changed test has had neither a run nor a second reader.
