# `--rejoin` brought back a group that a cut had closed

**Found by** the `tenant` tester, a model.

**How it showed.** The forwarder was killed 1 s after a cut to 600 kbit/s was in force. `--rejoin` then put 1,040 kbit/s on the uplink, and would have renewed that every minute.

**Cause.** A port keeps a left group's entry while that drains, and every entry was rejoined.

**Fix.** A leave is [noted in the kernel](../flow-notes.md) before it is sent, and such an entry does not count. The cut's viewers are dark until the forwarder is back, as they were before.

**Tests.** `RealNetworkIT`'s story `aCutGroupIsNotRejoinedForItsEntry`, and `FlowNotesTest.norIsAGroupThatACutHasLeft`.
The second failed with the fix taken out, and the first was not run so. The tester's script passed once with it.
