# A large lane's viewers go unmeasured after a takeover

**Found by** the project's own records. **It is still open.**

**How it shows.** A new owner calls viewers over at 5,000 a second. On a lane of 50,000 the last are unmeasured for 10 s, so a raise that falls due meanwhile is late.

**Cause.** Reports go only to the owner, and each viewer that is called costs a Hello, a Confirm and a check-in.

**What has failed.** [Calling them all at once](../takeover-calls.md) made requests wait for up to 8 s. We tried nothing new. Calling first those who wait for room would help a site with few of them, but not one that a cut has lowered as a whole. Closing it takes reports that reach the standby too, which doubles the agents' largest load.

**Test.** `LargeTakeoverTest`, which is marked as a known bug.
