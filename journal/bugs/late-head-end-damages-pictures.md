# The lab's head-end damages pictures after a stall

**Found by** a CI run of `73d5d22a`, in `VideoIT`. It is a fault of the lab.

**How it showed.** A forwarder's restart was charged 2.71 s of damage for each screen, against a limit of 2.4. The first guess was that the restarted forwarder had dropped groups. But the box's strip had four bouts of damage, of which two came before the kill, and 50 s of damage belonged to no incident.

**Cause.** The head-end had run up to 76 ms late. It then sent all that it owed at once, into a queue of 20 ms. Each such burst lost packets of every channel, and each loss costs a screen up to a second. The report knew of this, and printed a warning.

**Proof.** The demo was played while the head-end's process was paused nine times for 70 ms. That gave the same strip, and 23.8 s of unexplained damage.

**Fix.** `PlayClock` sends at most 10 ms of stream in a turn, and catches up an eighth faster than real time. The same pauses then cost 1.2 s, on three crowded cores. The warning is gone, and `VideoIT` is unchanged.

**Test.** `PlayClockTest`. It came with the class, so the runs above are the ones that were seen failing.

**Cost.** After a stall the streams stay late for eight times its length.

## It came back as a restart's damage

On a machine with three times as much work as cores, a restart was charged 3.6 s and no cut was charged anything. That looked like a bridge that stops three seconds after its forwarder, but a forwarder that was down for 8 s cost no frame.

**Cause.** A head-end that gets a turn less often than every 10 ms falls ever further behind, by seconds. The report still dated each frame by the lab's clock. A cut's damage so seemed to come before the cut, and the frames that were never sent counted against the last restart. The figure for the lag gave only the longest turn, 172 ms.

**Fix.** `HeadEndLag` notes how far behind it is, and the report dates frames by that. The figure is now that lag.

**Proof.** The demo was played with the head-end paused for 40 ms in every 70, which left it 17.6 s behind. The old report charged a restart 6.6 s and a cut's move 0 s. The new one charged 0 s and 1.0 s. `HeadEndLagTest` has the arithmetic.
