# No fault. Every 3 s, ten more sites are cut to 30% of their need for 2 s, by the operator and by the link in turn.
name: calm-cuts
seed: 2102
duration_s: 36
round_trip_ms: 10
sites: {count: 100, viewers: 667}
events:
  - {at_s: 3, do: budget, sites: 0-9, to_share_of_need: 0.3, for_s: 2, by: operator}
  - {at_s: 6, do: budget, sites: 10-19, to_share_of_need: 0.3, for_s: 2, by: link}
  - {at_s: 9, do: budget, sites: 20-29, to_share_of_need: 0.3, for_s: 2, by: operator}
  - {at_s: 12, do: budget, sites: 30-39, to_share_of_need: 0.3, for_s: 2, by: link}
  - {at_s: 15, do: budget, sites: 40-49, to_share_of_need: 0.3, for_s: 2, by: operator}
  - {at_s: 18, do: budget, sites: 50-59, to_share_of_need: 0.3, for_s: 2, by: link}
  - {at_s: 21, do: budget, sites: 60-69, to_share_of_need: 0.3, for_s: 2, by: operator}
  - {at_s: 24, do: budget, sites: 70-79, to_share_of_need: 0.3, for_s: 2, by: link}
  - {at_s: 27, do: budget, sites: 80-89, to_share_of_need: 0.3, for_s: 2, by: operator}
  - {at_s: 30, do: budget, sites: 90-99, to_share_of_need: 0.3, for_s: 2, by: link}
