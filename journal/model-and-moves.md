# Stuck moves, and what a wider model found

## A shard without a leader blocked every repair

With five controllers, kill two and restart one: the shards on both wait for the dead one. After three minutes the balancer
began to move such a shard, which nobody could carry out, and it moves one at a time. The keeper could not know better, as it
saw only its own replicas. Each controller's notices now list its replicas that do not serve, and whom they await. The same
list gives `no_quorum` the right controller and `safe-to-restart` its answer.

A shard can also stop during its move. Undoing the move after a time does not help, because that needs a leader too, and it
would throw away a slow snapshot that was getting there. So after 30 s a move only gives up its turn.

## Two of four voters

A replacement that dies as its promotion is appended leaves four voters, of which two are dead.

| Option | Outcome |
|---|---|
| Leave gone members out of the count | Unsafe with one gone: two of the other three need not meet a majority of the old members. The planted bug `ANY_TWO_BESIDE_A_GONE_ONE` loses an entry in 2,210 states |
| Let the two that stay decide at any time, as in joint consensus | Not built. A replica with an old directory could take the wrong two for those that stay |
| Let them decide once both others are declared gone (kept) | The model finds no loss, and without it no leader |

An undone move used to forget whom it would have dropped, so the directory now records that. I first assumed that MicroRaft is
always content with two of four. While a change of members is uncommitted it wants three, and the pair elected a leader that
committed nothing. My first test killed the newcomer every 50 ms and never hit the moment; it now waits for the promotion's frame.

## A released pledge came back to life

I added asking again to the model only for the progress property, and it broke safety in 17 steps:

1. C holds A's pledge against B, and releases it. Later A leads, and commits an entry on B and C before its own disk has it.
2. C restarts from a copy that still shows the pledge. A restarts too, and loses the entry.
3. A takes the pledge on at C's word, as a starting giver must. C then asks A, which confirms it.
4. A stays behind B's entry and asks again. C has started by now, and vouches for it without B. They elect C, which lacks the entry.

The code had the same rules. The fault is in step 3, so forbidding a voucher when asking again would only have moved it to A's
next restart. Not taking the pledge on fails too, if A had confirmed it before losing its own disk. A now takes it on as
*hearsay*: it obeys it, but never confirms it. `CONFIRMS_HEARSAY` is the old rule.

## Progress

Spin's own search for fair cycles needs timers that the model does not have. In its place, one step may end all faults from
any state, run the start-up rule to its end, and assert that some voter can win. Its first finding was the model's own mistake:
it sent a removal to the voter being removed, which MicroRaft does not. Features multiply states, so each search has only some.
With an election, a restart and a move together, the search for progress did not end within 25 s, and is left out.

## Three restarts

With three restarts the model lost an entry to two bad disks in a row, with no leader in between. A follower acknowledged an
entry and lost its disk, the leader committed on that word and lost its own unsynced copy, and the one disk left was then lost
too. The model had called the first disk good once it reached its floor. The manual's limit runs until the replica serves, which
takes a leader, so the model now waits until it has all that is committed. The search also showed that the leader forgot a
restarted follower's copies only with its next probe, up to 100 ms later. It now does so at the question.
