# A leader can send but not hear, from just before a cut. Later the same leader can hear but not send.
name: deaf-leader
seed: 5000001
duration_s: 35
round_trip_ms: 10
sites: {count: 72, viewers: 667}
events:
  - {at_s: 9.995, do: isolate, node: controller-0, from: controllers, deaf: true, for_s: 3}
  - {at_s: 10, do: budget, sites: 0-23, to_share_of_need: 0.3, by: operator, for_s: 6}
  - {at_s: 27.995, do: isolate, node: controller-0, from: controllers, one_way: true, for_s: 3}
  - {at_s: 28, do: budget, sites: 24-47, to_share_of_need: 0.3, by: operator, for_s: 6}
