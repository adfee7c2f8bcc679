# Stricter checks that were not in use

A second reader, a model, went through every check that the fixes of 0.5.0 had changed, and found six loosenings. All are now taken back.

| Loosening | Now |
|---|---|
| A crowd in `ClocksTest`, and a promise in the planner's page | Taken back at once. |
| The fuzzer's excuse for a viewer above its link | The stricter form is in use. Its five findings were [a fault of the planner](bugs/left-above-its-link.md). |
| `SlowSyncTest` bounded each wait only on a lossless run | It does so on the lossy run too, with 1 s added for the retry of a lost refusal. |
| The outside check played no pause of an owner of 0.1 to 0.2 s | It plays that, and the one of 0.5 to 0.6 s. |
| The outside check excused all of a handoff under a paused forwarder | Nothing that the forwarder says afterwards may show it past its deadline. |

`SimulationTest` also runs the `restore` and `slow` mixes. [Another entry](checker-allowances.md) has the checker's own allowances.
