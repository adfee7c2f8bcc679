# Findings that are still open

Each is a fault of the product or a mistake of a check. A seed replays its finding only at the commit that is named, since any change to timing gives it another history.

## The simulation and the fuzzer

The last campaign ran at `8f33de83`, and [the manual](../docs/performance.md#the-promises) has its size. The one before it, at `e5cd96fe`, had 4 findings in 40,000 default seeds, 1 in 8,000 `tight`,
3 in 5,000 `fallback`, none in 2,000 `restore` and 200 `long`, and 2 in 52 million fuzzed records. Seven of those ten were traced and fixed.

| Seed | Finding | What is known |
|---|---|---|
| Default 44100034 and 44500822, at `8f33de83` | A waiting viewer's room went to lower priorities. | Not read. |
| Default 40801063, at `8f33de83` | A viewer was lowered by a cut that had ended. | Not read. |
| Fuzzer 40806550 and 44506813, at `8f33de83` | A request was refused with room to spare, and kept room was taken. | Not read. |
| `tight` 24000330, at `e5cd96fe` | A viewer was parked by a cut that had ended. | Not read. |
| Fuzzer 24509199 and 23805041, at `e5cd96fe` | A lower priority rose first, and kept room was taken. | Not read. |
| Fuzzer 22001621, 22002068 and 22007983, at `7e2722e2` | A viewer that falls silent at its goal, just at a change of leader, gets no claim. | The oracle seems to ask for more than the promise does. It is unchanged, so about one seed in 2,700 fails. The last campaign's other 21 findings came at that rate, and those that we saw are of silent viewers, but none was traced. See [rare claims](rare-claims.md). |
| `fallback` 4300103, at `005b1c65` | A mend lowers a viewer that has room. | The site had lost its table and its agent together. |
| `fallback` 5900250, at `8290eaa0` | A request is unsettled 20 s after the faults. | At 5% loss, three Hellos or Welcomes in a row were lost, 8 s apart. |

## Real processes

| Run | Finding | What is known |
|---|---|---|
| Random faults, seed 93002, at `e5cd96fe` | No site was served for 90 s, which gave 2,743 findings of `priority`, 16 of `budget` and 8 of `durable`. Those shown are all of lateness. | A controller with an empty disk took 16 s to start, and a second lost its disk meanwhile. That is beyond the stated limit. We do not know why service took so long to return once all three ran. |
| [Full peak](runs-of-0.3.0.md#the-findings-of-priority) | Up to 3 of `priority` in a cold start, and more on overloaded machines. | Two were read. |
| Full peak with 30% loss to the controllers | 27 of `priority`. | Not read. One is a late raise. |
| All 3,000 sites cut at once | Fallbacks took over 5 s to reach the ledger. Sites changed controller and agent with no cause. | The machines were overloaded. |
| 80,000 viewers on 2 slow cores | 6 of `priority` and 1 of `cut_off`. Most viewers still had a request unsettled at the end. | Not read. The lab's viewers ran 29 s late. |
| Rolling back to 0.2.0 | 3 of `priority`, in plans of the old controllers. | Not read. They look like its known fault with the last 1%. |

## The independent check

All four parts passed at `8f33de83`, once each. No later fix is known to explain the findings below, so they may recur. About one short run in fifteen has one on a slow machine.

| Run | Finding | What is known |
|---|---|---|
| Short, at `7e2722e2` | A viewer was left on its lowest tier by a cut that had ended. | The forwarder had come back with an old disk during the cut-off. The mend did not give the tier back. |
| Short, at `8f33de83` | A site was given a cut whose end had been committed 6 s before. | A follower that lagged may have sent it. That is a guess. |
| Short, at `8f33de83` | A mend put an unmeasured viewer back on the tier that it had lost just before. | Later records of the same install lowered it again, so the tier was never delivered. |
| `controllers`, at `7e2722e2` | A request was refused, though it would have fitted. | Not read. |
| `fallbacks`, at `7e2722e2` | A lower priority's channel change took a waiting viewer's room. | Not read. |
| `fallbacks`, at `7e2722e2`; short, at `8f33de83` | A site that had long been cut off answered `PENDING` where it should have refused. | Not read. The short run shared 4 cores with another. |
| Short, on 2 slow cores, at `e5cd96fe` | A request for the viewer's own channel raised it 6.5 s after its last report. | It may count as the guess that a channel change is allowed. |

## Wrong answers that the checker allows

- A site that loses its forwarder's disk while all its agents are down may raise fallen viewers unmeasured, or lower viewers with no need. That occurred in 13 of 500 `fallback` seeds.
- A request may join an open group that could have been closed to meet a higher priority's claim.
- A leave that was carried out can be refused when it is retried after 260 s.

## Seen in the code only

- A link state that is set aside because its ceiling is below the viewer's new tier gives an unlimited claim until the next digest. That could refuse a request wrongly for half a second.
- A lower priority's raise may take room that a regrouping frees, before the next review.
- A change of a viewer's priority drops the room that is kept for its refused request.
