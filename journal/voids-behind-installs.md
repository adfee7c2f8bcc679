# A void follows what was sent, and a standby hears of raises at once

Two faults stood between [the chain](../docs/internals/chain.md) and the switch-over. Both were about the moment between an install's sending and its confirmation.

## A cut waited for three syncs

An owner voided only once the forwarder had answered every install, because only then did it know the void's parent. Behind syncs of 1 s a cut took 3.3 s, where 0.5.0 took two syncs. `SlowSyncTest` showed it.

| Option | Result |
|---|---|
| Send an early cut at once only if the whole tail has been sent. | Not built. At four requests a second, one cut in twenty finds an unsent record, and would still wait. |
| Let an early cut follow the last sent record (`a634dac8`). | Cuts passed. But a slow disk also makes cuts ordinary records, and a request behind one of those waited 3,066 ms against the test's 3,050. |
| **Let every void follow the last sent record.** | All eight seeds pass, and there is one rule where the option above had two. |

If an install is rejected after all, the void behind it no longer follows the table and is rejected too. The owner then voids from what was delivered, as before.
A replica can no longer take a void's parent for delivered, so it rebuilds that ledger from its base. A bad site could make it replay a whole tail of 16 MiB for each small record. A parent that is over 256 KiB into the tail therefore still counts as delivered, and an honest owner waits in that case.

The chain's fuzzer found my one mistake in five of 200 seeds. The forwarder checked a cut's rules before its version, and so called a cut behind a rejected install malformed, which opens the site again.

## A delivered raise was lost

The owner dies, and the forwarder returns on an old disk, a few milliseconds after a raise. The successor finds the raise in the log's tail, and cannot tell whether it was delivered. It must take the lower tier, since after an ordinary power cut the higher would rest on expired reports. Two of 3,100 seeds failed so.

| Option | Result |
|---|---|
| Report a raise's delivery to the controllers at once (`a634dac8`). | One seed passed. The other, and `LostRaiseTest`, did not: a machine that loses power takes its unsent frames with it, and the controllers are 5 to 30 ms away. |
| Keep a stored raise while its reports are fresh. | Not built. It needs two agents' clocks compared, and reports are up to 3.9 s old when they are planned with. |
| Wait for viewers to say what they hold. | Not built. The whole site would be dark for a second more, for one viewer's tier. |
| **The forwarder passes a raise to the standbys at once,** as it does a budget. | Both seeds and the test pass. It costs the controllers nothing. |

A site that loses all its agents with the disk still takes back the raises of its last 200 ms, as the promises' page has always said.
