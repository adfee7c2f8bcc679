# Differences, the history's process and late budget calls

A model that wrote none of this code tested commit `9e1d48d8` on real processes, as an operator would. The runs had three cores, or nine for two of them, with data in memory. The cores were often overloaded, so the times say little. Each case ran once unless a count is given.

It found no lost data and no wrong answer.

## Finds

| Find | What became of it |
|---|---|
| A controller that cannot write its history raises no alarm. With `--history` on a full disk, or under a plain file, `status` shows nothing. The log has one line, and answers list the gap or fail. | It is a known issue, with `unwritable-history-raises-no-alarm.py`. |
| One paused recorder of three makes each question about the past wait 5 s, and a viewer's past 10 s. | Commit `d86ea4c1` refuses at once when a recorder is a minute behind, which was not tried here. The wait remains for that first minute. |

## The catalog and the settings

After each step, all controllers had to give the same configuration, overrides, disabled tiers and tokens. Every viewer had to hold its tier's present address. The counts in `status`, `sites` and `site` had to match what the viewers held.

| Tried | Seen |
|---|---|
| Two callers changed addresses, rolled back, disabled tiers, set overrides and revoked tokens, in a network of 200 channels. Meanwhile controllers were killed singly and together, paused, partitioned, and returned on old and empty disks. Owners were killed and paused, the forwarder was killed, and the site was cut off. | In two runs, with 30 faults and 590 confirmed calls, no version had two contents, no read went back, no override was lost and no revoked token worked. |
| A cut-off site missed 16 changes while its owner was killed. It then missed 12 while all its nodes restarted. Both are more than the controllers keep. | It caught up each time. |
| A link's cut came 0 to 60 ms into a change, and just after one as the quorum was lost. | All ten were fitted, in 18 to 83 ms. |
| The changelog's steps from 0.7.0, twice, and the way back, once | Nothing differed after the upgrade. Changes reached the site under the old forwarder too. |
| Restores from backups of both releases, the newer with fresh agents, and a recovery from two empty disks | The site handed back the later catalog and overrides, and the next change arrived. |

## The history's process

A viewer changed channel twice a second. Each admission had to be among the events exactly once, or in a listed gap, and each minute's report had to count it.

| Tried | Seen |
|---|---|
| One controller: its recorder was paused over a minute's end, killed, stopped, and killed four times in a row. Its disk was filled. | Every loss lay in a gap. The pause of 30 s lost nothing. `why` gave the present while the recorder was down, and the alarm came. |
| Three controllers: recorders were killed and paused in turn. | Only the minute in which all three died was a gap, apart from the first. |
| A controller was killed, and another stopped, each while its recorder was paused. | No process was left. The stop took 6 s. |
| 39,000 synthetic viewers on a heap of 300 MB, with the recorder paused for 100 s of channel changes | The minutes that had lost notes were gaps, and the same recorder had the next one whole. |
| `--history-without-viewers` and `--history-days 0`, each with a killed recorder | The history named no viewer, and the second left no file. `why` kept its recent moves. The Parquet files themselves were not read. |

## Budget calls without a sequence

None of 1,480 plain calls was superseded: by `curl`, on new connections to any controller, and on kept ones, readings included. Twenty calls that would have eased a cut were sent on connections from before it. Each was superseded, also after a repeat of the same figure, after the command's cut, and after the leader's restart.

`SteadyEpoll` was only read. It passes on every method of the two interfaces, and adds one object for a socket and no system call. A socket that waits for nothing is edge-triggered, so it cannot spin.

## Wrong guesses

- The scripts first demanded a cut of a site that was cut off, and that a revoked viewer stops watching. The manual says the opposite of both.
- Seven admissions seemed to be missing without a gap. They were the last ones, and began just where the stream of events ends, 10 s before the question.

## Leads

- By reading, a leader that never heard a cut dates it a second early. So a late raise should still undo a cut that was made within a second of its connection's last answer. Two tries did not make such a replica the leader.
- On overloaded cores all three recorders fell 80 to 95 s behind together, since they have the lower priority. By reading, one that needs 120 s to start is replaced before it has read anything.
- Not tried: more than one site for the catalog, a slow uplink, a damaged `directory-difference`, a recorder that runs out of memory, and plain callers while controllers pause.
