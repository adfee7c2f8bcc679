# Congestion and leaves

A model that had written none of this code tested [the inferred reading](../inferring-a-reading.md) and [the one IGMP host](../one-igmp-host.md), and this is its report.

Each row is one run on real processes, with a real bridge or Open vSwitch and data in memory. Up to three runs shared two cores, so the times are upper bounds. The streams were bare MPEG-TS of 400, 1,000 and 1,800 kbit/s, with one web player for each channel unless boxes are named.

## Finds

| Find | What became of it |
|---|---|
| Two bad feeds of eight kept the site low. | [Mended](../bugs/bad-feeds-pass-for-congestion.md). |
| TCP downloads in TV's queue lower TV and cure nothing. On a port of 24 Mbit/s, two CUBIC downloads held TV at 6 to 6.8 of its 10.8 Mbit/s for 66 s, and one at 7.6 to 9.2 for 50 s. Packets went on being lost. TCP takes whatever TV yields, and the pauses between its overflows pass for cures. | [Mended](../judging-a-trial-cut.md). |
| In the model of `CongestionControlTest`, a site of six channels whose queue steady traffic fills was not fitted after 14 s in 6 of 30 seeds. By reading, its first trial has too few packets to show a fall, and the loss then counts as incurable. The real run below was fitted. | [Mended](../judging-a-trial-cut.md), but for the smallest loads. |
| The checker excused any inferred cut that was not an early one, even with no loss at all. | It now judges each fall of the reading, until the forwarder is first lost from view. `InferredReadingsTest` plants the faults. |

The checker still takes the forwarder's word for a reading's depth and for when it ends, so it would not have found the bad feeds. It judges nothing of this with real video.

## The reading

| Case | Seen |
|---|---|
| Two channels, on a port that falls to 2.4 Mbit/s | Fitted in 2.6 s. The probe that failed lost packets for about 2 s, and `why` counted 4 damaged seconds. |
| 17 Mbit/s of UDP joins a queue of 24 | Fitted in about 3 s. The failed probe took two cuts. |
| The head-end loses 1% | Two of six viewers were low for 12 s, and none afterwards. |
| It loses 20% for 2 s in every 11 | Three cuts took the site to 28% of its load. It was whole after 42 s, and stayed so. That is as designed, but it is deep for a healthy uplink. |
| The forwarder is killed during a probe, and returns on its own disk or an old one | The reading stood, and ended 24 and 28 s after the link's return. |
| The needless trial of the author's run | It did not recur. But on that same rig a tap saw up to four datagrams a second out of order while the queue dropped nothing, and each broke three continuity counts. So reordering is the likely cause, and a link that reorders bare MPEG-TS would get trials. |

## The leaves

In no run did a new group arrive before the left ones had stopped.

| Case | Seen |
|---|---|
| A first cut on a dropping uplink, behind a switch that takes 2 s; also with Open vSwitch and IGMPv2 | No challenge rejoined. The link lost packets for 3.5 and 3.9 s in all, so the goal of 3 s is missed there. The ports were then dark for 0.9 s. |
| The forwarder is killed at the challenge's rejoin, with a bridge and with Open vSwitch | The rejoined group flowed alone, within the budget, until the forwarder was back. It was then left, and the new groups came. |
| Three relayed boxes at the first leave | Their packets never paused for over 0.15 s. The longest wait for a key frame was 2.2 s with fast leave, and 3.0 s without. |
| An IGMPv2 querier behind Open vSwitch | Each query was answered, and the challenge passed in version 2 alone. |

`BridgeLinesIT` passed three times in three.

## Not tried

Links with drop precedences, RTP, tiers with a source behind an IGMPv2 querier, and any run of over 80 s.
