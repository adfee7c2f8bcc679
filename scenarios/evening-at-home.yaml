# Two million screens in homes of three, at uneven sites. A third of the uplinks are short when a programme ends. Nothing fails.
name: evening-at-home
seed: 5303
duration_s: 70
round_trip_ms: 10
sites: {count: 3000, viewers: 667, spread: 1.2, screens_per_line: 3}
zaps_per_hour: 30
reports: {paced: 0.25}
events:
  - {at_s: 10, do: budget, sites: 0-999, by: link, to_share_of_need: 0.4, for_s: 45}
  - {at_s: 28, do: tune, sites: all, share: 0.36, channel: any, over_s: 10}
