# The operator's evening with twelve storms of 60 sites. Within 10 ms of each, a controller is killed, paused or isolated.
name: restarts
seed: 2102
duration_s: 77
round_trip_ms: 10
sites: {count: 3000, viewers: 667}
events:
  - {at_s: 5, do: budget, sites: 0-59, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 4.990, do: kill, node: controller-0, for_s: 1}
  - {at_s: 11, do: budget, sites: 60-119, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 10.992, do: pause, node: controller-1, for_s: 1}
  - {at_s: 17, do: budget, sites: 120-179, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 16.993, do: isolate, node: controller-2, for_s: 1}
  - {at_s: 23, do: budget, sites: 180-239, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 22.995, do: kill, node: controller-1, for_s: 1}
  - {at_s: 29, do: budget, sites: 240-299, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 28.997, do: pause, node: controller-2, for_s: 1}
  - {at_s: 35, do: budget, sites: 300-359, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 34.998, do: isolate, node: controller-0, for_s: 1}
  - {at_s: 41, do: budget, sites: 360-419, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 41.000, do: kill, node: controller-2, for_s: 1}
  - {at_s: 47, do: budget, sites: 420-479, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 47.001, do: pause, node: controller-0, for_s: 1}
  - {at_s: 53, do: budget, sites: 480-539, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 53.003, do: isolate, node: controller-1, for_s: 1}
  - {at_s: 59, do: budget, sites: 540-599, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 59.005, do: kill, node: controller-0, for_s: 1}
  - {at_s: 65, do: budget, sites: 600-659, by: operator, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 65.006, do: pause, node: controller-1, for_s: 1}
  - {at_s: 71, do: budget, sites: 660-719, by: link, to_share_of_need: 0.3, for_s: 3}
  - {at_s: 71.008, do: isolate, node: controller-2, for_s: 1}
