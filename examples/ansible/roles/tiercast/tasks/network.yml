---
- name: Apply the first network
  delegate_to: localhost
  become: false
  block:
    - name: Wait for the cluster to serve
      ansible.builtin.command:
        argv: [tiercast, status, --json, --cluster, "{{ tiercast_cluster }}"]
      register: tiercast_status
      until: tiercast_status.rc == 0
      retries: "{{ tiercast_well_wait_s | int // 3 }}"
      delay: 2
      changed_when: false
    - name: Apply the network
      ansible.builtin.command:
        argv: [tiercast, config, apply, "{{ tiercast_network }}", --cluster, "{{ tiercast_cluster }}"]
      when: (tiercast_status.stdout | from_json).totals.sites == 0
      changed_when: true
