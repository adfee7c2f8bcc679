# An old disk whose peers had been replaced never caught up

**Found by** the `replicas` tester, a model.

**How it showed.** Both of a controller's peers were replaced, and it restarted with a disk from before. It dialled only the two that were gone, for good. An agent that heard it first dropped its good controllers for those two.

**Cause and fix.** They are those of [the founder's old disk](founders-old-disk-splits-cluster.md): it now fetches the directory from `--peer`, or from whoever dials it. Until it has compared directories with one other controller,
it sends agents no topology and no configuration.

I did not keep the site port shut for that time, which would have been simpler. A site may fall back only while it hears some controller, and a lone survivor of a power cut must still be that controller.

**Test.** `OldDirectoryTest.aControllerWhosePeersWereAllReplacedCatchesUp`, and `SiteProtocolTest` for the topology.

**Cost.** An agent that starts beside a restarted controller with no peer in reach gets no topology. It could not have been served there anyway.
