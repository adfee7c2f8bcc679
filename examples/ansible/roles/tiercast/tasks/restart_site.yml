---
- name: Ask whether the batch can be spared
  ansible.builtin.import_tasks: ask_sites.yml
  vars:
    # Only the first question waits, so that neither answer is old.
    tiercast_waits_s: {agent: "{{ tiercast_safe_wait_s }}", forwarder: 1}

- name: Ask again about the rest, since only a yes rests on fresh news
  ansible.builtin.include_tasks: ask_sites.yml
  vars:
    tiercast_waits_s: {agent: 1, forwarder: 1}
  when: ansible_play_batch | map('extract', hostvars) | selectattr('tiercast_obstacles', 'defined') | list | length > 0

# Passing it over would take a bad release on to the next batch.
- name: Stop at a machine that an earlier run has broken
  when: tiercast_obstacles is defined
  block:
    - name: Look for an unfinished restart
      ansible.builtin.stat:
        path: "{{ tiercast_trial_file }}"
      register: tiercast_trial
    - name: Stop the run
      ansible.builtin.fail:
        msg: >-
          It has not been well since its last restart: {{ tiercast_obstacles | join('; ') }}. Mend it with --limit
          {{ inventory_hostname }} -e tiercast_unsafe=true, or leave it out.
      when: tiercast_trial.stat.exists

- name: Restart the machines that can
  ansible.builtin.include_tasks: restart_spared.yml
  when: tiercast_obstacles is not defined
