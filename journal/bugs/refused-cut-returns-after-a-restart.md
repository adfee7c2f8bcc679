# A cut that the forwarder refused was delivered after its restart

**Found by** the `sitefix` tester, a model (sitefix-1), while it tried to break the fix for unsaved cuts.

**How it showed.** The forwarder's disk hung, the link dipped for 1 s, and the site was cut off. The forwarder gave its disk up and refused the cut, rightly. After its restart it parked two of three viewers on a healthy link.

**Cause.** The refusal took the cut back only in memory. Its entry was already in the log's file, since only the sync hung, so the restart replayed it.

**Fix.** A log that is given up notes where its durable part ends, and the rest is cut off before it is next read (`AbandonedEnd`). The disk is hanging just then, so the note is the name of an empty file, made on a thread of its own. That is one system call, and it outlasts the process without any sync.

**Leads that we did not take.**

- The tester proposed that the agent remember the refused version. That fails in its own second case, in which the machine is restarted for its hung disk.
- A cut could count only once a second entry says that it was delivered. If viewers are told before that is synced, a power cut loses a fallback that they have heard. If after, every cut takes two syncs, and the second can hang just as well.

**Test.** `ForwarderFallbackTest.oneThatWasRefusedWhileItsSyncHungIsNotFoundAfterARestart` fails without the fix. The tester's script passes on real processes, and so does its probe that restarts the agent too. Both hang only the syncs.

**Cost.** None while the disk is well. If a disk keeps the cut's write, takes nothing after it and then loses power, it holds the same bytes as after a power cut just behind a delivered cut. That cut must be kept, so this one is too.
