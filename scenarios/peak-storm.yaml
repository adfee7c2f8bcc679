# The storm at full peak: 2 million viewers, 60 sites cut at once, a leading controller killed mid-move.
name: peak-storm
duration_s: 60
round_trip_ms: 10
sites: {count: 3000, viewers: 667}
events:
  - {at_s: 10, do: budget, sites: 0-59, to_share_of_need: 0.3, for_s: 15}
  - {at_s: 10.005, do: kill, node: controller-0, for_s: 20}
