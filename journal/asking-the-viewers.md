# Asking the viewers

After a forwarder's restart, nobody knows whether its disk is an old one. So the records that are stored, but that the table lacks, may or may not have been delivered and told. [Five bugs](what-no-opening-can-know.md) came from guessing. The `chain` fixer, a model, replaced the guess by three rules.

1. **An admission waits until a quorum knows of its delivery.** A joiner also hears of its place only then. So an opening may withdraw any join that neither the table nor the log's base has.
2. **A member says whether it has heard of its move.** Each of its messages already bears its `held_number`. An opening with moves in doubt listens for up to 1.5 s. It takes back the moves of those who have not heard, and keeps the others'.
3. **A withdrawn request is never called refused.** The ledger remembers it, and the answer is `PENDING` with `AGENT_CHANGED`, at which released clients ask anew. By HTTP that has the status 409, since a player repeats a 202 for ever.

## Why moves do not wait for the quorum too

The lead proposed that, and it was worked out on paper only. A delivery closes the member's old group, at once or within 2 s. If the site is cut off just then, one fault leaves the viewer listening to nothing, so the move must be undone on a timer.
The forwarder would have to do that, since the agents may be gone. It must then know whether the viewer was told, which takes a second write before the telling. Every swap would be dark for a round trip and that write, and behind controllers that are slower than the timer no move would ever stand.

It would also leave the case below, for a lost disk. It would close it for a disk that was kept, so we do not call that case a limit.

## The silent member

A told move must survive the loss of the site, so some message to the controllers makes it survive, and the telling follows the answer. Lose that answer, and the site at rest must deliver the old group, since its viewer knows no other.
Now lose the site in both histories. The controllers hold the same bytes. The viewer listens to the new group in one and to the old group in the other, and may not be given both for over 2 s. Until it speaks, either choice is wrong in one of them.
The README lists both sides.

The first version kept every silent member's move. That gave a silent viewer a raise that was never delivered after a plain restart, which no release had done, and it needed a looser fuzzer and a looser `LateRecordsTest`.
We now guess by the evidence. If the log's base or another viewer's number is ahead of the table, the disk was lost, so a stored raise was most likely delivered, and it stands. Otherwise the disk is most likely the forwarder's own, and the raise is taken back, as before.
Lowerings and channel changes stand in both cases, as before. So just one guess has turned: a silent viewer's undelivered raise, after a disk that is known to be lost.

## The lost fallback

It stays open. A site without a quorum that fits a shrunken link closes groups, so it must tell their viewers, and only the site knows of that. Lose the site's memory after the dip has ended, and the survivors hold what they would have held without the dip.

- **Committing first** closes it, and was [built before](bugs/fallback-lost.md). A site then stays above its link for as long as it has no quorum, which the lead ruled out. The brief's fifth promise would allow it, so this is a choice and no proof.
- **Telling only after a second copy** leaves viewers in closed groups whenever the standby is down, or ends its wait and loses the same.
- **Viewers' numbers** show that a fallback was lost, but not its tiers. A viewer that speaks is measured and told anyway, and the harm is to those that do not.

## Cost

- `ADMITTED` takes a second commit, and so does a join's picture. A channel change's picture and a cut take as long as before.
- Each install with an admission is followed by an append, which gathers like others behind busy controllers.
- An opening with a silent member's move in doubt is 1.5 s late, and so is a cut that it must make.

## What was red, and why

The first version stayed unlanded for a session. All three of its red seeds were the checker's, which takes the whole log as committed before it judges an opening.

- In `default` 32 and `fallback` 14 it still counted the tier of a withdrawn channel change as the viewer's own, so staying put looked like a raise. The first guess, that it forgot to reset the committed place, was wrong.
- In `fallback` 17 a channel change had been delivered, unheard, and lost with the disk. Going back from it looked like a request that the opening carried out.

The Spin model missed three planted bugs, since its only request was a join, which is now always withdrawn. With `SILENT` the request is a silent member's channel change, which brings two of them back.
The third, a cut from the tail, is caught by a new assertion that no request is refused after its delivery.

## Tests that changed

- `RequestsTest`, `ReopeningTest`, `LateRecordsTest`, `LongTailTest` and `SlowSyncTest` timed `ADMITTED`. Their limits now hold for the new channel or the delivery, and the answer gets one more commit. `SlowSyncTest` leaves out the time for which a viewer's previous request awaited that commit.
- A second case of `LongTailTest` had passed with both commits in its old limit, until CI played it on later code. It now has the same form.
- `LoweringTest` allowed an opening to take back a raise that was heard. Its viewers now miss that raise, and the checker reports one that they have heard.
- `AgentFailoverTest.aTakeoverMovesNobodyAtASettledSite` keeps its seed and its times. With slower joins its site makes two late raises even without a takeover, so it now allows just the moves of that run.
- Both checkers accept that an opening undoes a request which a lost disk had delivered, if its viewer had heard neither the place nor a final answer. The lab's accepts the same for a lowering, and lets an opening drop a stored move that was never delivered. `JudgedOpeningsTest` shows the edges of that.
- `OpeningTest` and `VoidingTest` expect a withdrawal where they expected a stored join to be carried out or refused.
- `PlantedChainBugTest` forges receipts, which must now name a base before anyone is admitted.

With the old rules put back by hand, all six cases of `RecordsInDoubtTest`, 17 of `OpeningTest`, the fuzzer and the test of the 409 fail.
