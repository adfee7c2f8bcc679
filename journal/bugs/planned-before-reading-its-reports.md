# A lane planned before it had read its reports

**Found by** a model, in runs of two million viewers on hosts that lost up to half of their CPU. With no fault, a viewer was lowered for a request though it could have ridden a higher group that was open anyway. 0.7.0 had at least three such findings in one run, and a later build had one.

**Cause.** Reports wait in [a socket of their own](../reading-at-the-tick.md), which the lane reads in slices between its other work. After a stall it surveyed and planned first. Viewers then had too few fresh reports to move up, and the fit that closed their group lowered them. A report in the socket has not been dropped, so it counts.

**Fix.** Before it advances a site, a lane empties that socket in one go, if it has not found it empty for 250 ms. It gives up after 65,536 datagrams, and a cut that is under way does not wait for it.

**Test.** In `StalledLaneTest`, the simulated agent stops for 2.2 s four times, and the checker is not told. Seed 2 has that very finding without the fix.

**Not shown.** That this was the cause in the real runs. In the one that was traced, the lane had warned that it was behind with its datagrams, but it delivered a record at least every 270 ms. The history does not say which reports it had read. The fix has not run at that size.

**Cost.** A lane that is so far behind reads for up to about 0.2 s, by estimate, and a request or a cut that arrives meanwhile waits.
