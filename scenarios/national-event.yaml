# A match that five million watch, at sites of very uneven size, with the controllers in three data centres.
name: national-event
seed: 2103
duration_s: 90
round_trip_ms: 20
controller_round_trip_ms: 10
sites: {count: 6000, viewers: 833, spread: 1}
channels: {zipf: 1.2}
events:
  # The kick-off.
  - {at_s: 5, do: tune, channel: 1, share: 0.4, over_s: 15}
  # Half time brings 210,000 channel changes a second. Amid them 600 links shrink, and a data centre is lost with its disks.
  - {at_s: 30, do: tune, share: 0.36, over_s: 10}
  - {at_s: 34, do: budget, sites: 0-5999/10, to_share_of_need: 0.3, by: link, for_s: 25}
  - {at_s: 34.005, do: kill, node: zone-1, disk: empty, silent: true, for_s: 20}
  # The operator cuts 600 others.
  - {at_s: 65, do: budget, sites: 5-5999/10, to_share_of_need: 0.3, for_s: 15}
