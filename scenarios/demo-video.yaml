# What `tiercast demo --video` plays: real pictures through a link cut, a crash of the forwarder, and the way back up.
name: demo-video
data_plane: linux
boxes: 1
duration_s: 40
sites: {count: 1, viewers: 12, spread: 0, uplink_mbps: 100}
channels: {count: 12, zipf: 0}
priorities: {critical: 1, basic: 2}  # so that the cut leaves some screens alone
links: {phone: fiber, tablet: fiber, tv: fiber}
zaps_per_hour: 0
turnover_per_hour: 0
events:
  - {at_s: 5, do: budget, by: link, to_share_of_need: 0.4, for_s: 4}
  - {at_s: 33, do: kill, node: forwarder-of-site-0, for_s: 1}
