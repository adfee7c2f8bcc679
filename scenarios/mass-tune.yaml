# 200,000 viewers change channel within a second, twice: all to one channel, and then apart again during a storm.
name: mass-tune
seed: 1
duration_s: 40
round_trip_ms: 10
sites: {count: 300, viewers: 667}
events:
  - {at_s: 15, do: tune, channel: 7, over_s: 1}
  - {at_s: 28, do: tune, channel: any, over_s: 1}
  - {at_s: 28.5, do: budget, sites: 0-59, to_share_of_need: 0.3, for_s: 5}
