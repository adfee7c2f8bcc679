package tv.tiercast.agent.site;

import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.site.Digest;

/**
 * The best that an agent knows of its site's link. A reading that the forwarder only assumes may be from an old disk, so
 * the site never acts on it by itself, and the controllers judge it against their ledger.
 */
final class KnownReading {
    private LinkCapacity reading = LinkCapacity.newBuilder().setAssumed(true).build();

    private Budget unseen = Budget.getDefaultInstance();

    /**
     * The ledger's reading stands in for a monitor that the forwarder has lost with its disk, until it gets the ledger.
     *
     * @param budget the ledger's, if the forwarder's table may be an old one and has another reading; otherwise empty
     * @return whether that is news
     */
    boolean takeUnseen(Budget budget) {
        boolean news = !budget.equals(unseen);
        unseen = budget;
        return news;
    }

    /** An assumed reading replaces a measured one only if a monitor has changed it since. */
    void take(LinkCapacity next) {
        if (!next.getAssumed() || reading.getAssumed() || next.getChangedWallMs() > reading.getChangedWallMs()) {
            reading = next;
        }
    }

    boolean isAssumed() {
        return reading.getAssumed();
    }

    /** {@link Long#MAX_VALUE} unless a monitor has measured a limit. */
    long measuredKbps() {
        return isUnseenLowest() ? unseen.getLinkKbps() : ownKbps();
    }

    private long ownKbps() {
        return reading.hasKbps() && !isAssumed() ? reading.getKbps() : Long.MAX_VALUE;
    }

    private boolean isUnseenLowest() {
        return !isAssumed()
                && unseen.hasLinkKbps()
                && !unseen.getLinkMonitor().isEmpty()
                && unseen.getLinkKbps() < ownKbps()
                && !reading.getAll().getMonitorList().contains(unseen.getLinkMonitor());
    }

    /** @param countedKbps what the site makes of the measured readings */
    void describeIn(Digest.Builder digest, long countedKbps) {
        long kbps = isAssumed() && reading.hasKbps() ? reading.getKbps() : countedKbps;
        if (kbps != Long.MAX_VALUE) {
            digest.setLinkCapacityKbps(kbps);
        }
        digest.setLinkMonitor(isUnseenLowest() ? unseen.getLinkMonitor() : reading.getMonitor());
        if (reading.getUplinkKbps() > 0 && !isUnseenLowest()) {
            digest.setLinkShare((double) reading.getKbps() / reading.getUplinkKbps());
        }
        digest.setLinkAssumed(isAssumed());
        if (reading.hasReplaces()) {
            digest.setLinkReplaces(reading.getReplaces());
        }
    }
}
