# Finds of curator (29c47d5a)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. They use `lib.py` and bailiff's `rig.py`. Outputs are in `out/`.

## curator-1: a large fleet's backup is written without complaint, and cannot be restored

- **Harm:** lost data. `tiercast backup` says "Wrote b.json", exits 0 and replaces the last good file. `tiercast restore` exits 2: "b.json:1: not JSON: String value length (20051112) exceeds the maximum allowed (20000000...". The operator learns of it only once the disks are lost.
- **Promise:** U1, U2, S3, S4. No stated limit is passed.
- **Takes:** plain use: the brief's 3,000 sites with 40 planned budgets each (48 are allowed), about 180 bytes each, so 28 would do. Ended ones count too: with 48 cancelled windows (`--cancelled`), `budgets` lists nothing and the backup is still unreadable. So a year of weekly fleet-wide windows gets there.
- **Cause:** `Backup.settings` is one base64 string, and `JsonWriter.FACTORY` is a plain `JsonFactory`, whose strings end at 20,000,000 characters (15 MB of settings). `JsonFiles.MAX_MIB` (256) is the next wall, and `backup` checks neither: it should read back what it wrote before it replaces the file.
- **Script:** `large-backup-cannot-be-restored.py`. 2 of 2 (one with `--cancelled`); the control (10 windows) passes, 1 of 1.

## curator-2: a site that is moved back to its former forwarder gets that forwarder's old link reading, and overspends its link

- **Harm:** lost data and wrong answer. The monitor's last reading, committed and in force, allows 18.8 Mbit/s. After the move back the budget is 84.6, from a reading of before the first move, and six viewers are raised to 48 Mbit/s. It stands until a monitor of that name speaks there. The other way round (`--down`), a dip that has ended binds again, and parks all six.
- **Promise:** B2a, S3; promises.md, "A link's last reading ... binds ... until it is replaced or withdrawn"; internals/site.md, "What an agent remembers or a disk holds gives way to a budget with a later stamp".
- **Takes:** a move to another agent and forwarder, a new reading there, and a move back while the monitor has yet to be pointed back (or has died). The former forwarder has kept running, as one that serves other sites does; the manual says only to stop the old agent. No fault. If the old agent is left standing by (`--standby`), a mere restart of the new agent does the same, even beside a live monitor.
- **Cause (from reading):** the former forwarder still has the `Source` with its closed `link`. `SiteReadings.lowest` calls a reading assumed only if `link == null`, not if `!heard`, so `KnownReading.into` takes it as measured and never compares its stamp with the budget's later `link_stamp`. `onTable` and `onRestored` likewise drop only sources without a link.
- **Script:** `move-back-revives-old-reading.py`, with the real monitor on a shaped veth. 4 of 4 (2 plain, `--down`, `--standby`). It passes, once each, if the former forwarder has an empty folder (`--control`) or was only restarted (`--restart`).

## curator-3: a cut-off site's refusals vanish from the history, with no gap, if the owner changes

- **Harm:** wrong answer. Ten joins were refused as `CUT_OFF`. Afterwards `events` has none and lists no gap, `report` says refused 0 and shut out 0 s with no gap, and `why` says 404, "not admitted or remembered at any site". So the outage's harm reads as nothing.
- **Promise:** Q4 ("incomplete answers list their gaps"), Q6, Q3, O2; history.md, "a cut-off site reports only its last 1,024 refusals. If it made more, the minute of its return is a gap".
- **Takes:** a cut-off, after which the standby gets through a little before the owner. No node stops, and the former owner still has the refusals. Or (`--restart`) the agent is restarted, which is what the runbook of `site_cut_off` tells the operator to do.
- **Cause:** `StoredSite.onMessage` passes only the granted owner's summaries to `SiteReports`, so a former owner's `LocalRefusals` are never taken. `NewsLog.apply` finds a gap only within one series; a change of owner while `site_cut_off` stood marks none.
- **Script:** `cut-off-refusals-vanish-without-a-gap.py` (about 2 minutes). 3 of 3 (one with `--restart`); the control (the owner gets through first) passes, 1 of 1.

## curator-4: a preview that moves nobody says that the uplink stays as it is, though reserves change it

- **Harm:** wrong answer, minor. `channel 2 --reserve 8000 --dry-run` says "Uplink would go from 8.0 to 8.0 Mbit/s", and the rule then commits 17.0. `whatif 0 5` says "from 10.0 to 10.0", which is twice the budget; the cut gives 2.0.
- **Promise:** S1, C19, H17.
- **Takes:** plain use: a reserve, and a change that moves no viewer. That is the usual preview of a reserve.
- **Cause:** `SiteReplan` has `setCommittedKbps(moves.isEmpty() ? ledger.loadKbps() : after.loadKbps())`. A reserve changes the load without a move.
- **Script:** `previews-ignore-reserves.py`. 2 of 2; the control passes, 1 of 1.

## Covered without a find

My cores were crowded, and no run had more than 84 viewers.

- Upgrades in the changelog's order, the way back, and forward again (`up.py`; once from 0.6.0 with a standby, once from 0.5.0 without): three controllers, 45 zapping UDP viewers, declared and timed cuts, parked viewers, overrides, and a fallback that stood during step 3.
- The history through 0.6.0, this release, 0.6.0 over the hour's merge, and this release again (`round.py`, once): 778 events, none lost or repeated. Its "BUG" is only that 0.6.0 shows `shared_port` as an unknown reason.
- `cluster recover` with four controllers and a stale survivor (`rec.py`): 2 recoveries, one of them without the directory. Budgets, late copies, overrides and places were right.
- Moves between two forwarders (`mv.py`): about 6 moves and one restore, with only curator-2 wrong.
- `whatif` against the cut (`wi.py`): 36 cuts; the counts of lowered and parked viewers differed in one (see below). Its differences in load, and its `why --at` mismatches, are by reading faults of that script, so `why --at` was not judged there.
- Once each: renewing all certificates, three revocations with `--keep-newest`, revoking the owner, and a restore from before them with the revoked agent first (`cert.py`); a catalog of nearly 3 MiB handed back (`big.py`); the old agent's answers after a move (`oldagent.py`).

## Not tested, and leads

- The alert rules and the readers of input files were only read. Removing sites was only read. Retiring ticket keys was not run.
- `whatif` once said 5 lowered where 8 were (15 to 8 Mbit/s, with a reserve and silent viewers; `out/wi1`). Not traced.
- After a move, the former forwarder goes on delivering its last table, and a cut is still `in_force`. The manual says to stop only the old agent. If that agent runs on, a restart of the new one moves the site back for good (`out/oa`).
- `timeline` gives a site's first step the budget 0, from the event "raised from 0" (`InquiryDesk.lowestBudgets`; seen twice).
- A raise onto a reserved tier after a cut had ended was explained as "the configuration changed" (`out/wi1`).
- After a recovery from a stale survivor, `why --at` shows a departed viewer as watching, though with a gap (`out/rec1`).
- By reading: `why` and `TiercastForwarderDown` say that there is no picture while a bridge goes on delivering; `why`, `timeline` and `report --site` know no removed or draining site; `backup` replaces a symbolic link and leaves its target old; a damaged file under `copied` is never copied again (`GapFiller.copy`).
