# A mend takes back a raise of the forwarder's last 100 ms

**Found by** the `tight` mix, as seed 5112160, on a build of the day that was never a release. Builds an hour later pass that seed only because its timing has shifted. It is open, and 0.5.0 has it too.

**How it shows.** A viewer is raised. Within 100 ms the owner restarts, and the forwarder comes back on an old disk. The viewer is then lowered to its earlier tier as `HOLD_DOWN`, which breaks `priority`.
The manual and the checker excuse this only where all of a site's agents were down. Here the standby ran throughout.

**Cause.** A standby hears late of installs that carry no budget. In the seed the forwarder had delivered version 134, and the standby put back 131. Such a table is `FOLLOWED`, so the leader knows only that 132 to 134 may have been installed.
The restarted owner had no report of the viewer, and an unmeasured viewer gets the lower of its tiers at the two ends of that span (`HeldTier`). The other answer would break `fresh` whenever the raise had not been installed. It is [the same doubt](mend-guesses-after-a-lost-table.md) as with no agent left, over a shorter time.

**Measured.** We read the time of a raise from a run without faults, and struck 5, 20, 40, 80, 150, 300 and 600 ms after it, with reports delayed for 2 s. With two seeds, the first four failed and the last three passed, on this build and on 0.5.0 alike. With the disk kept, 5 ms passed.

**A wrong guess.** Our first script kept the owner down for 1 s, so that the standby took over. All 21 of those runs passed, and we did not trace why. The seed's owner was back in 5 ms.

**Why it stays.** Mends are to go when sites plan for themselves. That design must still say who knows of an install once the owner's memory and the forwarder's disk are both gone.

**Test.** `LostRaiseTest.aRaiseOutlivesAnOldDisk` is expected to fail. The two beside it leave out one trigger each, and pass.
