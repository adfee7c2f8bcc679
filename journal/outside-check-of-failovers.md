# Checking standbys and raises from outside

The outside check had no standby, no second controller failure, no silent viewer and no deadline for a raise. They were added from
the manual alone. All runs were on a machine at a load of 50 to 90 on 32 cores.

## What it found

| Finding | How |
|---|---|
| Measured premium viewers stayed passed over for 12 to 13 s, against a limit of 8, while a silent viewer's claim stood. Mended in `2ca821f`. | Seeds 7102 and 7103: 8 of 4,546 waits. The planner's fuzzer had skipped every viewer below any claim. |
| A cut-off site said `PENDING` just before it refused. Mended in `f3f0bd7`. | An old check: 3,802 of 4,041 requests in seed 7103. |
| A viewer that sleeps while its only agent moves to a new address never finds it. | Seed 7102 never settled. No known address answers, so it needs a new ticket. The tool now hands sleepers the address. |

## Decisions

**An owner's faults have their own name.** A lone agent's fault excuses a slow answer, and 20 s of not being told. Recording a takeover
under another node's name made every old check apply to it with no allowance.

**Two owners are judged by who gets requests committed.** A woken owner may rightly go on saying `PENDING` or Welcome, so talking proves
nothing. Between two reads of a ledger, the port behind its admissions may change only as often as the epoch.

**What may delay a raise.** Three readings were tried on one record, seed 7101.

| Room kept for higher priorities | Waits judged | Late |
|---|---|---|
| None | 4,075 | 65. Those looked at stood behind a silent or tardy viewer's claim, which the promise allows. |
| The goals of all that are short | 948 | 0 |
| The goals of those that may be unmeasured (kept) | 2,444 | 0 |

## Wrong guesses and weak spots

- The first rule for kept room blamed lower priorities that only rode a group which a higher one had reopened. They must add a channel.
- One Python process plays 3,220 viewers, and falls up to 2 s behind when they all say Hello. It stalls for about 40 s of a whole run,
  and limits stretch by that, so takeover times here are only upper bounds.
- Once, in seed 7101, a repeat of a refused leave was called done 0.2 s after that viewer had joined again under a new agent. It had no
  effect. The record could not show when the repeat was sent; it now does.
- Seed 7105 failed one of 31,158 repeats: a viewer whose session had expired, after 276 s asleep, was refused an old join by a new agent.
  The protocol states that for leaving and for expiry, but the tool knew only leaving. That run had 58 expiries, the earliest after 267 s.
- Seed 7106 failed one of 14,861 tellings: a sleeper woke while its only agent was paused, and was told 12 ms after the pause. The tool had
  looked for faults around the move, not around the waking.
