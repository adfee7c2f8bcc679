# Viewers that lost their agent or their answer

## Every viewer of a site expired

Default seed 700104435 at `5c7a680c`. A third agent took the site while the forwarder was paused, so it had read no table and had no briefs, and the old owner then died.
A new owner stops the clock of a viewer that may still be writing to the former owner's address. This one had never heard of a former owner, so it stopped none. The viewers checked in with the standby all the while, which knew the owner and did not say so.

| Option | Verdict |
|---|---|
| **The grant names the former owner's address** | It stops the expiry, with or without a standby. The viewers still get no answers. |
| **A standby redirects a check-in that is dated on an earlier owner's clock** | The viewers reach the owner within one check-in, but only if a standby lives. |
| Stop the clock of every member whose address is unknown | Not built. After a lone agent's restart, viewers that had really gone would never expire. |
| Redirect every check-in | Not built. A viewer that is already with the owner ignores it, but it would lengthen every answer. |

We kept both of the first two, and each has a test that fails without it.

## A lost final answer

A viewer that has heard `PENDING` retries after up to 8 s, and so did one that heard nothing. At 5% loss, a few losses in a row left a request unsettled 20 s after the last fault.
The agent now sends an answer three times if it took 2 s or more, and the client pauses for at most 2 s while a request is open. The Python example never paused for over 1 s, and is unchanged.

The long pauses were there to let [an overloaded agent](agent-overload.md) recover, so we ran both limits side by side: 80,000 viewers with cuts, faults and 200 channel changes an hour each, on two cores, with four seeds.

| Longest pause | Cold start, s | Request p99, s | Longest request, s | Unsettled at the end | Runs with a broken promise |
|---|---|---|---|---|---|
| 8 s | 136, 87, 140, 42 | 114, 100, 161, 143 | 117, 106, 173, 179 | 42,498, 39,929, 50,272, 0 | 4 |
| 2 s (kept) | 99, 102, 107, 55 | 89, 99, 104, 101 | 93, 102, 106, 106 | 39,562, 40,818, 41,027, 35,756 | 1 |

Both are far past what two cores can do, and the lab's own viewers ran 17 to 42 s late. The runs show only that the shorter pause does not bring the collapse back. The pause after `PENDING` stays at 8 s, since the agent is known to have the request.

## A session that the agent never saw

`FaultMixTest` failed its seed 328: a viewer still showed channel 4 long after its leave was admitted. Its agent had seen an earlier session of that viewer end, and then missed a whole join and leave inside one snapshot.
An agent told a viewer of an unseen end only if it had no number at all for it. It now does whenever a viewer without a session holds a higher number than the agent knows.

## A starved agent at a cut-off site

After its own stall an agent believes no silence for 150 ms. One that stalls again and again therefore never believed a cut-off of minutes, and answered `PENDING`. An obstacle that it knew before the stall now stands.
