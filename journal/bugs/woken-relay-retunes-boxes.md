# A replaced relay that woke changed boxes' channels

**Found by** the `homes` tester, a model, with `woken-relay-retunes-boxes.py` and `woken-relay-costs-a-box-its-channel.py`.

**How it showed.** At SIGCONT, boxes were moved to a channel that they had passed during the pause. At a full site one never got its own back.

**Cause.** The woken relay read the IGMP that had waited in its socket, and asked the agent before the forwarder had told it to stand by. Only the sending of video waited after a stall.

**Fix.** After 400 ms without a beat, `StallGuard` lets no new request out until the forwarder has answered a later beat. Beats are numbered for that, since an order from before the stall may wait in the socket too. A fixed wait would be too short on a busy machine, or delay every channel change after a long collection.

The first script now finds nothing in four wakings. Its relays had to run without `--http`, since one that hangs with phones is now killed.

**Cost.** Where the forwarder is away or is of 0.6.0, requests wait 3 s after a stall.

**Test.** `UnusualBoxesTest.aReplacedRelayThatWakesAsksForNothing`.
