# One of six controllers is held to half a core, and should shed shards.
name: half-speed
seed: 5000001
duration_s: 60
controllers: 6
round_trip_ms: 10
sites: {count: 72, viewers: 667}
events:
  - {at_s: 15, do: degrade, node: controller-1, cpu_share: 0.5}
  - {at_s: 45, do: budget, sites: 0-23, to_share_of_need: 0.3, by: operator, for_s: 6}
