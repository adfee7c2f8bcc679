# An RTP box froze when the relay's notes were lost

**Found by** the model that fixed [the numbers at a takeover](rtp-numbers-start-again.md), and left as an expected failure. The `homes` tester, a model, showed the same when a port left the bridge for a moment (`rtp-box-freezes-after-its-port-rejoins.py`).

**How it showed.** If relay and forwarder failed together, as in any restart of the machine, the numbers began at 0. ffmpeg drops whatever is up to 32,768 behind its last datagram, so half of all boxes stood still, for up to a minute at 6 Mbit/s.

**Cause.** The numbers lived only in the memory of those two processes.

**Fix.** The relay need not know where a box stands. It sends from 0, leaps a third of the way round after 0.8 s, and once more 0.8 s later. One of the three runs lies ahead of any box, and a box that follows one follows the next. RFC 3550's receivers take each leap for a restart. Only streams without a known number do this, and only if they begin with a line's first queries.

| Other way | Why it lost, on reading |
|---|---|
| Give the standby the notes too | They grow stale while the forwarder is down, and a restart takes both relays. |
| Numbers in a shared file | It needs a folder, and is stale after a power cut. |
| Leap at once, with empty datagrams | ffmpeg queues what follows a gap for a while, and judges the next leap by its old number. |

**Cost.** Such a box may wait 1.6 s, and may lose a datagram at each leap. So may one that first joins within 1.5 s of a relay's start.

With forwarder and relay killed together, packets paused for 3.5 s and ffmpeg stood still for 4.4 s, in one run.

**Test.** `UnusualBoxesTest.withoutTheLastRelaysNotesRtpNumbersFindABoxWhereverItStands`. The expected failure had demanded numbers that never go back, which no relay without a memory can give. The new test demands that a box at any number is reached within 3 s.
