# Picture damage with key frames 2 s apart: a link cut, a partial recovery that leaves little room for handoffs, weaker
# last miles, and a crash of the forwarder and of the agent.
name: video-2s
data_plane: linux
key_frame_s: 2
duration_s: 52
round_trip_ms: 10
sites: {count: 1, viewers: 24, spread: 0, uplink_mbps: 200}
channels: {count: 12}
links: {phone: fiber, tablet: fiber, tv: fiber}
zaps_per_hour: 0
turnover_per_hour: 0
events:
  - {at_s: 6, do: budget, by: link, to_share_of_need: 0.3, for_s: 5}
  - {at_s: 11, do: budget, by: link, to_share_of_need: 0.9}
  - {at_s: 26, do: last_mile, devices: [phone, tablet], scale: 0.008}
  - {at_s: 36, do: kill, node: forwarder-of-site-0, for_s: 1}
  - {at_s: 44, do: kill, node: agent-of-site-0, for_s: 1}
