# A raise that waited for a driver overruns a link that has shrunk

**Found by** the `edge` tester, a model (edge-6). It came with [the trying out of installs](refused-join-blocks-a-site.md) in `1ed22ae2`.

**How it showed.** Three raises were planned while the driver was down, and then the link shrank to 3,500 kbit/s. When the driver was back, 9.7 s later, the forwarder ordered the switch from 3,000 up to 15,000. The cut came one order later.

**Cause.** `DrivenPlane.nextTrial` waits through the outage, and is then sent with no look at the link's capacity. The cut waits behind it in `SwitchTrials`. Before, the two were merged into one order.

**Fix.** A trial is held against the link's reading at the moment when its order would go out. One that has ceased to fit takes along the saved installs behind it, and so the cut. If there are none, it is taken back as `LINK_SHRANK`, for which the owner blames no switch.
Only a reading that has fallen since the install came counts. Otherwise an owner that goes by another reading would send the same install for ever. It is part of [the design for a full switch](../full-switch.md).

An earlier model had weighed these by reading.

| Idea | Why not |
|---|---|
| Deliver the waiting install untried, together with the cut. | If the switch has no room for it, the site is blocked again, which is the worse bug. |
| Count a trial that has waited as refused. | The owner would take an outage for a full switch, and refuse joins that fit. |
| Try the cut out with the installs ahead of it. | This is the likeliest fix. But the batch must then be chosen when the order is sent, an early cut can be taken back by a failed write, and a batch that fails is tried one by one, which sends the raise alone after all. |

**Test.** `DrivenPlaneTest.whatWaitedThroughAnOutageDoesNotOverrunALinkThatShrankMeanwhile` was an expected failure, and the test after it has no cut. It uses a requested move and a saved cut, which wait in the same line as the tester's raise and early cut.

**Cost.** If the switch refuses that joint order, the cut is taken back too, and the owner makes it again.
