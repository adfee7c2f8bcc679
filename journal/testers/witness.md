# Finds of "witness" (core; commit 0056c255)

Run a script as `iso CORES env TMPDIR=/dev/shm python3 SCRIPT LAUNCHER [--control]`. They use `wit.py` and `rig.py` in this folder. Clocks are moved by libfaketime, with the monotonic clock left true.

## witness-1 An old forwarder's disk gives a viewer the priority of a ticket that it has given up, and a critical viewer is parked for a standard one
- **Harm:** wrong answer; a committed priority is overwritten in the controllers' log.
- **Promise:** promise 4; rules.md, "A node that comes back with an old or empty disk catches up before it votes or answers"; security.md, the newest ticket governs.
- **Takes:** the site's forwarder and its agents restart, the forwarder on an old disk (one machine restored from a snapshot). When the disk was copied, the viewer had an override. It has since got a ticket of another priority, and the override was cleared (`in_force`). The viewer is silent at the restart. One that reports under a valid ticket is put right in time (`--talking`), but not one that watches on under an expired ticket (`--talking --expired`).
- **Seen:** the opening has V as `critical`. 0.1 s later the agent itself commits it as `basic`. The next cut parks V, and a `standard` viewer watches on. The other direction would promote a viewer.
- **Cause:** `AgentSite.onNote` takes any note while the keyring is empty, and nothing drops its facts when the opening then comes from the log. `PriorityKeeper.mayOverruleLedger` and `Entitlement.of` let `MemberFacts.ticketPriorityOf` overrule the ledger, though the note does not say which ticket it is about.
- **Script:** `old-disk-revives-old-ticket-priority.py` (control: the disk is kept).

## witness-2 An old forwarder's disk shuts out a viewer under a retired key, which then misses its move; an empty disk does not
- **Harm:** wrong answer (the viewer is left on a group that is no longer sent, is never told, and is told that its ticket is bad).
- **Promise:** `durable`, "An assignment changes only by a later, numbered one that the viewer is told of"; security.md, its holder "may watch on, report and leave", and rotation drops no viewer; the rule on old disks.
- **Takes:** forwarder and agents restart, on a disk from before the viewer's key was added, and from the same owner's epoch. That key has been retired since.
- **Seen:** every Hello gets Identify cause 3. 10 s after a cut that is `in_force`, V is sent 400 and was last told 5000.
- **Cause:** `KeyHandover.onInherited` and `onForwardersNote` use the controllers' `KeyNote` only if its epoch is above that of the forwarder's table. An old disk of the same epoch wins over the newer note.
- **Script:** `old-disk-forgets-retired-key.py` (control: an empty disk).

## witness-3 One fast clock makes tickets, cuts, raised budgets and disabled tiers outlast their expiry by its error
- **Harm:** wrong answer, and a hole (an expired ticket joins).
- **Promise:** api.md and api.proto, `expires_in_s` (H8); security.md, "A ticket is valid until it expires"; G1 (wrong clocks); S1.
- **Takes:** one controller's clock is fast, and any controller is down, paused for 5 s, or has just come back from a pause or partition (a rolling restart is enough). The call may go to a controller whose clock is right. Setting the clock right does not mend it.
- **Seen:** with a day's error, four calls for 5 s all still stood after 27 s, with all three controllers up and right. The ticket joined, a cut to 0 kept its viewer parked, a budget stayed above TV's share, and a tier stayed disabled. The same ticket's issue time is right, so the controller knew the time. `clocks.py` shows the pause and the partition.
- **Cause:** `ClusterOperator.expiryAfter` and `HeldDeclarations.timed` use `ClusterClock.latestMs`, which is the fastest clock unless three readings are settled. `commonMs` has the kept time, and is right. The end is stored as an absolute time.
- **Script:** `fast-clock-prolongs-expiries.py` (control: no wrong clock).

## witness-4 One controller's wrong clock misdates and reorders the audit trail
- **Harm:** wrong answer (minor). The trail's last word on a viewer is "revoked", though it was made `critical` afterwards.
- **Promise:** security.md, the audit trail (X6); S1.
- **Takes:** one wrong clock of three, and nothing else.
- **Cause:** `AuditEntries.of` (and `MembershipCalls`) date by `System.currentTimeMillis()`, not `backend.wallMs()`, and `merged` sorts by that. By reading only: in a full trail, a slow controller's entry is then the first to be pushed out.
- **Script:** `wrong-clock-reorders-audit.py`.

## witness-5 A revoked or stopped viewer is admitted after the operator has been told `not_watching` or `in_force`
- **Harm:** wrong answer, and a hole (the revoked viewer watches on for as long as it likes).
- **Promise:** security.md, "A revoked viewer ... can neither join nor change channel"; api.proto, IN_FORCE: "the site judges the viewer's requests by it", NOT_WATCHING: "it holds for the viewer's next join"; promise 4.
- **Takes:** one ordinary fault that makes a request wait in the agent: here the link to the forwarder is reset, and is down for under a second. The override comes in that time.
- **Seen:** all four calls are confirmed. 0.3 s *after* that, the revoked viewer's join and another's channel change are ADMITTED and stay; the stopped viewer is ADMITTED and gets video for 0.3 s; a viewer that was made `basic` is planned as `critical`, and a `premium` one falls from 5000 to 400 for it, for 5 s. No order of the calls explains this: if the joins came first, `not_watching` is false.
- **Cause:** `RequestDesk.onNew` alone looks at `keyring.lapsed` and the override, and fixes `PendingRequest.priority`. `AgentRequestQueue.dispose`, and `onOpened`, which plans requests anew, do not look again. The summary reports the keys' version at once, and `PriorityCalls.stateOf` ignores `misranked` for a viewer without a place, or one that already has the wanted priority. (A join that is already stored is rightly answered `pending`.)
- **Script:** `revoked-viewer-joins-after-not-watching.py` (control: same fault, with the requests made after the overrides).

## witness-6 Clearing an override is answered `in_force`, but a basic viewer stays critical
- **Harm:** wrong answer. A `premium` viewer is parked for it.
- **Promise:** security.md, an override counts until cleared (X7); api.proto, IN_FORCE "has applied any priority that it gives"; promise 4.
- **Takes:** the forwarder and the agents restart, on an empty disk, while an override stands. The viewer watches on under an expired ticket, and reports all along. A silent viewer shows it too (`--silent`).
- **Cause:** as witness-1. What an overridden viewer's ticket gives it is kept only in the forwarder's note. Without that, `Entitlement.of` takes the ledger's rank, which is the override's. Keeping it in the ledger's `TicketTerm` should end both.
- **Script:** `cleared-override-stays-after-empty-disk.py` (control: the disk is kept).

## witness-7 A viewer loses its session 45 s after the agent heard it
- **Harm:** lost data (an admitted viewer is left in no group).
- **Promise:** promise 3; `never_dropped`, "A session ends only by a leave, a stop or 260 s of silence".
- **Takes:** a site with one agent. A viewer that has long been silent speaks while the forwarder is down. The agent then dies too, and both return on the kept disk within 30 s. The viewer stays quiet, as it may for 260 s.
- **Cause:** the note's count of its silence (`MemberFacts.silentMs`) could not be corrected, and `SilenceWatch.resume` goes on from it, though the forwarder has restarted since it was written. A reloaded note's counts should not count.
- **Script:** `heard-viewer-expires-after-restart.py` (5 minutes; control: the agent lives).

## witness-8 When the owner and the forwarder restart together, all hold-downs are lost, though the standby never stopped
- **Harm:** other (minor): viewers are raised into a tier that has just failed.
- **Promise:** standby.md, "The new owner inherits the table, hold-downs and viewers' addresses", lost only "if all of a site's agents are down at once"; damping.md, 200 s after loss.
- **Takes:** one machine's two processes are killed, and are back within about 3 s.
- **Seen:** 12 of 12 viewers were raised 9 s into a hold-down of 200 s.
- **Cause (by reading):** with the forwarder down, the standby needs 3 to 5 s. The restarted agent claims as soon as the forwarder is back, and can win (`OwnershipClaimer.everyMs`). Only owners brief (`Briefings.advance`), so the standby's copy is never handed on.
- **Script:** `restarted-owner-drops-hold-downs.py` (control: the owner starts after the takeover).

## witness-9 An agent that hears only one controller takes its wrong clock: valid tickets are refused, and a disabled tier is used
- **Harm:** wrong answer.
- **Promise:** S1, G1; tiers.md, `--disable-tier --for`; security.md, "A ticket is valid until it expires".
- **Takes:** three faults. One controller's clock is fast, a second is down, and the agent's link to the third fails. The site still has a quorum. (A plain partition of the site with the fast controller did not show it: `--partition`.)
- **Seen:** a ticket with an hour left is refused as TICKET_EXPIRED, and its viewer is raised to a tier that is disabled for an hour.
- **Cause:** `LinkLane` announces `ClusterClock.likeliestMs`, which is the own clock unless two others are heard, though `commonMs` is right. `ToldTime.heard` then follows that single reading, against the agent's own clock and the time that it had.
- **Script:** `fast-controller-expires-a-sites-tickets.py` (control: no wrong clock).

## witness-10 (the worst) A standby's outdated link reading replaces the one that the controllers have stored: a cut is lost, and a withdrawn reading returns
- **Harm:** lost data, and a site far above its link.
- **Promise:** promise 2, with "A link's last reading is a declared budget ... until it is replaced or withdrawn"; S2, S3, L8. It is not the known overspending of an old disk: it lasts after the new owner has opened the site under a quorum, and the API shows the wrong figure.
- **Takes:** the standby has lost its link to the forwarder. Meanwhile a monitor reads a cut and stops, or a reading is withdrawn. The owner and the forwarder then fail together, and the forwarder returns on an empty or old disk.
- **Seen,** with the real `tiercast monitor`: the API's budgets were [5000, 100000], and 16 s after the recovery are [18000, 5000]. Site 0 carries 15,000 on a link last read at 5,000. It shows with an empty disk and with `--old`. It does not with `--control`, `--kept` or `--owner-lives`, nor with `--no-standby`, where every copy at the site is lost and the log mends it. `readings.py LAUNCHER 2 10 clock` had 14 wrong sites in its 3 rounds of this kind.
- **Cause (by reading):** `KnownReading` stays "measured" after the agent loses its link, and `take` ignores the restarted forwarder's assumed reading. `SiteLink.follow` consults the log's readings only if `restsOnDisk`, which is false for a standby's own copy, however far the log is ahead. The opening so writes the old reading over the log's, and `SiteReadings.onHandedBack` has given it to the forwarder.
- **Script:** `stale-standby-loses-link-reading.py` (needs `iso`, for a veth; control: the standby keeps its link).

## How often each showed
| Find | Showed | Control passed |
|---|---|---|
| 1 | 2 of 2 (silent; expired) | 1 of 1 |
| 2 | 2 of 2 | 1 of 1 |
| 3 | 2 of 2, and in `clocks.py` | 1 of 1 |
| 4 | 1 of 1, and in `clocks.py` | 1 of 1 |
| 5 | 2 of 2 (not with a killed or paused forwarder, once each) | 1 of 1 |
| 6 | 2 of 2 (expired; silent) | 1 of 1 |
| 7 | **1 of 1 only**; the repeat was stopped for the deadline | 1 of 1 |
| 8 | 1 of 1, and in 1 of 2 such restarts in `holds.py` | **Stopped unfinished.** In `holds.py`, they held when the standby won. |
| 9 | 2 of 2 | 1 of 1 |
| 10 | 2 of 2 (empty; old), and in `readings.py` | 1 of 1 |

## Covered without a find
- Three random runs (`check/`, the earlier tester's driver and 36 rules, to which I added stepping clocks; records in `out1` to `out3`): 13,780 requests, 185,752 reports, 1,539 budget calls, 1,056 override calls and 107 faults. Two let agents die with the forwarder's disk. No rule on durability, budgets, retries or handoffs broke. The other complaints are under the leads. My harness was short of CPU in runs 1 and 3.
- `readings.py` (my own model of two monitors at each of 40 sites): 20 rounds of kept, old and empty disks, with deaths of agents and cut-offs. Only rounds with an outdated standby went wrong.
- `steady.py`: 64 shared lines and rated ports through 11 faults (takeovers, pauses, clock steps, a cut-off, a lost disk). Nobody fell below the tier that it had held.
- `clocks.py`: about 110 planned cuts and expiries under wrong clocks. None started or ended early.

## Leads
- `read2.log`, site 17: a stopped monitor's higher reading was lost on a **kept** disk, with an outdated standby and the forwarder's clock set back. Once; look at `SiteReadings.onRestored`.
- `out2`, 54.6 s: two controllers gave a viewer's old place, unmarked, 0.7 s after it had heard that it was parked.
- `out3`, 90.4 and 123.0 s: requests that reported 900 kbit/s got 5,500 and 6,000, the first just after two steps of the forwarder's clock. At 137.4 s, a request took a line to 9,450 of 9,000, just after an agent's step. Its 79 untold moves begin while my harness was starved, and are not traced. Its one late raise fits a hold of 30 s.
- An outdated standby also refills the *note*, so witness-1 and witness-2 may not need all agents to restart.
- History and holds go by `likeliestMs` too (witness-9).
- By the code, a new figure for planned work that has begun is answered `due`, even where it is only pending.
- Not tried: bridges, web players, five controllers, and steps of the monotonic clock.
