# The boxes of one agent's sites sleep with their clocks stopped, and wake all at once into a shortage.
name: crowd-wakes
duration_s: 35
round_trip_ms: 10
sites: {count: 40, viewers: 667}
events:
  - {at_s: 2, do: sleep, sites: 0-38/2, share: 0.9, for_s: 13}
  - {at_s: 15.3, do: budget, sites: 0-38/2, to_share_of_need: 0.5, by: link}
