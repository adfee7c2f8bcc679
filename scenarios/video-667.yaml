# A link cut at a site of the usual size, on a real bridge. It has few channels, so that one core can send them.
name: video-667
data_plane: linux
duration_s: 22
round_trip_ms: 10
sites: {count: 1, viewers: 667, spread: 0, uplink_mbps: 2000}
channels: {count: 50}
events:
  - {at_s: 16, do: budget, by: link, to_share_of_need: 0.3}
