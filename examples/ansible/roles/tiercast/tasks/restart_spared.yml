---
- name: Restart it
  ansible.builtin.import_tasks: start.yml

- name: Ask whether the batch is as well as before
  ansible.builtin.import_tasks: ask_sites.yml
  vars:
    tiercast_waits_s: {agent: "{{ tiercast_well_wait_s }}", forwarder: "{{ tiercast_well_wait_s }}"}

- name: Stop the run if it is not
  ansible.builtin.fail:
    msg: "It is not well after its restart: {{ tiercast_obstacles | join('; ') }}"
  when: tiercast_obstacles is defined

- name: Note what it runs
  ansible.builtin.import_tasks: stamp.yml
