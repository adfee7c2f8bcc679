# A ticket renewed during a cut-off is forgotten with the owner, and its viewer is shut out for good

**Found by** the tester `players`, a model, as players-8. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** wrong answer. An admitted viewer gets 401 for every call, also after the site is back. It believes in 7,800 while the site has moved it to 2,000.
- **Promise:** V10, V11, security.md (the governing ticket may watch on after it has ended), G3, G21.
- **Takes:** a cut-off in which the viewer shows a renewed ticket and that ticket expires, and then the owner's death. A live standby does not help (`--standby`).
- **Cause:** the governing term reaches the next agent only through the ledger, and `PriorityKeeper.advance` cannot run while cut off. Neither the forwarder's note nor the brief makes it govern, so `Entitlement.honours` falls back on `session.isRecorded`, which is the first ticket.
- **Script:** `renewal-in-a-cut-off-is-forgotten.py`
