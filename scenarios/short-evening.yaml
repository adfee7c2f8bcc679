# The operator's evening in a wide shortage: all 3,000 uplinks fall to half of need, and a programme ends meanwhile.
name: short-evening
seed: 2101
duration_s: 70
round_trip_ms: 10
sites: {count: 3000, viewers: 667}
events:
  - {at_s: 10, do: budget, sites: all, to_share_of_need: 0.5, by: link, for_s: 45}
  # With the usual 11,000, that is about 83,000 channel changes a second.
  - {at_s: 28, do: tune, sites: all, share: 0.36, over_s: 10}
