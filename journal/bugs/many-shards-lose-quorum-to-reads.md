# With many shards, reads raised a false `no_quorum`

**Found by** the `core` and `clients` testers, both models. With 400 shards and 22 look-ups of a viewer at once, within the limit of 24, statuses showed `no_quorum` and backups failed.
With 1,024 shards, 10 of 63 withdrawals were `unknown`.

**Cause.** A look-up asks every shard. All kinds of call shared 4,096 open queries, and a sweep took "too many open queries" for a shard that did not answer.

**Fix.** The bound is now above what the API's own limits can open, so one kind cannot use up another's. That alone would move the fault, since 24,000 queries at once are slower than a sweep's 600 ms.
So sweeps of all shards also take turns, 1,024 queries at a time, and their clock starts with their turn. One that waits 9 s is answered 503, as busy. A declaration's turn asks only its own shards, and does not queue.

**Tests.** `ManyQueriesTest` and `SweepQueueTest`.

**Cost.** With 1,024 shards, reads of the whole fleet run one at a time. With the default 12 nothing waits. A leader that really takes over 600 ms is [now waited for](slow-leader-shows-as-no-quorum.md).
