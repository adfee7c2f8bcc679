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

**Tests.** `SupervisorTest.aStopBeforeTheNodesAreAdoptedStopsThemAllTheSame`, `SupervisedNodesIT`, and `stop_without_a_supervisor` in `tools/hosts/walkthrough.py`. The last runs on a stand-in for systemd.
