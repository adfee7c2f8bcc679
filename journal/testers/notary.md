# Finds of "notary" (core; commit 29c47d5a)

Run a script as `iso CORES env TMPDIR=/dev/shm python3 SCRIPT LAUNCHER [--control]`. They use `wit.py` and `rig.py` in this folder.

## notary-1 A new agent forgets that relayed screens each have a copy of their own, and raises others past their rated port
- **Harm:** wrong answer. A port of 24 Mbit/s was given 36 Mbit/s until the relayed screens said Hello again. Three `basic` viewers were raised into the room of four `premium` ones.
- **Promise:** damping.md, "No request or move takes their groups past that rate ... each box or phone behind a relay has a copy of its own" (D6, D10, G1).
- **Takes:** a takeover or an agent's restart, relayed screens on one channel within one port, and their Hellos being late. The script loses their datagrams for 10 s. Its screens are protocol clients that set `Hello.relayed`; I did not run the real relay.
- **Cause (by reading):** `Session.relayed` is set only by a Hello (`ViewerUdpPort`, line 259). The ledger keeps the port, but neither it nor a `ViewerBrief` keeps this flag. So `PortLines` counts the four copies as one group.
- **Script:** `relayed-copies-forgotten-by-new-agent.py` (`--standby` for a takeover; control: the same loss with no agent's fault).

## notary-2 An opening takes web players that keep speaking for silent, and carries out an ended cut on them
- **Harm:** wrong answer. Players fall from 5000 to 400 kbit/s for a cut that was withdrawn before it was ever delivered. UDP viewers beside them are not moved.
- **Promise:** promises.md, "A cut that ends before the site hears of it moves nobody" (G7). The exception and the known issue are only for a viewer "that says nothing for 1.5 s". These players report twice a second, and long-poll with `after=N`.
- **Takes:** the forwarder and the agent die with a stored, undelivered cut, and restart on their own disks.
- **Cause (by reading):** only a held number counts as a word. (a) `StewardsWorld.onGranted` calls `HeldNumbers.listen`, which forgets the `after` of a poll that is already waiting, and nothing ends that poll so that the player would say it again. (b) An HTTP report or tune has no way to give a number (`HttpCalls`, line 111), so it counts as 0. The opening does not see it as speech.
- **It also loses a heard raise (`--raise`):** on a copy of the disk from just before it, the opening puts a speaking player back from 5000 to 1000. A UDP viewer keeps 5000. The player was measured and raised again so soon that it never heard of the 1000.
- **Script:** `web-player-is-not-heard-by-opening.py` (`--no-poll` for cause b, `--raise`; control: all are UDP viewers).

## How often each showed (`runs.log`, `rel1.txt`)
| Find | Showed | Control passed |
|---|---|---|
| 1, restart | 2 of 2 | 1 of 1 |
| 1 `--standby` | 1 of 1 | not run with the flag |
| 2, with the controller paused at the start | 2 of 2 (4 of 4 players) | 1 of 1 |
| 2, an earlier form without that pause | 1 of 2 | 1 of 1 |
| 2 `--no-poll` | 2 of 2, judged by deliveries; 1 of 2 when judged by what players heard. One more run had a harness fault. | 2 of 2 |
| 2 `--raise` | 2 of 2 | 2 of 2 |

## Covered without a find
- One random run (`r2`, with ordeal's driver and checker unchanged): 3,668 requests, 46,406 reports, 491 budget calls, 347 override calls and 22 faults. It had stepping wall clocks on four nodes, bursts, rated ports, empty forwarder disks, partitions and restarts of all controllers. No rule on admissions, budgets, retries, priority, handoffs or ports broke; its four complaints are under Leads. The harness was late 879 times. The history listed gaps over nearly the whole run, so its rule judged little (328 cases).
- I discarded `r1`, which my own parallel scripts starved.
- `port.py`: silent, unrelayed viewers keep their room on a rated port through a takeover and a restart (2 runs).
- `dark.py`: a cut-off site delivers its table again after its forwarder restarts, for four kinds of cut-off, with all agents restarted or the owner dead (8 cases).

## Leads
- At a cut-off site whose owner has died with its forwarder, a new request stays `PENDING` in place of `CUT_OFF`: 4 of 4 in `dark.py` (for at least 4 s), and 3 in `r2`. internals/site.md allows it, but promise 5 says refused. Ordeal saw it too. I ran no control.
- `r2`, site 12: a raise came 0.5 s after the checker's limit, following a restart of both agents. Not traced.
- Whether a join that waits at a takeover beats the relayed screens' Hellos with no loss at all (notary-1), and the same with the real relay.
- By reading: `Opening.knownDelivered` believes any one viewer's held number, so a wrong one may make all records in doubt count as delivered.
- Not covered: old disks under load (none was drawn in `r2`), expiry, hung disks, bridges, five controllers, large sites.
