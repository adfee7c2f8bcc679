# The API and the operator's commands

Unless a figure names another machine, it is from a shared 32-core one with a load average of 30 to 70. Read those as
ratios.

## One definition of every message

The same data crosses three borders: a shard's leader to the controller that was asked, that controller to an HTTP client,
and the client to a terminal. Java records with Jackson would have meant writing most of it twice (queries are protobuf
already), and the OpenAPI document a third time. So `api.proto` and a table of endpoints drive the routes, the client,
`--json` and the OpenAPI document.

The price is a JSON codec of our own, under 300 lines on Jackson's streaming parser. Protobuf's `JsonFormat` quotes every
64-bit number, so every rate would reach `jq` as a string. The generated document passed swagger-parser's validation, and
the alert rules `promtool check rules`; both were run once, by hand.

## The first cut must not be the slow one

A budget cut has 60 ms to reach viewers, and may be the first call that a controller has seen since it started. A dry-run
declaration for 60 sites, by `curl`, 4 s after the start, three restarts each:

| Server | First TLS handshake, ms | First call, ms | Second call, ms |
|---|---|---|---|
| As Javalin starts | 128, 78, 173 | 189, 126, 224 | 19, 13, 43 |
| After sending itself 300 dry runs over TLS | 38, 29, 34 | 8.0, 6.6, 6.7 | 9.0, 7.5, 6.6 |

The warm-up needs a token. Letting calls from loopback in would have been a hole, so the process makes up a token that only
it knows and that can only make dry runs.

The client has the same problem. The same call from a new JVM, three runs each:

| Client | First call, ms | Later calls, median ms |
|---|---|---|
| `java.net.http.HttpClient` | 345, 299, 397 | 3.2, 2.7, 2.9 |
| `HttpsURLConnection`, with hedging | 340, 268, 450 | 2.9, 1.9, 2.5 |
| The same, after 6 s of `keepWarm()` | 7.9, 36, 9.7 | 2.0, 2.3, 2.5 |

I had chosen `HttpsURLConnection` expecting it to start far faster. It does not; being warm is all that matters. It stayed
because it is no slower later on.

A declaration goes to [two controllers at once](time-to-fit.md#the-failover-stage-by-stage), and a slow one to all three. The repeats are
harmless, but each controller would then write the audit entry, and every write of the settings carries the whole
configuration (203 KB at 3,000 sites). So budget entries are written 2 s later, the controllers take turns, and one that
finds the entry there writes nothing. The cost: a controller that dies in those 2 s leaves the entry only in its log.
That cost proved too high; [the trail is now read from the ledgers](true-status.md#the-audit-trail).

## Queries only copy

A query runs on the loop where cuts wait. It copies one site, or the totals of 128, and scores, groups and replanning are
worked out on the API's threads. Thread CPU time of one query, in ms, on a made-up shard:

| | 1st | 2nd | 10th | 500th | 1st, after the warm-up |
|---|---|---|---|---|---|
| Totals of 128 sites | 20.3 | 2.4 | 0.37 | 0.03 | 2.3 |
| Copy of 667 viewers | 17.1 | 2.5 | 1.9 | 0.09 | 2.1 |
| Copy of 5,000 viewers, after those | 2.9 | 1.5 | 0.81 | 0.79 | 1.7 |

I had only thought of the steady state. The first person to open the console, most likely during an incident, would have
stalled a shard for 20 ms of class loading. `QueryWarmUp` now runs every query at start, off the loops.

## Previews

Comparing a fresh plan with the live ledger would count every viewer that damping holds back as moved, even for a change of
nothing. So each site is planned twice, as it is and as it would be, and a viewer counts only if the change moves it.

Replanning all 3,000 sites (80 viewers each) took 20.4 s at commit 9430643. I blamed the knapsack. Of 12 stack samples, 11
were waiting for the shards. With eight copies requested ahead, and no load history in them, it took 2.7 s (230e112). That
is still over a second, so the default is a shuffled sample, scaled by viewers. For a cut of every site to 20%, the whole
fleet gave 100,909 viewers lowered, and three samples of about 320 sites gave 98,900, 99,903 and 100,682. A sample of 36
sites, in an earlier run, was 4% high. A sample can miss a single site that parks viewers, which the manual says.

## A command in under a second

`tiercast status` at 3,000 sites. The controller's part was 30 to 60 ms; the rest is the JVM.

| Step | Effect | Kept |
|---|---|---|
| C1 only, serial collector | CPU 2.6 s to 1.5 s | yes |
| Give picocli only the command that was named (and the serial collector) | `status --help` 0.39 s to 0.24 s | yes |
| Load TLS on a second thread while the profile is read | not measured alone | yes |
| A class-data archive for each command (`-XX:ArchiveClassesAtExit`) | `status` 833 ms to 544; `config diff` 2,154 to 2,187; the first use 1.4 s slower; 18 MB each | no |
| `-XDstringConcat=inline` | reading a network file: 414 and 447 ms, against 422 and 386 | no |

The archive lost because it made a command's first use miss the goal, and did nothing for the one that misses it anyway.

`tools/time-commands.sh` at 9430643, on one 8-core EPYC machine that also ran three controllers and 2 M synthetic viewers, gave
medians of 600 to 950 ms for twelve of fifteen commands. `whatif all` took 1,021, `config apply` 1,167 and `config diff`
1,411. The sample's time was then halved to 0.1 s. The last two read a 480 KB all-YAML export, which takes over 0.5 s in a
new JVM, about half of it in SnakeYAML and the rest spread thin; they are expected to stay a little over a second.

## Decisions about meaning

- **A pushed reading of zero is ignored.** Pollers report zero when they fail, and believing one parks a whole site. A link
  that really is dead cuts the site off anyway. A budget of 0 can still be declared.
- **Default multicast addresses stay put.** Numbering them by a tier's position would re-address a whole ladder when a
  lower tier is added, and give one tier another's address while both are on the air. The cluster fills them in instead.
- **A backup has no ledgers.** Sites hold newer ones than any backup, and a restored cluster adopts them.
- **A site's metrics come only from its leader**, so that `sum()` over three controllers is right.

## Faults found

| Fault | How it was found |
|---|---|
| The console called a site "short of budget" with 59% of it spare and everyone at goal: one viewer still bore the reason `budget`. Such a site is now "recovering". | Looking at a screenshot |
| Nine versions of the largest allowed configuration would not fit in one log entry, so at some point every change would have failed. Older versions are now dropped to fit. | Reading replication's limit |
| `status` took the first answer, which could come from the one controller that is cut off. It now prefers one with a quorum. | Reading the client again |
| A hedged attempt that lost its race threw after the client had closed. | A stack trace in a passing test's output |
| `tiercast site ''` printed another site: the empty path was the list's, whose answer happened to parse. | Trying odd arguments against the demo |

## At 6,000 sites, on too few cores

One run of `tools/time-commands.sh FOLDER 333 2`, with three tries of each call, had three cold controllers, 2 million synthetic viewers and the caller on six cores. A build shared them for its second half, and it was stopped before most commands had been timed. So it only ranks the calls, and nothing was changed for it.
Trivial reads took 0.1 to 0.3 s with `curl`'s start, and the eleven console pages 1.1 to 2.6 s. The slowest reads were `/v1/events` (5.1 s), a controller's `safe-to-restart` (3.6), `/v1/channels` (2.6), the report (2.4) and `/metrics` (2.0).
`whatif all` failed, saying that a site had no leader with a quorum. That build [took a stalled shard for unserved](storing-while-starved.md#what-lost), which is the likely cause.
