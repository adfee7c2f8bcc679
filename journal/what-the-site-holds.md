# When the ledger and the site disagree

Four wrong answers had one shape: the controllers acted on what they had committed, while the site held something else.

## A cut that was over before the site heard of it

A cut was declared and withdrawn while a site was cut off. On its return the site installed both records. The first lowered everyone, and the
second started the uplink's hold, so viewers stayed low for up to 25 s for a shortage that they had never had.

| Option | Verdict |
|---|---|
| The controllers commit nothing for a cut-off site | Refused by the requirements: the refit is committed and answered `pending`. It also misses a site that is cut off but not yet noticed. |
| The withdrawal's record undoes the cut if the site has not reported it installed | The leader cannot know. The report may be the one message that was lost, and the undoing would then raise viewers without a measurement. |
| The site holds the cut and sends a mend | Chosen. Only the site knows what it holds, and the mend already existed to say so. |

The gate treats a cut as expired when a later record, or the link monitor's newest reading, allows more. Frames that waited in a socket come one
by one, so a cut that arrives within 250 ms of the end of a silence is held too. That costs one round trip, and only after an outage. The mend
carries the uplink's hold as the installed table has it, and the leader goes back to that.

These options were weighed on paper; only the last was built.

## A mend from an old disk

Putting viewers back on what they hold is safe only if the table is the last one installed. A new agent beside an old disk cannot know that. The
agent therefore says whether it installed the table itself, and each replica remembers the last version that an earlier owner reported. If neither
vouches for the table, an unmeasured viewer gets the lowest tier that it was assigned since then. That comes from the history kept for `why`. Dropping
such viewers to their lowest tier would have been simpler, but would lower a premium viewer with room to spare.

## Two histories after a restore

A restored cluster asks for the site's ledger. While the forwarder was down a standby could not see the owner, and offered its own, older ledger.
The owner then went on installing records that the new cluster numbered differently. An agent now offers only under the forwarder's present epoch,
which a non-owner gets by fencing, and it fences only with cause to take over. An earlier test required the wrong behaviour: it had a replaced agent
offer the ledger while the new owner was alive.

## A cut that was confirmed but not saved

[The forwarder goes on from memory](full-forwarder-disk.md) when its disk is full, and it confirmed installs as if they were saved. It now names
the version that is saved, and a declaration is `pending` until that covers it. We had rejected reserving space because it does nothing for a
failing disk. It is cheap for a full one, though: the log already zeroed its next file ahead of time, and gave up at the first failure to do so, with
megabytes of zeros still unused.

## A standby beside a restarted forwarder

An ended cut still lowered viewers when the owner died, the forwarder restarted, and the leader had restarted or was new (default 6100299, fallback 6100333).
Nobody vouched for the table, although a standby had followed the forwarder up to exactly that version. The standby is no sure witness, since it may have missed the last
install, so it still makes no fallback over such a table. But its word is as good as the last report that a replica heard, and the leader now takes it in the same way.

A standby could also lose the race to restore an old disk's table. It reached the forwarder 0.1 s after a restarted owner, and left the table to that owner (fallback 5800444).
We first took this for a cost of a rise or two, and let the checker allow it. That was wrong: the same race lost a whole fallback that the standby still held (fallback 8300568).
An agent that knows the table only from a disk now waits 400 ms, as agents redial every 250 ms. A standby restores the table beside an owner whose grant it never saw installed.
The old table is delivered that much longer, also where there is no standby, since a new agent cannot know that.

## A ladder that the leader did not have yet

Viewers were lowered for their "own link" with ample room (default 6400246, tight 6300580). We guessed at states surveyed under a fallback, which did explain two other seeds. Here the agent had
new settings before a partitioned leader, and rounded the present tier down to the new ladder. A state's ceiling now falls below the present tier only if reports say so.

## A version means nothing outside its history

One simulated seed in about 21,000 answered a cut to 0 with `in_force` 440 ms before the site applied it. The cluster had been restored, and committed the declaration in a new ledger, at a low version.
Each replica noted that version and waited for the site to reach it. Then the leader adopted the site's own ledger, at version 334, and a follower compared the noted version with 334.
A replica now forgets the noted versions when a ledger is adopted. My first test passed without the fix, because the leader answers `pending` first; only a caller that does not hear the leader gets the wrong answer.

## Reports from before an agent's sleep

Raises were committed on reports more than 5 s old (default 13700227, 14101188). The agent's machine had slept, so its clock took them for fresh. The gate knew better and held each record back, once through
over a hundred mends. The leader was meant to be safe because it believes a clock that has fallen behind only after 5 s. But it has no earlier offset for a standby that takes over, and the agent went on listing the old reports
in new digests. The agent now forgets them when it wakes, and surveys at once.

## Two fixes for one fault

States surveyed under a fallback were dealt with twice: the agent stopped surveying, and the leader stopped using states. The second then only threw away good measurements, and a cut's record lowered a viewer
that could have moved up into an open group (default 13700505). It is gone. That record is still never delivered by itself, and the fallback's answer leaves the viewer where it fell until the uplink's hold ends.
