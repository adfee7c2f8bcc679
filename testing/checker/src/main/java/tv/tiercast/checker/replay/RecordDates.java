package tv.tiercast.checker.replay;

import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Tells how early a record may have been planned. Where no fault explains a delay, the record's own time of day shows it,
 * against the quickest record since the last fault, which may have changed the leader or its clock, or else
 * against the newest of its own install.
 */
final class RecordDates {
    private final ReplayedSite site;

    /** The least by which the forwarder's acceptance was ahead of a record's time of day. */
    private long quickestUs = Long.MAX_VALUE;

    private long lastUs = Long.MIN_VALUE / 2;

    RecordDates(ReplayedSite site) {
        this.site = site;
    }

    /** @param newestWallMs of the records that were installed with it, none of which was planned after the install */
    long plannedAfterUs(SiteRecord record, long acceptedUs, long newestWallMs) {
        boolean comparable = record.getWallMs() != 0 && site.outages().calm(lastUs, acceptedUs);
        lastUs = acceptedUs;
        long tookUs = acceptedUs - record.getWallMs() * 1_000;
        quickestUs = comparable ? Math.min(quickestUs, tookUs) : Long.MAX_VALUE;
        if (record.getWallMs() == 0) {
            return History.NEVER_US;
        }
        long lateUs = tookUs - Math.min(quickestUs, acceptedUs - newestWallMs * 1_000);
        return acceptedUs - lateUs - Outages.TRANSIT_US / 2;
    }
}
