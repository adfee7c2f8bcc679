# A dip that had ended went on binding beside a stopped monitor

**Found by** the `ledger` tester, a model, with `ended-dip-binds-for-ever.py`.

**How it showed.** One of two monitors had stopped, with an ample reading that was the lower one. The other read 0, and the forwarder died before it had saved that. After the restart the link was back, but everyone stayed parked for good.

**Cause.** An agent lets a reading from the disk replace a measured one only under a later stamp. The stamp rises when the lowest reading changes, and this forwarder had never had the dip, so to it nothing had changed.

**Weighed.** Raising the stamp when an agent hands its readings back would mend the owner. A standby that connects after the opening hands nothing back, so it would keep the dip, and fall back for it.

**Fix.** With an assumed reading, the forwarder names the monitors that have spoken since its start. An agent drops a measured reading whose own monitor is among them.

**Test.** `StoppedMonitorTest.aDipThatTheDiskLacksEndsWhenItsMonitorSpeaks`.
