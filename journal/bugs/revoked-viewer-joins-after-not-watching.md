# A revoked or stopped viewer is admitted after the operator has been told `not_watching` or `in_force`

**Found by** the tester `witness`, a model, as witness-5. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** wrong answer, and a hole (the revoked viewer watches on for as long as it likes).
- **Promise:** security.md, "A revoked viewer ... can neither join nor change channel"; api.proto, IN_FORCE: "the site judges the viewer's requests by it", NOT_WATCHING: "it holds for the viewer's next join"; promise 4.
- **Takes:** one ordinary fault that makes a request wait in the agent: here the link to the forwarder is reset, and is down for under a second. The override comes in that time.
- **Seen:** all four calls are confirmed. 0.3 s *after* that, the revoked viewer's join and another's channel change are ADMITTED and stay; the stopped viewer is ADMITTED and gets video for 0.3 s; a viewer that was made `basic` is planned as `critical`, and a `premium` one falls from 5000 to 400 for it, for 5 s. No order of the calls explains this: if the joins came first, `not_watching` is false.
- **Cause:** `RequestDesk.onNew` alone looks at `keyring.lapsed` and the override, and fixes `PendingRequest.priority`. `AgentRequestQueue.dispose`, and `onOpened`, which plans requests anew, do not look again. The summary reports the keys' version at once, and `PriorityCalls.stateOf` ignores `misranked` for a viewer without a place, or one that already has the wanted priority. (A join that is already stored is rightly answered `pending`.)
- **Script:** `revoked-viewer-joins-after-not-watching.py` (control: same fault, with the requests made after the overrides).
