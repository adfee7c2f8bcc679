---
# Follows main.yml in the same run. A batch has one controller, or one machine each of some sites.
- name: See whether a restart is due
  ansible.builtin.stat:
    path: "{{ tiercast_stamp_file }}"
  register: tiercast_current

- name: Restart the {{ tiercast_kind }}
  ansible.builtin.include_tasks: restart_{{ tiercast_kind }}.yml
  when: not tiercast_current.stat.exists
