# Finds of porter (9503e04d)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. Outputs are in `out/`.

## porter-1: `cluster remove` exits 0 and removes nothing, on the word of a controller without a quorum (new in 14a7caa0)

- **Harm:** wrong answer, minor. "The cluster has no controller 3, so there is nothing to remove", exit 0, while 3 is a member. The usual "may be out of date" warning follows on stderr, but a job sees success and may switch the machine off. The profile loses controller 3 too. Before the commit an unlisted id gave exit 2.
- **Promise:** S1, R11.
- **Takes:** a controller is cut off from its peers while another is added, and is the only one that the operator reaches. With all three in reach the command was right (1 run).
- **Cause:** `MembershipCommand.remove` takes `!isListed(status, id)` as final though the status is marked stale. `hasReplaced` does not look at the mark either (from reading). Fix: take these short cuts only if `!Staleness.isMarked(status)`, and fail otherwise.
- **Script:** `removal-succeeds-on-stale-word.py`. The control passes.
  It showed in 2 of 2 finished runs, and the control passed in 1 of 1. A third run met my time limit with no output, on crowded cores.

## The changed tests (45203f0f..9503e04d; the later commits up to 07259f0c do not touch central, cli or common/runtime)

I read these and ran none.

| Test | Verdict |
|---|---|
| `AcceptedChangesTest` | Slightly weaker, fairly. It drops only the new `unreported` flag from the comparison. But `outlastTheTest` also dates any tier that has no end (`until_wall_ms` reads as 0), so none of those is compared over a restart any more; `until > 0 &&` would keep them. The journal says that the race is a guess. |
| `RestoredTokensTest` | As strict: the same three verdicts, with the two sites now configured. |
| `PriorityCallsTest`, `SiteQueriesTest` | Stricter: the old cases on the new signature, and new ones. |
| `LostDeclarationsTest` (the thief's two cases) | Stricter: they await a judgement, which mends warden's remark. |
| `ClusterChangeIT` | Stricter. It has no stale status (porter-1). |
| `AlarmsTest`, `AuditLogTest`, `StandingFallbackTest`, `SiteReplanTest`, `RecordedEventsTest`, `LauncherIT`, `WaitingRequestsTest`, `fakes.js`, `RelayRig`, `ScriptedControllers` | As strict: signatures, helpers or new cases. |
| `ClusterClockTest`, `OffersTest`, `OldForwardersTableTest`, `RestoredClusterTest`, `TicketDatesTest`, `ExampleClassesIT`, `test_viewer.py` and the agent's new cases | Additions only. `TicketDatesTest`'s new case has no lower bound, so a date of 0 passes. |
| `LapsedClaimsTest.aRestartedAgentCountsAnotherFifteenSecondsAndNoMore` (deleted in 614015c8, unmentioned) | `aLoneAgentsRestartBeginsTheCountAnewAndAddsNothingToIt` covers the same restart. journal/bugs/new-agent-prolongs-a-claim.md:27 still names the deleted one. |
| `WebPlayerRig.send` | Slightly weaker: it follows up to three 307s to the same URL, so tests that use it miss a needless one. That follows the protocol's change. |
| `UnusualBoxesTest`, `hls-page-loses-site-after-takeover.py` | Stricter. |
| `DeadTiersTest`, `bridge-swap-meets-key-frame.py`, `dead-tier-is-left.py --full`, `DrainingGroupsTest.onceFastLeaveIsMeasured...` (ee3f8749) | **Weaker.** The limits are the same, but they now run with `--leave-ms 0` or a measured switch, and no longer hold for a new forwarder's default. That cost is stated in the journal and the changelog. `DrainingGroupsTest` bounds the default at 3,020 ms, and its first-leave case is stricter. Its new expected failure has no bound on the excess, which the old one had. |

## Covered without a find

There were six minutes before CI, and no load.

- Epochs (`epochs.py`, 1 run, one controller, owner and standby, one web player): three restores, the last with the forwarder's disk lost, and a takeover. The epoch rose each time, and the player was admitted.
- A paused and replaced owner (`woken-owner.py`, 1 run): 18 calls of six kinds over three takeovers, after a cut to 0. All got 307, and none showed an old stream. The 503 itself was never reached.
- A clock a day fast, and one a day slow, with the third controller down (`clocks.py`, 1 run each), also after the two others restarted in turn: 8 of 8 tickets were dated rightly, and 8 of 8 budgets for 3 s ended. After both restarted together, tickets got a clear 503.

## Not tested, and leads

- After that joint restart, a budget with `expires_in_s` is still answered `in_force`. By reading (`ClusterClock.latestMs`), it counts from the fast clock, and so lasts a day, even a raise. Both runs met my time limit before they looked. The journal intends this, but CHANGELOG.md ("neither ends nor prolongs... even while another controller is down") and site-protocol.md state no such exception. `SIGN=1 clocks.py` would show it.
- `cluster remove 7` with a mistyped id, or `cluster replace --gone 7` with a member's address, now exits 0 (from reading).
- Only read: unreported and removed sites, doubts about seals, and regaining access with a key. Warden's scripts were not rerun.
- Not run: leapt epochs with UDP clients or a 0.5.0 forwarder (`epochs.py --old`), and a second restore whose era has a lower offset in the clock id.
