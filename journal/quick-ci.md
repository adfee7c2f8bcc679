# Making CI quick

CI took 38 to 48 minutes on 32 cores. It ran the modules one after another, then the integration tests one after another, and then the scripts of open bugs.
Most of those keep two or three cores busy. All jobs together add up to about 8,200 s of CPU, which is 4.3 minutes of that machine, so that is the floor.

## Options

| Option | Why it lost or won |
|---|---|
| `-T`, with Surefire's forks started through a wrapper that takes cores and a namespace | Not built. Maven tests a module only after it has tested those below it, so the slowest class of each layer adds up: replication, the controller, the agent, the lab and then `cli`. Nothing could start the longest test first, and the scripts and models would need a second scheduler. |
| JUnit's own parallel mode | Not built. Threads share ports and cores, and `ReleasedDataIT` has fixed ports. |
| Maven builds, and its last step starts one runner for everything | Chosen. `tools/lanes` starts a JVM for each class through JUnit's console launcher. Plain `./mvnw verify` is unchanged, so it still needs neither root nor Python. |

The price is that Surefire's few settings and its file names are said again in `jobs.py`, and that CI no longer runs Surefire itself.
Each class also starts a cold JVM. That costs about 2 s of CPU for a small class, and more for a simulation: `SimulationTest` took 121 s on two busy cores, against 56 s in Surefire's warm fork.
Running a module's quick classes in one JVM would save perhaps a minute of the whole run. We have not tried it.

## Measurements

We had five cores, so up to three sets of jobs shared them, with the unit tests at the lowest priority. Wall times are therefore too long, above all for unit tests. Each job ran once.

| Jobs | Cores each | Wall time, summed | CPU |
|---|---|---|---|
| 299 classes of unit tests | 2 | 3,677 s, or about 1,800 s if not starved, judging by their CPU | 2,982 s |
| 7 jobs of the guides, the lab and the outside check | 8, measured on 5 | 519 s | 1,660 s |
| 23 other jobs of integration tests | 4 in `cli`, else 2 | 1,249 s | 2,694 s |
| 11 scripts of open bugs | 4 | 534 s | 709 s |
| The Spin models | 4 | 69 s | 154 s |

Replaying those times through the runner's order gives 500 s on 32 cores, or 620 s with the starved times, and 17 to 21 minutes on 16. These are computed.
The first whole run, in a fresh clone on 28 idle cores with the programs installed, took 538 s: 368 jobs took 422 s of that. A second, on 30 cores, took 544 s.
The build with its linters took 105 to 127 s on five cores, and runs beside the installation.

**Longest first gains little by itself**: 499 s against 519 s in the order of the files, which happens to put `cli` early. It guards against a long class that starts last.
The cores that jobs hold, 15,000 core-seconds, set the time. Two classes are split by method, `ReleasedDataIT` (200 s) and `RunIT` (184 s), since they would set it on a larger machine.

**The models** search the same numbers of states as before, and all 16 planted bugs are found. Their largest search takes 69 s, so more than three cores gain nothing.

## How many cores a test needs

On four cores or fewer, the tests' rig and the lab start nodes without the optimising compiler and the rehearsals. Our first plan was five cores for every cluster, so that all nodes would start as they ship, as they did in the old CI.
That is the worst width, since six nodes then rehearse at once on five cores. `ReleasedDataIT` had not ended after four minutes, though one case that was waiting to fail may explain that. Eight cores for all would add about 4,500 core-seconds, or 2.3 minutes.

So the guides, the lab and the outside check get eight cores and nodes as they ship, and the other tests of `cli` get four, with the flags of a small machine. No assertion changed, but those tests no longer cross the rehearsals.
All the wide ones passed on five cores, and the outside check was not spoiled there. Unit tests get two, which is the least that the README promises.

## Traps

- Each job has its own process ids, and a JVM names its file in `/tmp/hsperfdata_root` after its id. That folder is therefore private too. We did not mount over `/tmp`, since the checkout may be there.
- Failsafe 3.6 ignores `-DskipTests`, so the profile also sets `skipITs`.
- JUnit's launcher exits with 0 when tests were skipped or aborted. The runner reads its counts, and fails unless every test that was found passed.
- Temporary folders are in memory, so a sync costs nothing. No test cuts a real disk's power, but CI no longer meets a slow disk by accident.

## A flaky test

`MulticastGuideIT` failed once, on busy cores: the bridge still listed the old group after the budget was in force. The guide was wrong, not the forwarder.
After a cut, the new group is joined only once the old one has fallen silent, which may take 3 s, and the guide looked at once. The guide now waits those 3 s.
No other test failed for its timing in that one pass, starved as it was.

## Two failures after the history moved to its own process

- **`EarlierGuideIT` could not delete its folder.** Its script signalled the nodes and ended without waiting, so a controller was still writing its last minute of history. The race is old, and a stop now takes longer. Both guides' scripts now wait for their nodes.
- **`EnrolmentIT` had seven requests refused as cut off,** within 0.6 s. Its controllers lost touch with each other four times in the next 25 s, and later in that run the host took up to 18% of the machine. We did not measure that at the moment itself, so the cause is not proved. Eight copies then passed side by side, with nothing stolen. The test keeps its four cores about 95% busy for most of its run, and its three history processes are new. It is unchanged.
