---
# A token is in no file, command line or log. That hides errors too, so each step's are shown after it.
- name: Get the batch's tokens # noqa: run-once[task]
  ansible.builtin.command:
    argv: [tiercast, enrolment, tokens, "{{ tiercast_new | join(',') }}", --machine, "{{ tiercast_machine }}",
           --for, 1h, --json, --cluster, "{{ tiercast_cluster }}"]
  vars:
    tiercast_new: >-
      {{ ansible_play_batch | map('extract', hostvars) | selectattr('tiercast_enrolment.rc', 'eq', 2) | map(attribute='tiercast_site') }}
  delegate_to: localhost
  become: false
  run_once: true
  register: tiercast_tokens
  no_log: true
  changed_when: true
  failed_when: false

- name: Require the tokens
  ansible.builtin.fail:
    msg: "{{ tiercast_tokens.stderr or tiercast_tokens.msg }}"
  when: tiercast_tokens.rc != 0

- name: Join with the token
  ansible.builtin.shell:
    cmd: TIERCAST_ENROL_TOKEN=$(cat) runuser -u tiercast -- tiercast keys join /var/lib/tiercast/keys
    stdin: "{{ ((tiercast_tokens.stdout | from_json).tokens | selectattr('site', 'eq', tiercast_site) | first).token }}"
    chdir: /
  register: tiercast_joined
  no_log: true
  changed_when: true
  failed_when: false

- name: Require the certificates
  ansible.builtin.fail:
    msg: "{{ tiercast_joined.stderr }}"
  when: tiercast_joined.rc != 0
