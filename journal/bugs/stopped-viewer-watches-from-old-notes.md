# A stopped viewer watched on from a relay's old notes

**Found by** the `screens` tester, a model, with `stopped-viewer-watches-on-from-old-notes.py`.

**How it showed.** A box and a phone were stopped while no relay ran, and the agent restarted. The returning relay showed both their programme for good.

**Cause.** The relay believed the noted place until an assignment replaced it. An agent with no trace of the session sends none.

**Fix.** A refusal that comes without an assignment ends the noted place. A welcome cannot, since an agent may give that before it has read its table. For the same reason `FORWARDER_DOWN`, `CUT_OFF` and `OVERLOAD` do not count, so the place lasts until those pass.

**Test.** `PhonesTest.aPlaceFromOldNotesEndsWithARefusalThatBringsNone`.
