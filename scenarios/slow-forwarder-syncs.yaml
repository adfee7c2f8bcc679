# Three storms while a sync takes 500 ms on one forwarder, and 1,000 ms on the other.
name: slow-forwarder-syncs
seed: 1
duration_s: 36
round_trip_ms: 10
sites: {count: 72, viewers: 667}
events:
  - {at_s: 3, do: degrade, node: forwarder-of-site-0, fsync_ms: 500}
  - {at_s: 3, do: degrade, node: forwarder-of-site-1, fsync_ms: 1000}
  - {at_s: 10, do: budget, sites: 0-23, to_share_of_need: 0.3, by: operator, for_s: 25}
  - {at_s: 20, do: budget, sites: 24-47, to_share_of_need: 0.3, by: link, for_s: 15}
  - {at_s: 28, do: budget, sites: 48-71, to_share_of_need: 0.3, by: operator, for_s: 7}
