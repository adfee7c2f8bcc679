---
tiercast_kind: "{{ 'controller' if tiercast_machine == 'controller' else 'site' }}"
tiercast_unit: tiercast-{{ tiercast_kind }}
tiercast_ready_file: "{{ '/run/tiercast-controller/ready' if tiercast_kind == 'controller' else '/var/lib/tiercast/run/site' }}"

# It says what the unit is known to run. While it is missing a restart is due, so an interrupted run loses none.
tiercast_stamp_file: /etc/tiercast/{{ tiercast_kind }}.running
tiercast_stamp: >-
  {{ tiercast_version.stdout }}
  {{ ([tiercast_file] + tiercast_copies.results | default([])) | map(attribute='checksum') | join(' ') }}

# The stamp has this name from a restart until the machine is well.
tiercast_trial_file: /etc/tiercast/{{ tiercast_kind }}.trying

tiercast_controller_env: |
  OPTIONS=--peer {{ ([tiercast_peers | join(',')] + tiercast_controller_flags) | join(' ') }}
  TIERCAST_JAVA_OPTS={{ tiercast_controller_java_options }}
