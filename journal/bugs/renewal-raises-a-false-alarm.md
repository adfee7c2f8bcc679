# A timely renewal raised the critical alarm `certificate`

**Found by** CI, in `EnrolmentIT`, which cost a whole landing. The test had failed so once before, and its certificates were then lengthened to 60 s. We put the 30 s back without having mended the cause, on the strength of one pass.

**How it showed.** The forwarder said that its agent's certificate would expire in 7 s. The agent had held its next one for some seconds.

**Cause.** A certificate of 30 s falls due with 14 s left, and is overdue with 8 s left. In those 6 s the machine must ask, the node must read the file, and its links are replaced at one a second, each with an overlap of 2 s.
The alarm named any overdue certificate on any open link, even one that was on its way out. The test looks at the alarms once, so it failed only if it looked just then.
The pace has a worse side, which no run had shown: nineteen links take nineteen seconds, so a short certificate would expire under the last of them, and cut them.

**Fix.** An enrolled peer that has shown its next certificate raises no alarm for the last. Offline keys still do, since one name may be on two machines, of which only one was renewed.
And links wait for their turn only if the old certificate has over a minute left.

**A fix that we rejected.** Refusing lives of under two minutes would have hidden both faults, and changed the test's timing again.

**Test.** `LinkGuardTest`. `EnrolmentIT` is unchanged. A copy of it that looked five times a second for a minute saw the alarm 26 times before the fix, and never after.

**Cost.** A renewal in a certificate's last minute dials all of a node's links at once.
