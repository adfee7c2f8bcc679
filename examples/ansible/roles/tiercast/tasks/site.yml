---
- name: Check the inventory
  ansible.builtin.assert:
    that:
      - tiercast_site is integer
      - ansible_play_batch | map('extract', hostvars, 'tiercast_site') | select('eq', tiercast_site) | list | length == 1
      - tiercast_settings | list | intersect(['folder', 'keys', 'token']) | length == 0
    fail_msg: Each machine of a group needs a tiercast_site number of its own, and settings without folder, keys or token.
    quiet: true

- name: Read which site it has enrolled for
  ansible.builtin.command:
    argv: [grep, -soPm1, '"site" *: *\K\d+', /var/lib/tiercast/keys/enrolment.json]
  register: tiercast_enrolment
  changed_when: false
  failed_when: false

# A file that is missing gives 2. One of site 0 may leave the number out.
- name: Require the inventory's site
  ansible.builtin.fail:
    msg: >-
      It has enrolled for site {{ tiercast_enrolment.stdout | int }}, not {{ tiercast_site }}. To move it, stop
      tiercast-site, and delete keys and forwarder in /var/lib/tiercast.
  when: tiercast_enrolment.rc != 2 and tiercast_enrolment.stdout | int != tiercast_site

- name: Copy the files that its settings name
  ansible.builtin.copy:
    src: "{{ item }}"
    dest: /etc/tiercast/
    group: tiercast
    mode: "0640"
  loop: "{{ tiercast_files }}"
  diff: false
  register: tiercast_copies

- name: Write the machine's file
  ansible.builtin.copy:
    content: "{{ {'address': inventory_hostname} | combine(tiercast_settings) | to_nice_yaml }}"
    dest: /etc/tiercast/site.yaml
    group: tiercast
    mode: "0640"
    validate: tiercast up --check %s
  register: tiercast_file

- name: Look for nodes, which outlive a failed unit
  ansible.builtin.command: pgrep --uid tiercast --full [-]Dtiercast.node=
  register: tiercast_nodes
  changed_when: false
  failed_when: tiercast_nodes.rc > 1

- name: Enrol it
  ansible.builtin.include_tasks: enrol.yml
  when: tiercast_enrolment.rc == 2
