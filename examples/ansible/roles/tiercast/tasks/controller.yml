---
- name: Copy the controller's keys, which it takes up without a restart
  ansible.builtin.copy:
    src: "{{ tiercast_keys }}/controller-{{ tiercast_controller }}/"
    dest: /etc/tiercast/controller/
    owner: tiercast
    group: tiercast
    mode: "0600"
    directory_mode: "0700"
  diff: false

- name: Write its options
  ansible.builtin.copy:
    content: "{{ tiercast_controller_env }}"
    dest: /etc/tiercast/controller.env
    mode: "0644"
  register: tiercast_file

- name: See whether it has ever been started
  ansible.builtin.stat:
    path: /etc/systemd/system/multi-user.target.wants/tiercast-controller.service
  register: tiercast_before

- name: Create the cluster, if no controller has
  ansible.builtin.include_tasks: found.yml
  when: ansible_play_hosts | map('extract', hostvars, ['tiercast_before', 'stat', 'exists']) is not any
