---
- name: Note what is being tried
  ansible.builtin.copy:
    content: "{{ tiercast_stamp }}\n"
    dest: "{{ tiercast_trial_file }}"
    mode: "0644"

- name: Forget that it was ready
  ansible.builtin.file:
    path: "{{ tiercast_ready_file }}"
    state: absent

- name: Start the unit anew
  ansible.builtin.systemd:
    name: "{{ tiercast_unit }}"
    state: restarted

- name: Wait until its nodes are ready
  ansible.builtin.wait_for:
    path: "{{ tiercast_ready_file }}"
    timeout: "{{ tiercast_well_wait_s }}"
    msg: "{{ tiercast_unit }} is not ready. 'journalctl --unit {{ tiercast_unit }}' has its log."
