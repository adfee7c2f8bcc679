---
# Sets tiercast_obstacles for each machine of the batch that is due a restart, and is not safe to restart.
# A site to which the inventory gives no standby can never spare its agent, so only its forwarder is asked about.
- name: Ask safe-to-restart # noqa: run-once[task]
  ansible.builtin.command:
    argv: [tiercast, cluster, safe-to-restart, "{{ item }}", "{{ tiercast_asked[item] | join(',') }}",
           --wait, "{{ tiercast_waits_s[item] }}s", --json, --cluster, "{{ tiercast_cluster }}"]
  loop: [agent, forwarder]
  vars:
    tiercast_due: >-
      {{ ansible_play_batch | map('extract', hostvars) | rejectattr('tiercast_current.stat.exists')
      | rejectattr('tiercast_obstacles', 'defined') | map(attribute='tiercast_site') }}
    tiercast_asked:
      agent: "{{ tiercast_due | intersect(groups.tiercast_standbys | default([]) | map('extract', hostvars, 'tiercast_site')) }}"
      forwarder: "{{ tiercast_due if tiercast_machine == 'main' else [] }}"
  when: tiercast_asked[item] | length > 0 and not tiercast_unsafe | bool
  delegate_to: localhost
  become: false
  run_once: true
  register: tiercast_answers
  changed_when: false
  failed_when: tiercast_answers.stdout | length == 0

- name: Note what stands in the way
  ansible.builtin.set_fact:
    tiercast_obstacles: "{{ tiercast_against | map(attribute='obstacles') | flatten | unique }}"
  vars:
    tiercast_against: >-
      {{ tiercast_answers.results | reject('skipped') | map(attribute='stdout') | map('from_json')
      | selectattr('unsafe_sites', 'contains', tiercast_site) }}
  when: tiercast_against | length > 0
