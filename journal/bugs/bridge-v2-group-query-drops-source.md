# One IGMPv2 query about a single group doubled the uplink's load

**Found by** the `network` tester, a model.

**How it showed.** After one such query for 239.255.255.250, source-specific groups were joined from any source, and the backup encoder came too: 2,803 kbit/s on a budget of 1,500.

**Cause.** The reporter, and the rule that remembers the version in the kernel, looked only at a query's length. Any snooping switch on the way may send a query about one group after a leave.

**Fix.** In both places only a general query sets the version, as RFC 3376 says. Other queries are still answered.

**Test.** `KernelStateIT`, story `queriesAboutOneGroupAreAnsweredAndChangeNoVersion`. There is no cost.
