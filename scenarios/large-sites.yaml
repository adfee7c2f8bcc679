# Site 0 grows to 50,000 viewers and site 1 to 5,000. Each is cut alone, while 34 neighbours change channel as usual.
name: large-sites
seed: 1
duration_s: 45
round_trip_ms: 10
sites: {count: 36, viewers: 667, spread: 0, uplink_mbps: 10000}
events:
  - {at_s: 1, do: arrive, sites: 0, share: 74, over_s: 10}
  - {at_s: 1, do: arrive, sites: 1, share: 6.5, over_s: 10}
  - {at_s: 18, do: budget, sites: 1, to_mbps: 500, by: link}
  - {at_s: 25, do: budget, sites: 0, to_mbps: 1200}
  - {at_s: 35, do: budget, sites: 0, to_mbps: 300, by: link, for_s: 5}
