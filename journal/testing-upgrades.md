# Testing upgrades

No test opened anything that an earlier release had written, and the changelog's steps had never been followed under load.

## Stored data

`tools/save-release-data.sh` has a release write keys, data folders, a backup and tickets, and records its API's answers. `ReleasedDataIT` starts today's
nodes on them, and requires every recorded field again. A backup holds no assignments, so restoring it beside the old forwarder's folder tests that folder too.
Both releases passed with no change to the product. The test takes 59 s on three busy cores.

- Building the old releases in the test would need their history and minutes, so the fixtures are committed: 279 and 228 kB.
- Certificates last a year. `keys renew` would have replaced the very files under test, so the test signs each again with new dates and nothing else changed.
- The folders name their controllers' ports. The test therefore uses fixed ones, and builds on one machine take turns.
- I expected a restore to keep the configuration's number and history. It adds 10,000 to the number, and a backup has no history.

## A rolling upgrade

A scenario's `kill` is a SIGKILL at a fixed time, whereas the manual asks `safe-to-restart` and then stops the node. So `tools/rolling-upgrade.sh` puts a small
supervisor between the lab and each node. The checker hears of no fault, and so makes no allowance for one.

Two runs had 3,225 viewers at 32 sites, a cut every 2 s, and three cores of a busy machine. Each went from 0.2.0 to 0.3.0 and back by a restore.

| | First | Second |
|---|---|---|
| Breaches of `priority` | 3 | 0 |
| Other breaches | 0 | 0 |
| The last old agent's successor starts, by the script's whole seconds | 89 s | 90 s |
| First fallback, by the lab's clock | 88.0 s | 92.0 s |
| Sites that fell back | 32 | 32 |
| Fallbacks once an agent was old again | 0 | 0 |
| Viewer-seconds with the forwarder down, in two restarts | 25,244 | 17,375 |
| Longest join or change | 24.7 s | 13.4 s |

The three breaches came after the roll-back, at sites within 1.3% of their budgets. They look like 0.2.0's habit of giving the last 1% to lower priorities, so the script
holds only the new controllers' plans to that promise. No viewer lost its place, but pictures do stop while a forwarder restarts, because one of 0.2.0 steers no bridge.
In the second run, five 3 s cuts during the restore were never fitted, since old agents do not fall back.

## From 0.5.0 to sites that plan

The shell script, changed for the new steps, dropped nobody, but the lab's checker reported 4,009 breaches of `durable` and 4 of `priority`. It describes only five of a kind. Those of `durable` were records of 0.5.0, which have no parent.
The four were raises that fell due while the controllers were being restored, of which the checker had not been told. Teaching it a release that is gone would have kept the old rules alive, so the script was deleted.

The independent check has the parts `upgrade` and `restarts` in its place. It starts its own nodes, so it knows of each stop. For the spans of 0.5.0 it forgets the log, and judges tables, counters and what viewers heard. From each site's first opening it judges everything.
With 2,080 viewers and nodes started as they ship, a run took 233 s on four cores and was starved. With 800, the first compiler alone and no rehearsals, it takes 108 s. CI builds 0.5.0 from the history, since its distribution is too large to commit.

- **A forwarder cannot go back on its own disk.** 0.5.0 reads a cut in rules for cohorts as a budget without moves, calls the log damaged and drops that site. Its agents refilled it, so the way back now starts it on an empty folder, while the new agents still run.
- **A forwarder of 0.5.0 ignores `chained`,** so an owner that woke could raise viewers from a standby's cut to its own. But it ends a fallback only for records that lead past the fallback's number, which one record never does. The owner now sends it the first record alone, in the same frame.
  That record may be the empty one for a voided version, and a crash can leave the table there. An opening then took the voided record for delivered, until it compared the two.
- The other way was a fence at the next epoch behind each fallback. It was not built, since it also shuts out that standby's second cut until there is a quorum.
- **The first opening delivered a cut that had ended,** as a model tester found. The design took each viewer's lower tier in the table and in the log of 0.5.0, which commits refits for a site that has no agent. The exception for that release was simply deleted:
  a forwarder that has run all along has all that anyone heard, under either release. After its restart the lower tier still counts, since nothing shows whether the cut was delivered.
- 10,000 fresh seeds of the chain's fuzzer, a quarter of them beside an old forwarder, had three findings of one kind, which needs no old forwarder. An agent told of an unsaved cut as soon as a restarted forwarder called its own, older table saved.
- With no backup at all, `init` on the old keys is enough for viewers and budgets. I had expected the sites to wait for a catalog as new as their tables'.

## A newcomer's traps

- Maven keeps the generated class of a message that a `.proto` has lost, and it no longer compiles. `./tiercast` now drops the generated code of a module whose `.proto` files have changed.
  Generating it anew in every build would recompile every module each time. `./mvnw` itself still needs `clean` then.
- The install guide waited for "No alarms". With two clusters starting on three cores, a standby took over, and `agent_takeover` stands for ten minutes. The guide now waits for its site.
