# For `tiercast compare`: the evening with three screens on each line. Half of the lines are Wi-Fi or cellular.
name: three-screens
duration_s: 1800
sites: {count: 8, uplink_mbps: 10000, screens_per_line: 3}
