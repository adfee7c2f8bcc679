# Boxes and phones on one channel counted once, and overfilled their line

**Found by** the `clients` tester, a model, with `two-addresses-of-a-channel-overfill-a-line.py`, and by the `players` tester, a model, with `phones-on-one-channel-overfill-port.py`.

**How it showed.** Two boxes on "Sport SD" and "Sport HD" were sent 3,700 kbit/s on a line of 3,000. Five phones on one channel were sent 4,900 through a port of 3,000.

**Cause.** Lines and ports count each group once, as a bridge sends it. A relay sends each screen a stream of its own.

**Fix.** The agent already knew from the Hello which viewers are relayed. In the line's division such a screen now has a feed of its own in place of its channel, and `LineLimit` names it to the planner. The uplink still counts the group once.

Two ways inside the relay lost, on reading. Reporting a line's rate divided by its copies ignores priorities, and is wrong for its other channels. Refusing a second address does nothing for phones, and the relay does not know a port's rate.

**Cost.** A new owner at first learned who is relayed only from each Hello, which was [another bug](new-agent-forgets-relayed-copies.md). The forwarder's room for such a client's handoff still counts relayed mates once.

**Test.** `RelayedScreensTest`.
