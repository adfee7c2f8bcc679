# Two flushes of the firewall drop a healthy uplink

**Found by** the model tester `tester-wire-fixes`. It came with the cure for a flood after a flush, and 0.4.0 does not have it.

**How it shows.** Upstream sent one static group all along. The firewall was flushed twice, a second apart, and the site went dark for 0.5 s, in 3 of 4 runs.

**Cause.** The round of `RouterPortCure` that reinstalls the rules sees empty counters, and forgets that a group was already arriving. The next round takes that group for a new flood.

**Fix.** The flag "a flood was there already" is gone. The cure kept the groups that the site had asked for in the last 30 s, and now adds those that arrive while no query is suspected. Only other groups count as a flood, so an empty reading forgets nothing. A real flood beside a static group is now cured too, which the flag prevented. The reading after a cure is skipped, or the flood's last packets would excuse the next flood.

**What is left.** The cure still infers the query from its effect. A static group that first comes within 260 s after a flush costs one drop of the uplink.

**Test.** `RouterPortCureTest`. The tester's script showed the bug before the change and passed after it.

**Seen failing.** A second reader took out, one at a time, the memory of arriving groups, that of groups asked for, the skipped reading and the end of the suspicion. Each failed one of the four cases.

**How it ended.** A flush no longer arms the cure. A packet socket, which no flush touches, sees each query, router advertisement or PIM message that really leaves by the uplink, and only that does.
Making the cure an alarm was the other lead. It would have left the uplink overfilled for 255 s after every boot of a bridge that queries early, to spare a rare half second. The socket costs one more short filter for each packet on the uplink, which was not measured.
At a start, a querier without rules is still taken to have queried. The story `aFlushThatLetNoQueryOutDropsNoUplink` fails on the old code.
