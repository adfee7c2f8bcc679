# After an update of Java, `up` could restart no node

**Found by** a model tester that read other projects' bug reports, and replaced Debian's 17.0.15 by its 17.0.21 under a running site.

**Cause.** The JDK starts programs through its file `lib/jspawnhelper`, which refuses a JVM of another release. `up` ran on, so its unit did not restart it. A forwarder could not run `nft` or its driver either, and blamed a missing package.

**Fix.** `Main` chooses a way that needs no file, for every command on Linux. The message about a program now quotes the cause.

| Way | Verdict |
|---|---|
| `VFORK` in `common.options` | Java refuses it on macOS, and 25 prints a warning at every start. |
| `FORK` everywhere | It copies the page tables, and each later write faults, in a forwarder whose cuts must not wait. |
| `up` ends when it cannot start a node | That helps only under systemd, and not the forwarder. |
| **`VFORK` up to Java 24, and `FORK` from 25** | Chosen. These were weighed on paper. |

**What stays.** A JVM that first loads one of the JDK's native libraries after an update gets the new one. That has not been seen to fail.

**Test.** `SupervisedNodesIT` deletes the helper from a copy of the JDK.
