# What no opening can know

Five known issues were about a site that has lost some of its memory. Each had had fixes that failed. The `chain` fixer, a model, looked for an argument that covers every protocol, and not only the changes that had been tried.
It is on paper. The tests below play the pairs of histories for today's protocol, and bound the harm.

## The argument

Take any protocol that delivers a change, such as a raise, a cut or a join. Divide the nodes into those that will be *lost*, among them the forwarder with all that its disk has taken since some moment, and the *survivors*.
Viewers say nothing, which they may do for 260 s, and the site may not wait for them.

1. Take a run in which the change is made, and list the messages between the two sides in the order of their arrival.
2. For each k, let the link break after the first k, and let the lost side run on until it is at rest. Call what it then delivers D(k). Viewers must have been told of it if an agent can reach them, or they would listen to a group that is not sent.
3. Then let the loss happen, and call what the survivors go on to deliver S(k). They have the disk from before the change, or an empty one.
4. With all messages, D and S both have the change. With none, S lacks it. If D(0) has it, as for a fallback, the two differ already.
5. Otherwise both turn from old to new somewhere. One more message is seen by one side only, so no step changes both. There is thus a k at which they differ.

At that k, either a delivered change is taken back, or one that was never delivered is carried out. More messages only move that k. A protocol can choose the direction, and it can add copies, so that more must be lost. It cannot remove the case.

The survivors cannot tell the disk from before the change from the forwarder's own, when nothing was written since. So a protocol that carries a change out after an old disk also does so after a plain restart.

## The directions that we chose

| What is lost | The change | We | The other direction would | Test |
|---|---|---|---|---|
| The disk and all agents | A raise | take it back | raise a viewer on reports of any age | `OpeningTest.oneOfTheirLastMomentIsTakenBack…` |
| The disk and the owner, with the others out of reach | A fallback | take it back | lower every site that loses a disk, since the survivors have heard nothing | `FallbackSafeguardsTest.aCutThatIsLostWithEveryCopy…` |
| The owner, and perhaps the disk | A stored cut | carry it out | raise unmeasured a viewer that has heard the cut | `OpeningTest.ifTheForwarderHasRestartedTooItStands…` |
| The same | A stored request | carry it out | lose an admission that its viewer has heard | `OpeningTest.ifTheForwarderHasRestartedTooItCountsAsAdmitted…` |
| Perhaps the disk, and the confirmation | A request | judge it again | park a viewer for a join after one plain restart | `OpeningTest.itIsRefusedOnlyIfItNoLongerFits…` |

In the last row nobody has been answered, and in the one before it the answers are those of a request that took effect just before the cut.

## What would only make them rarer

None of these was built, apart from the one that says so.

- **Committing a fallback first** was [built and dropped](bugs/fallback-lost.md). It turns the second row into the third, and leaves a site above its link for as long as there is no quorum.
- **A mark in the machine's memory** would tell the forwarder's own disk from an old one when only its process has restarted. That leaves every reboot, which is the usual way to lose owner and forwarder together. A mark that was wrong once, as after a move to another forwarder and back, would lose admissions.
- **A disk at each agent** is one more copy, on a machine that is often the forwarder's.
- **Answering only once the controllers know of the delivery** turns the fourth row into the fifth, and doubles each request's round trips.
- **Answering "unknown" in the fifth row** makes the refusal true in name only, since the client asks anew and is refused. Released web players would repeat such a request for ever.

## Why all five are known issues again

The second reader, a model, accepts that what is delivered and what survives must differ at some k. But the brief's promises are about what is *acknowledged*, and a protocol may choose when it acknowledges.
The argument rules that out only by two premises about time: viewers must be told at once, and the site may not wait for them. In this round a fix that costs time still counts.

- **A raise** can be told only once a quorum knows of its delivery, with the old group kept meanwhile. What is then taken back was never acknowledged. `told-raise-is-taken-back.py` still fails.
- **A fallback** was not lost when it was committed first. That fix was built, and the fifth promise lets a site without a quorum keep its assignments.
- **A stored join** that nobody has heard of can be refused, once answers wait as above. The list prices that at a round trip. `successor-parks-for-a-stored-join.py` still fails, with no disk lost and no viewer silent. The mark in memory would mend that run too, and the ended cut after such a restart.
- **A delivered request** that is answered "unknown" gets no false answer. The checker reports today's refusal as a broken promise.

Three of the five, and most of a fourth, were then [mended](asking-the-viewers.md). The tests in the table above were replaced.
