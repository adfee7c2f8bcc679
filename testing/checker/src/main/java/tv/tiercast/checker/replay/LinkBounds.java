package tv.tiercast.checker.replay;

import tv.tiercast.checker.history.ReportBounds;

/**
 * Bounds on all that a viewer reported in some span of time, as {@link ReportBounds} defines them.
 *
 * @param missed the most, of any three reports in a row, that were not sent on time
 * @param probedKbps the least capacity that a paced screen stated from its probes, or {@link Integer#MAX_VALUE}
 */
public record LinkBounds(int leastKbps, int mostKbps, int lossPpm, int missed, boolean paced, int probedKbps) {
    public static final double THIN_HEADROOM = 2;
    private static final double HEADROOM = 1.33;

    /** For a viewer of whose reports the history says nothing. It proves neither a measurement nor the lack of one. */
    static final LinkBounds UNKNOWN = new LinkBounds(Integer.MAX_VALUE, Integer.MAX_VALUE, 0, Integer.MAX_VALUE, false);

    LinkBounds(int leastKbps, int mostKbps, int lossPpm, int missed, boolean paced) {
        this(leastKbps, mostKbps, lossPpm, missed, paced, Integer.MAX_VALUE);
    }

    static LinkBounds of(ReportBounds bounds) {
        return new LinkBounds(
                bounds.getLeastKbps(),
                bounds.hasMostKbps() ? bounds.getMostKbps() : Integer.MAX_VALUE,
                bounds.getLossPpm(),
                bounds.getMissed(),
                bounds.getPaced(),
                bounds.getProbedKbps() == 0 ? Integer.MAX_VALUE : bounds.getProbedKbps());
    }

    /** Whether a report can have reached the agent while it was fresh. */
    public boolean mayBeMeasured() {
        return mostKbps > 0;
    }

    /** Whether three reports in a row may have been lost or late. */
    public boolean missedAll() {
        return missed >= 3;
    }

    /** What a filter must find room for, with the most headroom that it may ask of so many reports. */
    public int sureKbps() {
        return (int) (leastKbps / (missed == 0 ? HEADROOM : THIN_HEADROOM));
    }

    /** Whether a report shows loss, or less than this rate. */
    public boolean showTroubleAt(long kbps) {
        return lossPpm > 0 || leastKbps < kbps;
    }

    /** With so many more missed of any three. */
    LinkBounds missing(int more) {
        return more == 0
                ? this
                : new LinkBounds(leastKbps, mostKbps, lossPpm, Math.min(3, missed) + more, paced, probedKbps);
    }

    /** The bounds on a line that this screen shares with a mate, which is measured whenever the mate is. */
    LinkBounds besideMate(LinkBounds mate) {
        return new LinkBounds(leastKbps, mostKbps, lossPpm, 0, paced, probedKbps).widen(mate);
    }

    LinkBounds widen(LinkBounds other) {
        return new LinkBounds(
                Math.min(leastKbps, other.leastKbps),
                Math.max(mostKbps, other.mostKbps),
                Math.max(lossPpm, other.lossPpm),
                Math.max(missed, other.missed),
                paced || other.paced,
                Math.min(probedKbps, other.probedKbps));
    }
}
