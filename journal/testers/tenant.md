# Finds of the tester "tenant"

Run a script from this folder as `iso CORES python3 -B SCRIPT LAUNCHER [--control]`. `blib.py` and `clib.py` use `tools/rig` of /srv/team/w/tenant. Logs are in `logs/`, and each run is a line of `results.txt`. All are judged by packets on `up0` and the lines.

## tenant-1: `--rejoin` brings back the group that a cut has closed, and holds the uplink above a budget in force
- **Harm:** wrong delivery. The uplink carries 1,040 kbit/s under an `in_force` budget of 600, renewed by the timer every minute for as long as the forwarder is down. The viewer was told 500, and never gets that group.
- **Promise:** B2a, G5, M1; `LinuxBridge.leave` ("so that no crash can leave a cut group to be rejoined").
- **Takes:** one fault, default settings. The forwarder dies while a cut waits for the left group to drain: 3 s after any start (even behind fast leave), and 2 s at every cut behind a standard switch. Then `tiercast-rejoin.timer`'s command runs.
- **Cause:** in `Stage.OPENING` the site has left the old group, but the port keeps its entry. `BridgeKeeper.drawn` is the union of *all entries* and the noted joins, so the entry overrules `noteLeft`. Entries should count only if they are in `joined` (or if that set is empty, as an older forwarder leaves it).
- **Script:** `rejoin-brings-back-a-cut-group.py` (the control kills it after the drain).

## tenant-2: a restarted forwarder joins a cut's tiers while its boxes' old groups still arrive
- **Harm:** wrong delivery. After the cut is answered `in_force`, the uplink carries old and new together (1,600 under a budget of 600, *more* than before the cut): 1 s behind fast leave, 3 s behind a standard switch (`--slow`). It hits every relayed group of the site at once.
- **Promise:** B2a, G5, M8 ("a left group counts against the link while sent; joins wait").
- **Takes:** forwarder and agent restart together (an upgrade, or `systemctl restart` of both), and a cut comes meanwhile. Only boxes and phones: with `--native` the new group waits, as it should. With the agent alive, the old table is delivered first, and a cut is safe. **`--swap` takes one fault and no cut:** the forwarder alone is killed while a box's move at a full site waits for its key frame (1,600 under a budget of 1,100). By reading, probes and unwatched reserved groups have no entry either.
- **Cause:** `MulticastPlane.start` inherits only the flows of `device.entries()`, and a relayed group has none. So it is neither left nor counted as draining, until `UpstreamAudit` finds it unasked a second later. `device.notedJoins()` has these flows, but only `SurvivingGroups` reads it.
- **Script:** `restart-forgets-relayed-groups.py` (also `--slow`, `--swap`)

## tenant-3: two flaps of the uplink make a slow switch pass for fast leave (minor)
- **Harm:** wrong delivery. The next channel change at a full site puts both channels on the uplink, at any ordinary gap between two packets. No stream stalls, so it is not the known issue.
- **Promise:** M8, B2a.
- **Takes:** default settings, a switch without fast leave, and an uplink that loses its carrier twice for over 3 s, with no ordinary leave between. The forwarder's own reading parks everyone, which leaves the groups.
- **Cause:** `LeaveTime.judge`: the first flap sets `lookedFastUs`, and the second "bears it out" (`trial.leftUs > lookedFastUs`) though the uplink was dead both times. It then learns 0 once for each group, which also beats the median. A leave made without carrier (or under a reading of 0) should be no trial.
- **Script:** `flaps-pass-for-fast-leave.py`

## tenant-4: a full site never finds that a lowest tier is dead, so even `critical` viewers stay dark while `basic` ones keep upper tiers
- **Harm:** wrong answer, and no picture without limit (70 s watched). The alarm is wrong too: `channel_dead` says "nor of any other tier", though the channel's other tier is on air.
- **Promise:** T1, T2, T7, B4a, O5; tiers.md ("If that dies, its viewers go to the next one, whatever they report"; "A full site may have to park its lowest priorities to leave a dead tier").
- **Takes:** one encoder dies, at a site whose spare room is less than the step to the next tier. That is the usual state in a shortage (G18), when most viewers are on lowest tiers. Here: `critical` on 500 of channel 1, `basic` on 1,100 of channel 2, budget 1,700. 1,100 + 500 would fit.
- **Cause:** `TierProbes.takeRoom` lends only spare room plus the silent group's own. Every sibling of a lowest tier is dearer, so each `doesNotFit`, nothing is ever heard, and `isOutlived` never holds. The planner is never told, so it frees no room. (`TierWatch.concerns` then words "could not listen" as "nothing comes".)
- **Script:** `full-site-keeps-viewers-on-dead-lowest-tier.py` (the control has a budget of 2,300).

## tenant-5: a forwarder that waits for its agent joins every tier that the upstream switch floods, and keeps them (new with 884f5d9b)
- **Harm:** wrong delivery. A flood of 8 s becomes permanent: 4,530 kbit/s (the whole catalog) under a budget of 600, until an agent returns. With 400 channels that chokes the uplink, and so the pictures that the wait is meant to keep.
- **Promise:** B2a, M1, M10; internals/site.md ("A bridge stays as it was meanwhile").
- **Takes:** the agent is down, the forwarder restarts, and the upstream switch floods for a moment (as after its restart or a change of topology; the script sets `mcast_router 2` for 8 s).
- **Cause:** `SurvivingGroups.keepJoined` joins any flow of `allTiers` that has arrived in the last 5 s, whether or not the site ever joined it, and notes it in `joined`. It then arrives for ever. `notedJoins()` alone would be safe, and is what `--rejoin` uses (`--down`).
- **Script:** `waiting-forwarder-joins-a-flood.py`

## tenant-6: a cut-off site whose forwarder restarted in mid-swap takes its good disk for an old one, and stays dark until the controllers return
- **Harm:** an admitted viewer has no group for the whole cut-off. It was told 1,100; its line carried nothing for 46 s, until the link was healed. The rest of the site is left unsteered meanwhile.
- **Promise:** G21, B5b, B3a, B1a. The disk is intact and holds the newest table.
- **Takes:** a cut-off, and a restart of forwarder and agent, while a move up waits to be swapped (about 3 s for each at a full site, with default settings). With the agent alive (`--alone`) the table is delivered.
- **Cause:** `SurvivingGroups.areLessThan`. In `OPENING` the port still has the entry of the lower tier, which the table lacks, and the bridge carries less in all. That passes for "a later cut", so `releaseIfDue` never releases; and that group has already been left upstream. The entry is not in `notedJoins()`, which tells the two apart (as in tenant-1). By reading, boxes' groups count in `wanted` but never in `found`, so at a site with boxes *any* move in flight, even a handoff, will do.
- **Script:** `cut-off-site-never-finishes-a-swap.py` (the control waits until the swap is over).

## tenant-7: a forwarder that waits for its agent never repeats a join that the upstream switch has forgotten (the other side of tenant-5)
- **Harm:** other. The whole site stays dark after its uplink is back, until an agent returns. A forwarder that had not restarted restores the picture (the control), and so does one that stays *down*, through `--rejoin` (`--down`).
- **Promise:** A1, M4 (a returning uplink is served within 2 s), B3a.
- **Takes:** three faults. The agent is down, the forwarder restarts, and the uplink is down for 12 s.
- **Cause:** `keepJoined` repeats only flows that arrived in the last 5 s, though the ports' entries and `notedJoins()` still name them. The timer does not run beside an active unit.
- **Script:** `waiting-forwarder-loses-joins-at-a-flap.py`

## tenant-8: one lost IGMP leave keeps a cut group on the uplink for over 6 s (minor)
- **Harm:** wrong delivery. Behind a standard switch the old group stays 6.3 s after `in_force` (2.3 s without the loss), and for its last 0.1 to 0.3 s the new one comes beside it.
- **Promise:** B2a, G5, M8 ("up to 6 s").
- **Takes:** one lost packet. A report carries all of a cut's leaves.
- **Cause:** a leave is sent once (RFC 3376, 5.1 repeats it within 1 s). `UpstreamAudit.isAskedFor` repeats it only after 4 to 5 s, and the switch then takes 2 s more, which passes `LONGEST_OVERSTAY_US`.
- **Script:** `one-lost-leave.py`

## Runs (at 29c47d5a)
| Find | Showed | Without the trigger |
|---|---|---|
| tenant-1 | 2 of 2 | 0 of 1 |
| tenant-2 | 4 of 4 (plain, `--slow`, 2 `--swap`) | 0 of 2; `--native`, `--alone` and `--alone --wipe` 0 of 1 each |
| tenant-3 | 2 of 2; flaps of 2 s do not show it (1 run) | 0 of 1 |
| tenant-4 | 2 of 2 | 0 of 1 |
| tenant-5 | 2 of 2 | 0 of 1; `--down` 0 of 1 |
| tenant-6 | 2 of 2 | 0 of 1; `--alone` 0 of 1 |
| tenant-7 | 2 of 2 | 0 of 1; `--down` 0 of 1 |
| tenant-8 | 2 of 2 | 0 of 1 |

In early lines of `results.txt`, `--agent` is today's default for tenant-2 and -6, and no flag is today's `--alone`. The causes are from reading the code; I patched no build. Up to five small clusters shared my four cores. All had one controller.

**For the fixer:** tenant-1, -2, -5, -6 and -7 share a root. Each guesses what the last forwarder had joined from the ports' entries or from what arrives, though the set `joined` says it.

## Covered without a find
- `bridgefuzz.py`, 4 runs (slow leave; boxes and dying tiers; sources; IGMPv2): 111 rounds, 195 budgets, 153 channel changes, judged by packets. No line had three groups, or two for over 2 s, and every round settled. Its 12 `WRONG` lines fit documented behaviour: 8 are one flood just after `nft flush ruleset`, and 4 are left groups that came back from a stall within the leave time. The IGMPv2 run saw only 23 joins, so it proves little.
- `relaychaos.py`: 28 rounds. `boxchaos.py`: 43 rounds and 653 channel changes, no steady box dropped. Round 31 of seed 11 ended dark. All my clusters stalled for 20 s then, just as the script restarted its feed, so I blame the harness, but did not trace it.
- `chaos.py --seed 22` (Java, Python, Chromium, HAProxy, a stateful firewall): 29 rounds, 56 faults, 4,993 requests. Seed 21 is void: my copy's Python client did not start.
- `expiry.py` (NAT) and `snmp-mixed.py` passed once each. `tls.py` complains only of the Ed25519 key, as it did for couch.
- `standin.py`: ffmpeg as RTP and UDP box stood still for at most 1.3 s in four stand-ins. **ffmpeg on HLS gave up** at the first, since the port refuses connections for 1 s (one run, two faults, no control).

## Leads that I had no time for
- Not run: the hls page, dash.js, Shaka, line probes, the receiver's pictures under faults, drivers, `--observe`, three controllers.
- tenant-4 should also undo a known death: after the minute's retry, a site that has since filled puts viewers back on the dead lowest tier for good.
- tenant-1 during a probe's loan: `--rejoin` would join lender and borrower together.
- A forwarder on an empty disk sends empty `lasting_notes` over a standby relay's good copy.
- A draining group counts at its declared rate, not its charge.
- docs/forwarder.md still says that a forwarder "waits up to 3 s for an agent".
