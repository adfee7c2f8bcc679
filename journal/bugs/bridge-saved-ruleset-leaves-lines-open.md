# Reloading a saved firewall left newer lines unguarded

**Found by** the `network` tester, a model.

**How it showed.** The operator saved `nft list ruleset`, added a line, and reloaded the file. A box on that line then got a channel by its own IGMP, and the uplink passed its budget.

**Cause.** The keeper asked only whether a table of its name existed, and compared the ports with its own memory of the set.

**Fix.** Each second it reads the table, its chains and its rules back, and compares their bytes with what it read just after installing them. Those include the kernel's handles, so even an equal copy is noticed. It also reads the sets of lines and passed groups. That covers a flushed chain, a dormant table, and a file that adds its rules a second time. The upstream switch's IGMP version is carried over from the last intact table, never from the loaded one.

The ruleset's generation number would have been one cheap request. But any change by anyone raises it, so two bridges on one host would have reinstalled each other's tables for ever.

**Test.** `KernelStateIT`, story `changedRulesAreMended`, which also shows that an intact table is left alone.

**Cost.** Four more netlink requests a second, off the site's loop. A reload still leaves a newer line open for up to a second.
