# A grown cluster's founder started without `--peer`

**Found by** a model, in reviewing [what had been called a limit](founders-old-disk-splits-cluster.md).

**How it showed.** The option could be taken out again at any restart, with no sign. Months later a disk from the founder's days alone would serve by itself, and lose what it confirmed.

**Fix.** The directory notes who was once the whole cluster, and that controller refuses to start without `--peer`. So the mistake shows at once, while it is harmless.

**Options that lost.** A mark in the key folder cannot be written under the shipped systemd unit. Demanding `--peer` of every member would stop clusters that were founded with three, and need none.

**What is left.** The option and the disk can go back at one and the same start, as with a snapshot of the whole machine, while the founder is cut off. The proof in the earlier note covers that. A cluster that grew under an earlier release has no note.

**Test.** `OldDirectoryTest.andItDoesNotStartWithoutOneAfterwards`.
