# A stop soon after a restart left the nodes running

**Found by** a model tester. `up` waited 4 s for a silent controller to take a new token, and a SIGTERM in that time ended only `up`.

**Cause.** Nodes outlive their supervisor by design, and it could stop them only once it had adopted them, which needs the controllers' addresses.

**Fix.** There are three spans without a supervisor, and each has its way.

| Span | Who stops the nodes |
|---|---|
| From the lock to the adoption | The `Supervisor`, which now finds them before it knows how they are started |
| While Java starts | The unit's `ExecStopPost`, if the main process ended by SIGTERM |
| After the unit has failed, as on a wrong file | `tiercast down`, which the package's removal runs too |

**What stays.** systemd runs nothing for the stop of a unit that has failed, or that waits its second between two starts. We weighed keeping `up` alive on a wrong file, but the unit would then look well while nothing restarted a node.

**Also mended.** The package did not install beside a group `tiercast` without its user, or a user without its group. Its removal disabled the units, so a machine whose package was put back started nothing at its next boot.

**A stop also returned too soon.** That test then failed once on a full machine, with a `java <defunct>` left. Linux calls a process a zombie as soon as its first thread has ended, and `down` took that for its end.
A JVM with a heap of 1 GB was in that state for 129 to 160 ms in ten trials, with its other threads still there. `down` now waits for the last thread. The test lists threads that still run, so it sees that state, but not one that only waits to be collected. `LinuxProcessesTest` has the states.

**Without the unit it still happened.** The tester's script failed twice on a loaded machine. It sends its SIGTERM after 3 s, and `up` heeded that only once it had read its file and, as root, had started a second JVM with fewer rights.
`StopSignal` now sets the hook on the first line of `main`, and it waits until the command knows its nodes. Only the start of each JVM is left to the unit. Blocking the signal across `exec` would close that too, but a JVM unblocks it unless it runs with `-Xrs`, and not every `env` can block one.
The test gives `up` a pipe for its file, so that the signal surely comes first.

**Tests.** `SupervisorTest.aStopBeforeTheNodesAreAdoptedStopsThemAllTheSame`, `SupervisedNodesIT`, and `stop_without_a_supervisor` in `tools/hosts/walkthrough.py`. The last runs on a stand-in for systemd.
