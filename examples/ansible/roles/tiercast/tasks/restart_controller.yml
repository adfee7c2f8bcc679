---
- name: Require one controller at a time
  ansible.builtin.assert:
    that: ansible_play_batch | length == 1
    quiet: true

- name: Wait until the others can spare it
  ansible.builtin.command:
    argv: [tiercast, cluster, safe-to-restart, controller, "{{ tiercast_controller }}",
           --wait, "{{ tiercast_safe_wait_s }}s", --cluster, "{{ tiercast_cluster }}"]
  delegate_to: localhost
  become: false
  changed_when: false
  when: not tiercast_unsafe | bool

- name: Restart it
  ansible.builtin.import_tasks: start.yml

- name: Wait until it could stand in for another
  ansible.builtin.command:
    argv: [tiercast, cluster, safe-to-restart, controller, "{{ hostvars[tiercast_other].tiercast_controller }}",
           --wait, "{{ tiercast_well_wait_s }}s", --cluster, "{{ tiercast_cluster }}"]
  vars:
    tiercast_other: "{{ groups.tiercast_controllers | reject('eq', inventory_hostname) | first }}"
  delegate_to: localhost
  become: false
  changed_when: false
  when: not tiercast_unsafe | bool

- name: Note what it runs
  ansible.builtin.import_tasks: stamp.yml
