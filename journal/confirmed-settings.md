# Answering only from confirmed settings

## The problem

Every controller has a copy of the directory, which holds the settings, and every API call read that copy. The design had taken care over reads of a shard, which wait for a commit, and none over
reads of the settings. Four testers, all models, found it independently, in eight finds. The copy can be a few milliseconds behind with no fault, and any amount behind at a controller that is cut off or revoked.
The worst cases were the answers that look like they need no quorum: a change that equals the old copy and so is a no-op, a 404, a 401, and a backup.

## The design

`Cluster.confirm()` asks the leading keeper for the directory's version. The keeper commits an entry without a version before it answers, which proves that it still led after the question came.
The asker then waits until it has that version. One question is open at a time, and it serves only callers who came before it was put, since an earlier question proves nothing for a later caller.

`SettingsGate` stands before every handler. `Routes` gives each call a need, and a call that names none gets the strictest, so a new call is safe by default.

| Need | Calls | Without a confirmation |
|---|---|---|
| `CONFIRMED` | Everything else | 503 |
| `PREFERRED` | Status, sites, viewers, the audit trail, and budgets that are worked out from the configuration | Answered and marked; a refusal becomes 503 |
| `FOR_REFUSALS` | Budgets with numbers and figures, readings, ledgers | It is not even asked for, unless the answer is a refusal |
| `RESCUE` | `gone`, `recover`, a lone survivor's backup | Answered, refusals too |

A cut therefore waits for nothing new. If it is refused, the gate confirms and runs it again, which is safe because a refusal changed nothing.
A call that was taken at some sites and refused at others is not run again, since that would declare the taken ones twice. Its refusals become `unknown` unless the configuration that they rest on is confirmed.

The strict default had a price. `whoami` got it, and the console signs in with that call, so for half an hour the console could not be opened without a quorum, just when it is wanted. No test showed that; reading the console's calls did.

## Options that were not built

| Option | Why not |
|---|---|
| Answer 503 while the directory is not `served` here, as three testers proposed | It leaves the lag with no fault (25 wrong 401s in 441 rounds), and a leader that wakes from a pause believes for a moment that it serves. |
| A lease on the leader's beats | It rests on clocks, which may pause and sleep here. |
| A round of beats in place of a commit | It spares a sync, but needs a second proof of leadership inside Raft's code. Shards already prove it by a commit. |
| An edit that changes nothing, through `Editor` | It works with 0.4.0, but each one rewrites up to 7 MiB on every controller and sends every agent a topology. |

## What it costs

- Each call about settings takes one more commit, which calls that arrive together share.
- Tickets need the directory's quorum. They needed none before, on purpose, but that gave revoked viewers tickets and others tickets of a retired key.
- Without a quorum a wrong token is answered 503, not 401.
- A keeper of 0.4.0 cannot be asked. While one leads, its last notice stands in, so the lag of up to 250 ms stays until the keepers are upgraded. Answering 503 would have closed the first upgraded controller's API for the whole upgrade.
- A stranger's wrong token causes a confirmation. Strangers wait for a common 20 ms beat, so that a flood of them shares its commits.

## What is left

A cut-off controller still accepts a revoked token for the calls that work without a quorum. A budget for a share or a region goes ahead, marked, if no confirmation comes in 1 s.
