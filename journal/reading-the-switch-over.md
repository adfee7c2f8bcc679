# A second reading of the switch-over

**Problem.** The switch-over changed some 300 files of tests and checks, and the known issues went from 31 rows to 8. A model that had written none of it read the changes since `8b644f3f`.

## Limits that were bugs

Nine cases had become limits on their pages, since nothing that the system can see tells the two histories apart. That explains why there is no fix, but the user still gets a wrong answer.
So a case is now a known issue, with an expected failure, if it can break a promise, lose something or answer wrongly. The tests of what does hold stay beside them.

| Case | Verdict |
|---|---|
| A close CMCD track, a sparse SNMP table, a first swap's key frame | Limits. They cost uplink, time or a picture. |
| A damaged log, a stall in the first leave, a moved port, undated reports, three cases of clocks | Known issues again |
| The mend's two guesses after a lost table | An opening makes both, so the row had gone wrongly. The ended cut needs only a forwarder that restarts on its own disk while the owner dies. |
| A stored join that parks a viewer, a retired key's seal, `--allow-parking` | New rows. Each test failed when it was first run. |
| An old disk behind a driver | [Fixed](switch-drivers.md) |

## Pinned seeds had stopped testing anything

The planner's fuzzer draws openings where it drew mends, so every seed takes another course after its first such step. We took seven fixes out, one at a time, and played the 20 pinned seeds under the old fuzzer (`4b0145b4`) and the new.

| Fix taken out | Old fuzzer | New fuzzer | Now caught by |
|---|---|---|---|
| Regrouping lone riders | Caught | Missed | `RareStatesTest` |
| Capping lone riders | Caught | Missed | `RareStatesTest` |
| Raising those owed before a first hold | Caught | Missed | `RareStatesTest` |
| Recording new claims | Caught | Missed | `ClaimsTest`, as before |
| Parking no equal | Not tried | Caught | Two seeds |
| No claim from a lowering that is at the goal | Caught | Missed | No seed. Its case was a mend that repeated the lowering. |
| Marking those who wait once a site is tight | Missed | Missed | No seed |

The first two fixes had lost their tests on the day that they were made. A search for new seeds found none in a few hundred for each, and the next change would have spoilt them again.
So the tests seat the viewers as the old seed's story had them, and play only its last step. Two needed a hold on the uplink as well, which a story does not show.

## The chain's new rules

- **A void follows what was sent.** The model now voids and cuts behind an install, which may expire. It holds in 0.6 to 14 million states, and finds a fifteenth planted bug, a void of what was sent. A scripted cut behind an expired raise found nothing either.
- **Inquiries.** Reading them found no wrong answer. One cost was not measured: an inquiry takes a relay only once the direct link is 500 ms behind, where a repeat took one after 50 ms.
- **Dates of late installs.** A record that was planned while an earlier one was held up kept its own time, 202 ms before that one's in the test. The kept history hid that by never going back, but `why` did not. Such a record now takes the late one's date. Giving it the present time would have made every later record of a busy site late too.

## Left as it is

CI counts an upgrade run as passed if it broke no promise but was starved for over half its time. Its time limits then grow by the measured waits without a cap. One run on four cores of a busy machine was starved for 40%, so failing there would fail for the machine's sake.
