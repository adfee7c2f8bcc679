# The operator's evening, in which one agent dies, one vanishes with its machine, and one stalls.
name: lost-agents
seed: 2104
duration_s: 60
round_trip_ms: 10
sites: {count: 3000, viewers: 667}
events:
  - {at_s: 15, do: kill, node: agent-of-site-0, for_s: 5}
  - {at_s: 30, do: kill, node: agent-of-site-1003, silent: true, for_s: 5}
  - {at_s: 45, do: pause, node: agent-of-site-2006, for_s: 5}
