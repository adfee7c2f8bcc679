# The hls example lost its site at the first change after a takeover

**Found by** the `players` tester, a model, with `hls-page-loses-site-after-takeover.py`.

**How it showed.** The page said "Not watching", and the site went on charging it.

**Cause.** Each submit made a new viewer, at the form's dead agent.

**Fix.** The viewer is kept while the agent and the ticket stay. A submit still restarts a picture that an error has stopped.

**Test.** That script, now in `tools/rechecks`. CI does not run it.
