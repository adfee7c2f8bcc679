# A revoked or stopped viewer is admitted after the operator has been told `not_watching` or `in_force`

**Found by** the tester `witness`, a model, as witness-5. The list is its report.

- **Harm:** wrong answer, and a hole (the revoked viewer watches on for as long as it likes).
- **Promise:** security.md, "A revoked viewer ... can neither join nor change channel"; api.proto, IN_FORCE: "the site judges the viewer's requests by it", NOT_WATCHING: "it holds for the viewer's next join"; promise 4.
- **Takes:** one ordinary fault that makes a request wait in the agent: here the link to the forwarder is reset, and is down for under a second. The override comes in that time.
- **Seen:** all four calls are confirmed. 0.3 s *after* that, the revoked viewer's join and another's channel change are ADMITTED and stay; the stopped viewer is ADMITTED and gets video for 0.3 s; a viewer that was made `basic` is planned as `critical`, and a `premium` one falls from 5000 to 400 for it, for 5 s. No order of the calls explains this: if the joins came first, `not_watching` is false.
- **Cause:** `RequestDesk.onNew` alone looks at `keyring.lapsed` and the override, and fixes `PendingRequest.priority`. `AgentRequestQueue.dispose`, and `onOpened`, which plans requests anew, do not look again. The summary reports the keys' version at once, and `PriorityCalls.stateOf` ignores `misranked` for a viewer without a place, or one that already has the wanted priority. (A join that is already stored is rightly answered `pending`.)
- **Script:** `revoked-viewer-joins-after-not-watching.py` (control: same fault, with the requests made after the overrides).

**Fix.** There are two halves, since a request that has been given to the planner cannot be called back.

- A request keeps its ticket. The queue refuses it whenever that has lapsed: while it waits, and when an opening would have it planned anew. It is ranked as it starts.
- A request remembers the override under which it was ranked. While that is no longer the viewer's, the summary lists the viewer as misranked, and the API says `pending` for every kind of override. The flag has moved from the viewer's trace to the reply, since a viewer that is joining has no trace.

**Cost.** A request whose ticket expires while it waits is now refused. Every override is `pending` while its site is being opened, or has 256 misranked viewers.

**Tests.** `PriorityChangeTest.aWaitingRequestIsRefusedOnceItsViewerIsRevoked` and `aWaitingRequestIsPlannedAtThePriorityThatItsViewerHasByThen` were seen to fail without the fix, and `PriorityCallsTest.aRevocationIsPendingWhileAnEarlierRequestMayStillBeAdmitted` with its half taken out. `aJoinThatWasUnderWayBeforeARevocationIsCalledMisrankedUntilItIsSettled` and `SiteQueriesTest` guard the hops between. The refusal at an opening has no test of its own.
