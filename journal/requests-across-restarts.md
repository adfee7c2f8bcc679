# Requests across restarts

## The problem

A retry must get the same final answer and take effect once, though the agent that first heard it may have died, been
paused, or been replaced while still alive. Agents keep no files. The ledger keeps one thing: the key of each viewer's last
admitted request.

## What we do

**An agent never carries out a request that was made under another agent's clock.** Once it owns the site and has installed
the record that says so, nothing that a predecessor asked for can still be committed. It then looks in the ledger: the key is
there, and the answer is `ADMITTED`, or it is not, and the answer is `REFUSED` with `AGENT_CHANGED`, on which the client
makes a new request. Until then the answer is `PENDING`.

The other way is to send the old request on and have the controllers drop repeats. That needs every recent *refusal* in the
replicated state too, or a request refused by one agent could be admitted by the next. Ours costs one more local round
trip, only after a restart.

Within one agent, a request is *waiting* or *under way*. Only a waiting one may be refused locally (`CUT_OFF`,
`FORWARDER_DOWN`, `OVERLOAD`, `SUPERSEDED`). One request per viewer is under way, so 50 channel changes during a stall
cost two records.

## What was wrong

The scripted tests (a crash at each half millisecond of a join, a restart while cut off) all passed at once. Then
`FaultMixTest` set two agents on one site, with random restarts, pauses, partitions and late datagrams, and held every
answer against the log. 20 of 3,000 seeds failed, in two ways.

1. **Refused, then admitted.** We had assumed that "another clock" means "an earlier agent". A viewer made a request at
   an agent that was still claiming the site, and was redirected to the owner, which did not find the key and refused it.
   Then the claim was granted, and the first agent carried the request out.
2. **Admitted, then refused.** A claiming agent held on to a request to answer it later. By the time it owned the site,
   the other agent had admitted that request and a newer one, whose key had replaced it.

Our first thought was to keep held requests for only 1.5 s. That would have made both rarer and fixed neither. Asking the
controllers to confirm ownership before each verdict would have cost a round trip, and failed at a cut-off site. What we did
(e7c3580) was put the owner's epoch in the top bits of the clock id that viewers see. An agent that is not the owner shows
epoch 0, and takes a new id when it gains the site, so nobody ever carries out a request of epoch 0. An owner gives
verdicts only on earlier epochs. Both failures went.

One seed of the 3,000 then failed differently: a viewer's leave had been carried out by one agent and confirmed by the
next, which had never known the viewer, and so sent no assignment to end the session. An agent now tells any viewer that
claims to hold something, and is not in the ledger, that its session has ended (14f36cb). All 3,000 pass:
`./mvnw -pl :tiercast-agent -am test -Dtest=FaultMixTest -Dagent.seeds=3000`.

The test had a fault of its own at first: it took request keys to be unique across viewers. They are unique for one viewer.

Reading the controller's code found another. It never grants a site twice to one clock, so an agent whose grant was
overtaken before it saw it would have claimed for ever. It now takes a new clock when an epoch has passed unseen.

The outside check, which was written without reading this code, found two more by repeating requests long after they were
settled. The report inside such a request was read on the new agent's clock, though dated on the old one; all clocks start at
the same value, so an 82 s old report passed for fresh and raised a viewer. It is now ignored. And 3 of 4,232 repeats of
admitted requests were refused, as happens when the viewer has left since and its key has left the ledger with it. A viewer
that has made a newer request now gets `PENDING` for an old one that cannot be traced.

The whole-cluster simulation found two in about 550 restores from a backup. An agent whose forwarder was paused took an
empty ledger from the restored cluster, and one that had been replaced unnoticed offered its own older ledger. Both had
trusted something other than the forwarder. Now a new ledger is not granted, nor an old one offered, before its table is read.

## Can an old request get the opposite answer?

Yes, if a viewer repeats a settled request after its session has ended. The repeat has no effect. We played four such cases on the agent's test rig:

| First answer | Then | The repeat gets |
|---|---|---|
| Join `ADMITTED` | The viewer leaves, and the agent restarts | `REFUSED`, `AGENT_CHANGED` |
| Join `ADMITTED` | The session expires, and the agent restarts | `REFUSED`, `AGENT_CHANGED` |
| Join `ADMITTED` | The viewer leaves and is silent for 10 minutes; no restart | `REFUSED`, `TOO_OLD` |
| Leave `REFUSED`, `AGENT_CHANGED` | The viewer leaves again, and the agent restarts | `ADMITTED` |

The agent alone cannot prevent it. A viewer's key leaves the ledger with it, so "admitted, then gone" and "never arrived" give the same
ledger and the same datagram. The second is the ordinary join that was open when the agent died, and its client moves on only after a
final answer.

| Option | Why not |
|---|---|
| Answer `PENDING` with `TOO_OLD` whenever there is no trace | Today's clients would retry for ever. If they learned to ask anew instead, nothing would be contradicted, but an open join or leave of a non-member would lose its final answer at every restart, and those are the requests that clients do retry |
| Tell the two apart by `held_number` | A viewer that left and is joining again holds a number too |
| Keep each site's last departures in the ledger, with their keys, and a mark for the newest one forgotten | It would work, if clients also ask anew on "no longer known" for requests behind the mark. It changes the ledger, its snapshots and every client, for the sake of repeats that the protocol tells clients not to make |

The last was [built later](remembering-leaves.md), which mends the first and fourth cases.

## Limits

A retry of a request older than the viewer's last 8, or than its last admission under an earlier agent, is answered
`PENDING` with `TOO_OLD`. A refusal that an earlier agent made by itself comes back with another reason.
Those of the controllers are [kept in the ledger](bugs/retry-changes-reason.md).
