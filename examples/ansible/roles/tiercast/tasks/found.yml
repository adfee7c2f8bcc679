---
# A controller that joins a cluster, or has lost its disk, must start with an empty folder.
- name: Look for a cluster outside this run # noqa: run-once[task]
  ansible.builtin.command:
    argv: [tiercast, status, --json, --cluster, "{{ tiercast_cluster }}"]
  delegate_to: localhost
  become: false
  run_once: true
  register: tiercast_status
  changed_when: false
  failed_when: tiercast_status.rc > 1

- name: Found one
  when: tiercast_status.stdout | length == 0
  block:
    - name: Require leave to found a cluster
      ansible.builtin.assert:
        that: tiercast_found | bool and ansible_play_hosts | length == groups.tiercast_controllers | length
        fail_msg: >-
          No cluster answers ({{ tiercast_status.stderr }}). To create one, run this on all its controllers with
          -e tiercast_found=true. If their disks were lost, restore a backup and enable tiercast-controller first.
    - name: Create the data folder
      ansible.builtin.command:
        cmd: >-
          runuser -u tiercast -- tiercast init --keys /etc/tiercast/controller --data /var/lib/tiercast/controller
          --shards {{ tiercast_shards | quote }}
        chdir: /
        creates: /var/lib/tiercast/controller/*
