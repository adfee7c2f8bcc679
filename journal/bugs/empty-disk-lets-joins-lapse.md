# A forwarder on an empty disk lets the site's joins lapse

**Found by** the `lodger` tester, a model.

**How it shows.** The forwarder starts on an empty disk, and no agent comes. After the upstream switch's 260 s the whole site is dark, though it would have played on had the forwarder stayed down. Once that forwarder stops, `--rejoin` repeats none of the relayed joins.

**Cause.** Without a table the plane answers no query, and without a catalog it knew no group to renew. A new forwarder also dropped the kernel's set `joined`.

**Fix.** The set is carried over. Until the plane has a table, it renews each join of that set or of the catalog whose packets still arrive. A bridge's site exists from the start, whether or not anybody calls.

**Tests.** `SurvivingGroupsTest.soItDoesOnAnEmptyDisk`, and `aRelaysGroupIsRejoinedUnlessItWasLeft` in `RealNetworkIT`.
Neither was run without the fix. The tester's script failed three times of three before it, and passed once with it.
