# A link reading that was 13 s old parked viewers

**Found by** the `site` tester, a model.

**How it showed.** The link dipped for 0.3 s while the monitor could not reach the forwarder. 12.8 s later, after the monitor had dialled again and reported the whole link, two of three viewers were parked. With the forwarder paused for 2 s, a dip that had ended 1.5 s before did the same (`ended-dip-after-forwarder-pause`).

**Cause.** The monitor's kernel went on retransmitting what was queued on the closed link. A reading had no date, so the forwarder took each as the present one, and passed every one of a burst on. The agent fell back for the low one before it read the next.

**Fix.** A reading bears the forwarder's time, and is dropped if it took over 1 s. The forwarder acts on readings only after the frames that came with them. A monitor's [newer link fences its older ones](standby-lost-after-partition.md), which also covers monitors of 0.4.0. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `LinkReadingsTest.aLateReadingIsDropped`, `aMonitorsOldLinkIsNotBelievedOnceItHasANewOne` and `aDipThatEndedDuringAPauseIsNotPassedOn`.
