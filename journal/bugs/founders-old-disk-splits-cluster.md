# A founder's old disk made a second cluster

**Found by** the `replicas` tester, a model.

**How it showed.** A cluster had grown from one controller to three. The founder restarted with a disk from when it was alone, elected itself in every shard, and confirmed budgets and revocations that the
other two never got, though all three were in reach of each other.

**Cause.** The start-up rule distrusted the log, but asked whom to ask of the directory on the same disk. That named nobody. `--peer` was used only for an empty folder, and news of a directory flowed only from a listener to its dialler.

**Fix.** `DirectoryCheck`. Every start dials the `--peer` addresses that its directory does not list. A `Hello` carries the dialler's version, and the listener asks for a newer directory over the same link.
A replica with no fellow finishes its start-up rule only when every member and every given peer has answered. One answer is not enough there: a member that was added and then cut off knows no more than the old disk does.
A controller that lists nobody else waits 2 s to be dialled, since the others redial every 250 ms.

**What cannot be fixed.** With no `--peer` and no caller in reach, that disk is exactly a cluster of one. Take two histories that part just after the disk was copied: in one the founder stays alone and restarts, and in the other the cluster grows and the copy is put back.
The process gets the same files, flags and messages in both, so it does the same in both, and in the first it must serve. Only something outside the disk can tell them apart, which is what `--peer` is.
`OldDirectoryTest.aFounderThatIsCutOffAndGivenNoPeersConfirmsNothing` is the expected failure. Reading the code for that case showed something worse than the find: a lone founder that made enough changes would
have had the *higher* version, and the real members would have fetched its directory, found themselves unlisted, and stopped. A cluster never goes back to one keeper, so that is now the mark of a split. The majority refuses such a directory,
and the founder sets its shards aside and stops, so that its own terms never reach an election.

**A fix that failed.** At first the founder stopped in the same task that renamed its files. In the simulator it then came back and failed again, so the stop is now a task of its own, and no file is written between the two.

**Tests.** `OldDirectoryTest`, with and without `--peer`, cut off and not. `tools/model/directory.pml` holds for the rule, and finds both the old behaviour and the weaker rule that one peer's answer is enough.

**Cost.** A cluster of one starts 2 s later. It waits for a `--peer` that does not answer, and for a controller that was added and never started.

**How it ended.** The founder now keeps all shards until it runs with another member in `--peer`, and raises `needs_peer` meanwhile. So no cluster grows into the state that the proof above needs, unless an operator takes the option out again.
The first plan was that `cluster add` would refuse until then. On paper that deadlocks: a lone founder waits for every `--peer`, the newcomer listens only once it is listed, and listing it needs the founder to serve. Holding back the balancer has no such cycle.
It costs one restart of a lone controller. `aFounderSharesNothingUntilItRunsWithAnotherMemberAsItsPeer` replaces the expected failure, which asked for what the proof rules out.
