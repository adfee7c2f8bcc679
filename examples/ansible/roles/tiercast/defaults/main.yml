---
# These have no default. Paths are on the operator's machine.
#   tiercast_package     the .deb
#   tiercast_keys        the folder from 'tiercast keys create --enrol-sites'
#   tiercast_peers       every controller's HOST:PORT, as that command was given them
#   tiercast_controller  a controller's number
#   tiercast_site        the number of a site machine's site

tiercast_cluster: "{{ tiercast_keys }}/cluster.json"

# Lets the run create a cluster, if it finds none. It is off because controllers that have lost their disks need a
# restore instead. Turn it on for the first run. See journal/upgrading-a-fleet.md.
tiercast_found: false
tiercast_shards: 12

# A network file, which a founding run applies if the cluster has no sites.
tiercast_network: ""

tiercast_controller_flags: []
tiercast_controller_java_options: ""

# A site machine's site.yaml. Its address is its name in the inventory, unless this gives another.
tiercast_settings: {}

# Files that the settings name, such as a relay's channels. They are copied to /etc/tiercast, and a change is
# followed by a restart.
tiercast_files: []

# How long to wait for a restart to become safe, and for a machine to be well after it.
tiercast_safe_wait_s: 60
tiercast_well_wait_s: 300

# Restarts without asking the cluster, which is the only way to mend a machine that is itself the obstacle. It is off
# because viewers may lose their service. Turn it on together with --limit. See journal/upgrading-a-fleet.md.
tiercast_unsafe: false
