# A grown cluster's founder started without `--peer`

**Found by** a model, in reviewing [what had been called a limit](founders-old-disk-splits-cluster.md).

**How it showed.** The option could be taken out again at any restart, with no sign. Months later a disk from the founder's days alone would serve by itself, and lose what it confirmed.

**The first fix** noted in the directory who was once the whole cluster, and refused that controller without `--peer`. It missed clusters that grew under an earlier release, and a restore dropped the note.

**Fix.** No member of a cluster of several starts without another address in `--peer`, and the note is deleted. So the mistake shows at once, while it is harmless. A controller's own address does not count, though it had satisfied the first fix.

**Options that lost.** A mark in the key folder cannot be written under the shipped systemd unit. A mark on clusters that were founded with three would be set by a restore too.

**Cost.** A cluster that was founded with three now needs an option that it could do without. Both released manuals already ask for it on every controller, and `init` prints it. Three of the project's timing scripts lacked it.

**The limit.** The option and the disk can go back at one and the same start, as with a snapshot of the whole machine, while the founder is cut off. The proof in the earlier note covers that.

**Test.** `OldDirectoryTest.andItDoesNotStartWithoutOneAfterwards` and `norDoesAnyOtherMemberOfSeveral`.
