# An operator's cut takes over a second while a controller fails

**Found by** the project's own runs (KR5). **It is no bug of correctness.**

The cut waits for its commit, so it waits for the election. Until then the declaration is not answered `in_force`, and only that answer binds the site. No promise gives a declaration a deadline, and the runs that measured it broke none. It misses a goal for speed, which [the figures](../../docs/performance.md#speed) say, so it has left the known issues.
