# Controllers keep the log

**Problem.** [The site writes its records](the-site-writes-its-records.md) gave the rules as pure code. A controller had to run them in its Raft log, answer the whole API without measurements, and survive whatever a site sends.
The path on which controllers plan had to keep working beside it until both were measured.

## One seam

A shard is a `ShardStateMachine` with a `ShardLeader`, and each has two subclasses. The new ones, `KeepingShard` and `EntryWriter`, use the package `chain`.
Both paths share the policy for owners (`OwnerPolicy`), the answers to declarations (`HeldDeclarations`), the histories and the queries. I considered a second state machine with no common base, which would have been quicker to delete. It would have held a second copy of the declarations' answers, whose corner cases have over 30 tests.
Those tests, and the ones for continuity, lost history, parking and status, now run on both paths. Their agent on the new one is the real `SiteSteward`.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| What does the log hold of a revision? | The declaration, or the time of an expiry. | The resulting list. It may have a megabyte, and a grant between planning and applying it also makes a revision. |
| How much does a leader check before it proposes? | All that needs no ledger. It also leaves out repeats, and steps whose parent was lost. | A third ledger that runs ahead of the log. A rejection at apply changes nothing, so it would only have saved log bytes that the site's limit already bounds. |
| What happens past a site's limit? | The write is dropped, and the agent repeats it. | A queue that drains at the allowed rate needs a bound and a timer of its own, and then drops as well. |
| What paces a fleet's takeover? | Openings go last, 64 KiB to a beat and cut sites first, and none while 512 KiB are uncommitted. | A rate for grants. Any figure is too slow for one cluster or too fast for another. Sites with waiting requests do not go first, since a controller cannot see those. |
| Does a query see a join that was just answered? | Yes. The owner reports what it has delivered before its link states, and the leader's proof comes after both. | The base alone, which is up to 200 ms behind. Overviews still are. |
| Who counts the lowered viewers? | The owner, in its summary. | Counting at the controller compiles a catalog from the site's holdover, on the shard's loop. A bad one would throw in every overview. For the same reason a pending budget does not foresee what a site will put off. |
| What is `budget_kbps` while a cut is pending? | The budget in force, with `pending_budget_kbps` beside it. | The declared figure, as in 0.5.0. The load would then stand above the budget. |
| Do epochs go on from a generation's number? | No, only versions and revisions. | Viewers' clock ids hold 16 bits of the epoch, and compare them within half that range. |

A site may have 2 MiB a second logged and 30 grants a minute, with four seconds' and a minute's worth saved up. A write that takes an entry of its own counts as 16 KiB, and a copy of the ledger as two bytes a viewer.
A link may carry twice that for each site, which keeps a flood out of the inbox that a shard's sites share. The rules allowed steps of 12 MiB, but an entry holds 8, so the limit is now 7. A site's image may span several chunks of a snapshot.

## Declarations that the controllers have lost

The design took declarations back only from the opening of an unreported site. That fails twice. An opener takes the grant's revision before it fits, so its opening no longer has them.
And the promises say that two old disks lose only what no site had heard of, which begins no generation.

1. **Believe any site that names a higher revision.** That is what 0.5.0 does. A bad site could lift an operator's cut for good, and write the audit trail.
2. **Seal each revision.** The forwarder keeps the declarations with the share and the uplink worked in, so no seal over the list survives a restart of the agent.
3. **Seal each declaration,** over the fields that a budget never changes. This was chosen. Each hello and claim names the table's declarations, and the leader merges those that are genuine and newer.
   A replica sends no revision while it knows of one, or a later revision of the other history would end the cut first. After a restore no seal is asked for until the site's grant, since the keys may be lost too.

That left a declaration from 0.5.0, or one whose ticket key had been retired, without a seal that counts. Believing retired keys would have been one line, but a key is retired because it may have leaked.
A key that never changes has the same fault, with no remedy. So a leader now seals anew, in a revision, whatever the newest key has not sealed. Adding a key thus costs one record at each site that has declarations.
While the log's last owner is one that 0.5.0 named, no seal is asked for, which is that release's own trust and ends with the first grant. A site must be in touch once between a key's successor being added and the loss.

The first merge was also wrong, as a model tester showed with a restore. Only the newer rows were handed back, but the merge takes its input for the site's whole budget. An old withdrawal then looked unheard and ended a live reading,
and a reading that had ended kept its turn, so it was left out and came back. After a restore the whole list is now merged. Otherwise our own copy stands in for each row that we have too, since a seal does not show whether a row has ended.
The same tester found that a returning site could bring back an old reading with nothing lost, since a token's sequences start anew after another token's reading. Ordering all readings by time would have let one wrong clock lose a later one at a restore.
So a reading notes when another token last pushed, and nothing from before that is taken back. Every case of `LostDeclarationsTest` failed before these changes.

## Wrong guesses

- A follower judged whether a declaration is a cut by the base, and applied joins up to 20 ms late. Behind a hung leader a cut then took 31 simulated ms, against 17 on the old path. It now goes by the chain's end, and large changes are announced at once.
- The simulation's restores failed 12 of 150 seeds. A recovered shard stored records before its generation had begun, and a replica that replayed its log sent old grants again.
  With those mended, 1 of 100 failed: a deposed leader kept telling the new owner to open its site again. I had thought that harmless without a proof.
  Then 2 of 150 fresh ones did. Grants went to the clock that a link had last spoken under, but an owner that claims again still sends summaries under its old one. The next 100 passed.
- A site that is cut off just after a join had no place for that viewer in `why`, though it watched. The stored move is now given as an unconfirmed place.
- Backups first read the site's copy of the declarations whenever its revision was the newest, so a site could have written them.

## A first upgrade

One run took 3,225 viewers at 32 sites from 0.5.0 to planning sites, and back by a restore, under a forwarder of 0.5.0. All ran on three cores, and the lab's viewers were up to 5.5 s late.
Every site was connected 22 s after the new controllers were started, and 15 s after the old ones. An owner that 0.5.0 has named can never be heard again, so its standby need not wait out its silence.
`handoff`, `never_dropped` and `fresh` had no findings. The run proves no more than that: the checker knows one path at a time, and was not told of the restarts.
It had 2,924 findings of `durable`, 4 of `budget` and 44 of `priority`. Those that it printed were records of 0.5.0 without a parent, or fell while the controllers were being replaced. I did not trace the rest.

## Deleting the other path

`425f1c60` deleted the planning controller, so its parent is the last commit that has it. Each base class took in its one subclass: `KeepingShard` is now part of `ShardStateMachine`, and `EntryWriter` is `ShardLeader` and `WriteTurns`.
`SiteLog.inherit` is all that applies earlier releases' entries. Four known bugs ended with the old code. They came from mends, from the leader's estimate of the site's clock, and twice from taking a committed move for delivered.

`22fe970c` deleted the [reduced shares](slow-controllers.md) and the grades of [warmth](controller-warm-up.md), which kept planning away from slow or new controllers. I did not measure a slow controller without them.

## Limits before parsing

The first limits applied to parsed messages, and to each link. Three tests showed what that missed: an empty row takes two bytes and becomes 200, each new link had a new allowance, and openings under one grant were not counted.

A frame is now only cut apart, and each message is charged to its site before it is read. A scan that builds nothing then weighs it, at 16 bytes or more for each row. These are ranges of three warm runs in turn, in one JVM with 2 GB of heap:

| Frame | Parsed at once | Weighed first |
|---|---|---|
| One row, 71 bytes | 0.4-1.4 µs | 0.8-1.0 µs |
| 100,000 rows, 2.4 MB | 12-17 ms | 19-26 ms |
| 4 million empty rows, 8 MB | 490-580 ms, and 830 MB allocated | Refused in 11-37 ms |
| 30 million empty rows, 60 MB (one run) | Out of memory | Refused in 0.07 ms |

A lower limit on a frame's length lost on the third row, since the largest sound step has 7 MiB. Closing a link that floods lost because it carries the agent's other sites.
What is left is the transport, which buffers a whole frame on each link, and counts no agent's links.
