---
- name: Note what the unit runs
  ansible.builtin.command:
    argv: [mv, "{{ tiercast_trial_file }}", "{{ tiercast_stamp_file }}"]
  changed_when: true
