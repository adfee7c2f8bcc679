---
- name: Read the package's version # noqa: run-once[task]
  ansible.builtin.command:
    argv: [dpkg-deb, --field, "{{ tiercast_package }}", Version]
  delegate_to: localhost
  become: false
  run_once: true
  register: tiercast_version
  changed_when: false

- name: Read the installed version
  ansible.builtin.command:
    argv: [dpkg-query, --show, "--showformat=${db:Status-Status} ${Version}", tiercast]
  register: tiercast_installed
  changed_when: false
  failed_when: tiercast_installed.rc > 1

- name: Replace it
  when: tiercast_installed.stdout != 'installed ' + tiercast_version.stdout
  block:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ tiercast_package }}"
        dest: /var/cache/tiercast.deb
        mode: "0644"
    - name: Install the package
      ansible.builtin.apt:
        deb: /var/cache/tiercast.deb
        allow_downgrade: true
    - name: Delete the copy
      ansible.builtin.file:
        path: /var/cache/tiercast.deb
        state: absent
