package tv.tiercast.core.link;

/** Which of the loss in a viewer's reports is its own: what is left when the {@link UpstreamLoss} is taken off. */
abstract class LossWindow extends ReportWindow {
    /** A paced stream that loses this much, and arrives below its rate, does not fit. */
    static final int OVERFLOW_LOSS_PPM = 20_000;

    /** A paced viewer whose group keeps losing more is lowered, if nothing else would make its uplink fit. */
    private static final int MOST_UPSTREAM_OVERFLOW_PPM = 50_000;

    /** The second before a report, and what its date may be off by. */
    static final long REPORT_COVERS_MS = 1_200;

    /** A player's second is not the forwarder's, and holds other packets, so it may show this many times the loss. */
    private static final double MARGIN = 1.25;

    private static final long PPM = 1_000_000;
    private static final int UPSTREAM_UNIT_PPM = 16;

    /** The fresh reports' loss is of a time for which nothing can be taken off. */
    private static final Column UNEXPLAINED = LAYOUT.add(1);

    /** Its only report shows loss, and the forwarder's figure for it is still to come. */
    private static final Column AWAITS_FIGURE = LAYOUT.add(1);

    /** The same for its newest report, of however many. */
    private static final Column LACKS_NEWEST_FIGURE = LAYOUT.add(1);

    // A report of its present group is of an overflow, and the forwarder has measured one for seconds.
    private static final Column LASTING_OVERFLOW = LAYOUT.add(1);
    private static final Column LASTING_DEEP_OVERFLOW = LAYOUT.add(1);

    /** See {@link UpstreamLoss#isJudged}. */
    private static final Column JUDGED = LAYOUT.add(1);

    /** What was lost upstream for each fresh report, in 16 bits, the newest lowest. */
    private static final int UPSTREAM = LAYOUT.addCells(1);

    private static final int MOVED_MS = LAYOUT.addCells(1);

    LossWindow(long[] cells, int at) {
        super(cells, at);
    }

    /** Reports up to a second from now may be of another group. */
    final void changedGroup(long nowMs) {
        setCell(MOVED_MS, nowMs);
    }

    final long movedMs() {
        return cell(MOVED_MS);
    }

    /** Looks up what was lost upstream of the fresh reports. Call it before asking about their loss. */
    final void attribute(UpstreamLoss upstream, int channel, int kbps, int count) {
        int mostPpm = 0;
        long units = 0;
        boolean overflows = false;
        for (int i = 0; i < count; i++) {
            if (lossPpm(i) > 0) {
                long atMs = measuredMs(i);
                boolean ofThisGroup = atMs - REPORT_COVERS_MS > cell(MOVED_MS);
                long ppm = ofThisGroup ? upstream.worstPpm(channel, kbps, atMs) : upstream.worstPpm(atMs);
                units |= ((ppm + UPSTREAM_UNIT_PPM - 1) / UPSTREAM_UNIT_PPM) << (i * Short.SIZE);
                mostPpm = Math.max(mostPpm, lossPpm(i));
                overflows |= ofThisGroup && has(i, OVERFLOW) && !upstream.isJudged();
            }
        }
        setCell(UPSTREAM, units);
        set(JUDGED, upstream.isJudged());
        set(LASTING_OVERFLOW, overflows && upstream.keepsLosing(channel, kbps, OVERFLOW_LOSS_PPM));
        set(LASTING_DEEP_OVERFLOW, overflows && upstream.keepsLosing(channel, kbps, MOST_UPSTREAM_OVERFLOW_PPM + 1));
        set(LACKS_NEWEST_FIGURE, mostPpm > 0 && upstream.lags(newestArrivedMs()));
        set(AWAITS_FIGURE, count == 1 && is(LACKS_NEWEST_FIGURE));
        set(UNEXPLAINED, mostPpm > 0 && (is(AWAITS_FIGURE) || !isConfirmed(upstream, mostPpm, count)));
    }

    /** Whether two reports from times with figures show about as much loss as any. */
    private boolean isConfirmed(UpstreamLoss upstream, int mostPpm, int count) {
        int known = 0;
        int confirming = 0;
        for (int i = 0; i < count; i++) {
            if (!upstream.isUnknownAt(measuredMs(i))) {
                known++;
                confirming += 2L * lossPpm(i) >= mostPpm ? 1 : 0;
            }
        }
        return known == count || confirming >= 2;
    }

    final boolean lacksNewestFigure() {
        return is(LACKS_NEWEST_FIGURE);
    }

    /** Whether its tier must wait for a verdict on its loss. */
    final boolean awaitsVerdict(int count) {
        return is(AWAITS_FIGURE) || (is(UNEXPLAINED) && !has(0, CAPACITY) && anyHas(count, OVERFLOW));
    }

    /** Whether its stream keeps overflowing upstream, by so much that a lower tier must be tried. */
    final boolean overflowsUpstream(boolean afterRaise) {
        return !is(UNEXPLAINED) && is(afterRaise ? LASTING_OVERFLOW : LASTING_DEEP_OVERFLOW);
    }

    /** Whether a higher tier of its channel would overflow too, with nothing to stop that. */
    final boolean overflowBarsTrial(int count) {
        return is(JUDGED) ? anyOverflowsOwnLine(count) : anyHas(count, OVERFLOW);
    }

    final boolean anyOverflowsOwnLine(int count) {
        for (int i = 0; i < count; i++) {
            if (overflowsOwnLine(i)) {
                return true;
            }
        }
        return false;
    }

    /** The loss events of its own that every one of the newest reports shows. */
    final int ownEventsPpm(int count) {
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            // What a stream loses by not fitting its line says nothing about how a lower tier would fare.
            least = Math.min(least, has(i, OVERFLOW) ? 0 : ownPpm(i) / burstPackets(i));
        }
        return least;
    }

    /** Whether one of the newest reports shows loss, whoever's it is. */
    final boolean showsLoss(int count) {
        for (int i = 0; i < count; i++) {
            if (lossPpm(i) / burstPackets(i) >= LinkState.LEAST_LOSS_PPM || has(i, OVERFLOW)) {
                return true;
            }
        }
        return false;
    }

    final boolean overflowsOwnLine(int index) {
        return has(index, OVERFLOW) && ownPpm(index) > 0;
    }

    /** The share that it lost of the packets that reached the site. */
    final int ownPpm(int index) {
        long upstreamPpm = (cell(UPSTREAM) >>> (index * Short.SIZE) & 0xFFFF) * UPSTREAM_UNIT_PPM;
        return is(UNEXPLAINED) || lossPpm(index) <= MARGIN * upstreamPpm
                ? 0
                : (int) ((lossPpm(index) - upstreamPpm) * PPM / (PPM - upstreamPpm));
    }
}
