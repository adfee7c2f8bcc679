# Sites are cut, and their forwarders then return with disks from before the cut: one under a running agent, and one
# together with its agent. Then a disk is full during a storm, and must be up to date again by the next restart.
name: old-forwarder-disk
seed: 1
duration_s: 42
round_trip_ms: 10
sites: {count: 72, viewers: 667}
events:
  - {at_s: 4, do: budget, sites: all, to_share_of_need: 0.3, by: operator}
  - {at_s: 10, do: kill, node: forwarder-of-site-0, for_s: 1, disk: old}
  - {at_s: 18, do: kill, node: forwarder-of-site-1, for_s: 1, disk: old}
  - {at_s: 18, do: kill, node: agent-of-site-1, for_s: 1}
  - {at_s: 24, do: degrade, node: forwarder-of-site-0, disk_full: true, for_s: 6}
  - {at_s: 26, do: budget, sites: all, to_share_of_need: 0.2, by: link}
  - {at_s: 35, do: kill, node: forwarder-of-site-0, for_s: 1}
