# Two bad feeds kept a healthy site low

Two of eight channels lost 20% at the head-end, and `basic` viewers watched them. After 70 s the site still had an inferred reading and drew 9.2 of its 14.4 Mbit/s, with viewers of sound channels lowered too. A model that tested the forwarder found it by reading, and then on real packets. It was never released.

A [trial cut](../inferring-a-reading.md) was judged by the share of all the site's packets that were lost. The cut lowered the bad channels first, so that share fell, and passed for a cure or for a reason to cut deeper. Every test had lowered all channels alike.

The trial now asks what the same packets would have lost at each channel's earlier share (`CongestionGauge.share`). That can only deny a cure. The real site was whole again after 11.5 s. In `CongestionControlTest.norDoBadFeedsOfTheChannelsThatGiveWayFirst`, the site was low for 490 of 500 s or more, and now for under 60.

It has a price. With six channels that give way in turn, in a queue that other traffic fills, 21 of 30 seeds were fitted after 14 s, and 24 before. Fifteen other cases of congestion differed by one seed at most. A cut that parks every bad channel still passes for a cure, since a link with drop precedences looks the same.
