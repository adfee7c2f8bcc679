---
# Restarts nothing that is running.
- name: Install the package
  ansible.builtin.import_tasks: package.yml

- name: Set up the {{ tiercast_kind }}
  ansible.builtin.include_tasks: "{{ tiercast_kind }}.yml"

- name: Note that a restart is due
  ansible.builtin.shell: >-
    grep -qsxF {{ tiercast_stamp | quote }} {{ tiercast_stamp_file }} && {{ 'false' if tiercast_file.changed else 'true' }}
    || rm -fv {{ tiercast_stamp_file }}
  register: tiercast_outdated
  changed_when: tiercast_outdated.stdout | length > 0

- name: See whether the unit is running
  ansible.builtin.systemd:
    name: "{{ tiercast_unit }}"
    enabled: true
  register: tiercast_service

- name: Start it
  when: tiercast_service.status.ActiveState in ['inactive', 'failed'] and (tiercast_kind == 'controller' or tiercast_nodes.rc == 1)
  block:
    - name: Start the unit
      ansible.builtin.import_tasks: start.yml
    - name: Note what it runs
      ansible.builtin.import_tasks: stamp.yml

- name: Give a new cluster its network
  ansible.builtin.include_tasks: network.yml
  when:
    - tiercast_found | bool and tiercast_network | length > 0
    - tiercast_kind == 'controller' and inventory_hostname == ansible_play_batch[0]
