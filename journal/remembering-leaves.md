# Remembering leaves

## The problem

A viewer's request key left the ledger with it, so a new agent could not tell whether a retried leave had been carried out. It [answered "not known"](several-agent-failures.md),
and today's client then leaves anew. A 0.2.0 client moves on only after a final answer, and has one request open at a time. If its answer was lost as a lone agent restarted, it could never join again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Call every untraced leave done, or every one refused | Each contradicts an answer that an earlier agent may have given. |
| Keep the keys in the forwarder's note | The note is full with 5,000 overrides, and is not saved together with the leave's record. |
| Keep the keys in the ledger, and go on admitting a non-member's leave at the agent | Such a leave has no record. The next agent cannot tell it from one that was refused as superseded. |
| **Keep the keys in the ledger, and commit every leave** | A leave is admitted exactly when the ledger has its key. The same rule now answers members and those who have left. |

A leave by a viewer with no session therefore costs a commit. It has a field of its own in the record, so it ends no session and takes no number.
The key also shows that a departed viewer's old join is out of date, and that join is no longer refused.

## Limits

A key is kept for 260 s, which is how long one agent remembers a departed viewer. An older repeat used to be refused, which is false of a leave that was done. It is now "not known", if the viewer has ever held an assignment, and the client asks anew.
Calling it done would suit a 0.2.0 client, which waits for ever on "not known", but could contradict an earlier refusal. Keeping keys for longer only moves the limit.

A site keeps at most 4,096 keys. While that many are kept, an untraced leave is "not known" as before, and a 0.2.0 client waits until the oldest have lapsed.

A 0.2.0 forwarder or controller drops the keys from its snapshots. During an upgrade, a leave that was done may thus be refused, and its client leaves again.
