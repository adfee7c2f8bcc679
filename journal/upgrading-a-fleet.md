# Upgrading a fleet

## The problem

The manual said to restart one node at a time, after asking `safe-to-restart`. Nobody can do that for 6,000 machines. At that size some site is always cut off, and some run is always interrupted, so those two cases shaped the Ansible role in `examples/ansible`.

## Decisions

None of the losing options was built. They were judged from how Ansible and the cluster behave.

| Question | Lost | Chosen |
|---|---|---|
| How is a due restart remembered? | Handlers, the usual way. A run that stops between the package and the restart forgets it, and the next run sees nothing changed. Comparing versions in `status` misses changed settings. | A file on the machine says what its unit runs. It is deleted when that differs, and written only once the machine is well. |
| Who asks? | Each machine for itself. That is a JVM and up to 6 s for each question, a controller takes 24 at once, and Ansible restarts nobody until the slowest has its answer, by when the first is old. | One question for a batch. The answer had the sites only in its sentences, so it gained `unsafe_sites`. The rest are asked about again, since only a yes waits for fresh news. |
| What does an unsafe site do to the run? | Stop it. No run over 3,000 sites would end. | It is passed over, and named at the end. Only a machine that is unwell after its restart stops the run, since that speaks against the release. |
| When is a machine well? | When its unit is active. A supervisor is active while its forwarder fails at every start. | When its nodes are ready and `safe-to-restart` says yes again. That costs at least 15 s a batch, for the standby. |
| When is `init` run? | Wherever the data folder is missing, as `creates:` invites. A controller that had lost its disk would become a founder again. | Only when asked, on all controllers, if none has ever been enabled and no cluster answers. |
| Where does a token go? | In `site.yaml`, as by hand. The role would have to keep it, or change the file and restart at the next run. | On standard input, to `keys join`. |

A broken machine is its own obstacle, so its mend would be refused for ever. Skipping the question for a machine that is not ready was considered, but a failing relay would then let a healthy agent be restarted unasked. The operator must say `tiercast_unsafe`.

`status` already named the releases of controllers, agents, standbys and forwarders. Relays and monitors now tell theirs to the forwarder. A site that is cut off is not listed.

## What went wrong

An independent trial of the first version, d3af5307, found three faults.

- A bad release broke the first batch and stopped the run. But a repeat found that machine unsafe, passed it over, and broke the next batch. The stamp now has another name from the restart until the machine is well, and an unsafe machine with that name stops the run.
- A corrected site number changed nothing, and later runs asked about the wrong site. The role now compares it with the enrolment, and refuses. Enrolling it again would take a site's machine away unasked.
- The files that settings name were not in the stamp.

## The test

`tools/hosts/fleet.py` runs the manual's commands with Debian's ansible-core 2.14, on three controllers and three site machines that begin without the package. The next release is the same code under another version, so it shows nothing about two releases working together. A viewer's video ran through the upgrade and a broken forwarder with a longest gap of 0.06 s. On three cores, installing took 91 s, and upgrading two controllers and a site took 160 s.

The hosts are namespaces. `nsenter` stands in for ssh and a script for systemd, so `become`, a real unit's `RestartKillSignal`, a reboot and the fetching of the package's dependencies were not run. No batch had more than three machines.
