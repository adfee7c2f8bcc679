---
all:
  vars:
    ansible_user: root
    tiercast_package: "{{ inventory_dir }}/tiercast.deb"
    tiercast_keys: "{{ inventory_dir }}/keys"
    tiercast_network: /opt/tiercast/examples/network/network.yaml
    tiercast_peers: ["c0:7100", "c1:7100", "c2:7100"]

tiercast_controllers:
  hosts:
    c0: {tiercast_controller: 0}
    c1: {tiercast_controller: 1}
    c2: {tiercast_controller: 2}

tiercast_mains:
  vars:
    tiercast_settings:
      forwarder: {bridge: br0, uplink: up0}
  hosts:
    s0: {tiercast_site: 0}
    s1: {tiercast_site: 1}

tiercast_standbys:
  hosts:
    b0: {tiercast_site: 0, tiercast_settings: {standby_for: s0}}
