# 60 sites and 40,000 viewers are cut to 30% of their need, and a leading controller is killed mid-move.
name: evening-storm
duration_s: 70
round_trip_ms: 10
sites: {count: 60, viewers: 667}
events:
  - {at_s: 10, do: budget, sites: 0-59, to_share_of_need: 0.3, for_s: 25}
  - {at_s: 10.005, do: kill, node: leader-of-site-0, for_s: 15}
