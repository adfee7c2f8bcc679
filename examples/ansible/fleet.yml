---
# Installs a fleet, or brings it to a new package or new settings. See docs/ansible.md.
- name: Install the controllers
  hosts: tiercast_controllers
  gather_facts: false
  any_errors_fatal: true
  vars:
    tiercast_machine: controller
  roles: [tiercast]

- name: Restart the controllers that are out of date
  hosts: tiercast_controllers
  gather_facts: false
  serial: 1
  max_fail_percentage: 0
  vars:
    tiercast_machine: controller
  tasks: &restart
    - name: Restart where that is due and safe
      ansible.builtin.import_role:
        name: tiercast
        tasks_from: restart

- name: Install or upgrade the standbys
  hosts: tiercast_standbys
  gather_facts: false
  serial: &batches "{{ tiercast_batches | default([1, 10, 100]) }}"
  max_fail_percentage: 0
  vars:
    tiercast_machine: standby
  roles: [tiercast]
  tasks: *restart

- name: Install or upgrade the main machines
  hosts: tiercast_mains
  gather_facts: false
  serial: *batches
  max_fail_percentage: 0
  vars:
    tiercast_machine: main
  roles: [tiercast]
  tasks: *restart

- name: Report
  hosts: tiercast_standbys:tiercast_mains
  gather_facts: false
  tasks:
    - name: Name the machines that were passed over
      ansible.builtin.fail:
        msg: "It was not safe to restart, so run this again later: {{ tiercast_obstacles | join('; ') }}"
      when: tiercast_obstacles is defined
