# Picture damage of a cut that is planned ahead. With `by: operator` it is declared only as it comes.
name: video-planned
data_plane: linux
key_frame_s: 2
duration_s: 32
round_trip_ms: 10
sites: {count: 1, viewers: 24, spread: 0, uplink_mbps: 200}
channels: {count: 12}
links: {phone: fiber, tablet: fiber, tv: fiber}
zaps_per_hour: 0
turnover_per_hour: 0
events:
  - {at_s: 24, do: budget, by: plan, to_share_of_need: 0.3}
