package tv.tiercast.agent.viewer;

import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.PackedRow;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;

/** The part of a {@link Session} that lies in its site's {@link SessionTable}: all that a survey or a usual report needs. */
class SessionRow extends PackedRow {
    // A survey reads as far as the viewer's id.
    private static final Layout LAYOUT = new Layout();
    private static final int FILTER = LAYOUT.addCells(LinkFilter.CELLS);
    private static final Column CHANNEL = LAYOUT.add(Integer.SIZE);
    private static final Column KBPS = LAYOUT.add(Integer.SIZE);
    private static final Column SURVEYED_LINK = LAYOUT.add(Integer.SIZE);
    private static final Column BRIEFED_AS_SILENT = LAYOUT.add(1);
    private static final Column RANK = LAYOUT.add(Byte.SIZE);
    private static final Column REQUEST_UNDER_WAY = LAYOUT.add(1);
    private static final Column UNLISTED = LAYOUT.add(1);
    private static final Column HAS_PORT = LAYOUT.add(1);
    private static final Column MAY_HOLD_UNDATED = LAYOUT.add(1);
    private static final Column PROVEN = LAYOUT.add(1);
    private static final Column SPARE_TICKET = LAYOUT.add(1);
    private static final Column CONTACT_CHANGED = LAYOUT.add(1);
    private static final int VIEWER = LAYOUT.addCells(1);
    private static final int KEY = LAYOUT.addCells(2);
    private static final int FINGERPRINT = LAYOUT.addCells(1);
    private static final int NUMBER = LAYOUT.addCells(1);
    private static final int HELD_NUMBER = LAYOUT.addCells(1);
    private static final int NEWEST_REPORT_MS = LAYOUT.addCells(1);
    private static final int NEWEST_MESSAGE_MS = LAYOUT.addCells(1);
    private static final int HEARD_AT_RUNNING_MS = LAYOUT.addCells(1);
    private static final Column HEARD_AT_REACH_MS = LAYOUT.add(Integer.SIZE);
    private static final int CLOCK = LAYOUT.addCells(ClockSync.CELLS);

    static final int CELLS = LAYOUT.cells();

    /** One that is pointed at row after row, and makes no objects. */
    static final class Cursor extends SessionRow {
        private final LinkFilter filter = super.filter();
        private final ClockSync clock = super.clock();

        Cursor() {
            super(0);
        }

        Cursor at(long[] cells, int at) {
            pointAt(cells, at);
            filter.pointAt(cells, at + FILTER);
            clock.pointAt(cells, at + CLOCK);
            return this;
        }

        @Override
        LinkFilter filter() {
            return filter;
        }

        @Override
        ClockSync clock() {
            return clock;
        }
    }

    /** A new viewer's, in an array of its own. */
    SessionRow(long viewer) {
        super(new long[CELLS], 0);
        setCell(VIEWER, viewer);
        new LinkFilter(cells(), FILTER).begin();
        new ClockSync(cells(), CLOCK).begin();
    }

    /** Takes its fields along. */
    final void moveTo(long[] cells, int at) {
        System.arraycopy(cells(), at(), cells, at, CELLS);
        pointAt(cells, at);
    }

    /** A view that lasts until a session is next added or forgotten, as is {@link #clock}. */
    LinkFilter filter() {
        return new LinkFilter(cells(), at() + FILTER);
    }

    ClockSync clock() {
        return new ClockSync(cells(), at() + CLOCK);
    }

    /** Whether the viewer is known to be at the {@link ViewerEndpoint} with this fingerprint. */
    final boolean isAt(long fingerprint) {
        return is(PROVEN) && fingerprint == cell(FINGERPRINT);
    }

    /** Puts the tag of the ticket in use after a datagram's body, and returns the whole length. */
    final int seal(byte[] datagram, int bodyEnd) {
        return Datagrams.seal(datagram, bodyEnd, cell(KEY), cell(KEY + 1));
    }

    /** Whether the key of the ticket in use sealed it. Call it only if there is a ticket. */
    final boolean hasSealed(byte[] datagram, int length) {
        return Datagrams.verify(cell(KEY), cell(KEY + 1), datagram, length);
    }

    final void setKey(DatagramKey key) {
        setCell(KEY, key.k0());
        setCell(KEY + 1, key.k1());
    }

    /** Whether the ticket in use may not be the one that governs, and so may stop being honoured at any moment. */
    final boolean usesSpareTicket() {
        return is(SPARE_TICKET);
    }

    final void setUsesSpareTicket(boolean spare) {
        set(SPARE_TICKET, spare);
    }

    final void setHasPort(boolean hasPort) {
        set(HAS_PORT, hasPort);
    }

    final boolean hasPort() {
        return is(HAS_PORT);
    }

    /** False only if its filter has no report of unknown age, so that a survey need not fetch the {@link Session}. */
    final boolean mayHoldUndated() {
        return is(MAY_HOLD_UNDATED);
    }

    final void setMayHoldUndated(boolean value) {
        set(MAY_HOLD_UNDATED, value);
    }

    final long viewer() {
        return cell(VIEWER);
    }

    final boolean isMember() {
        return channel() != 0;
    }

    /** 0 if it holds nothing. */
    final int channel() {
        return get(CHANNEL);
    }

    /** The tier that it holds; 0 for none. */
    public final int kbps() {
        return get(KBPS);
    }

    final void setTier(int channel, int kbps) {
        set(CHANNEL, channel);
        set(KBPS, kbps);
    }

    /** Only one that may change its ladder counts, since a survey must then leave it out. */
    final boolean requestUnderWay() {
        return is(REQUEST_UNDER_WAY);
    }

    /** A request starts or is settled, so the next survey lists the viewer. */
    final void onRequest(boolean underWay) {
        setRequestUnderWay(underWay);
        set(UNLISTED, true);
    }

    final void setRequestUnderWay(boolean value) {
        set(REQUEST_UNDER_WAY, value);
    }

    /** That of its present assignment. */
    final long number() {
        return cell(NUMBER);
    }

    final void setNumber(long value) {
        setCell(NUMBER, value);
    }

    /** The newest that it has confirmed. */
    final long heldNumber() {
        return cell(HELD_NUMBER);
    }

    final void setHeldNumber(long value) {
        setCell(HELD_NUMBER, value);
    }

    final int rank() {
        return get(RANK);
    }

    final void setRank(int value) {
        set(RANK, value);
    }

    final int surveyedLink() {
        return get(SURVEYED_LINK);
    }

    final void setSurveyedLink(int value) {
        set(SURVEYED_LINK, value);
        set(UNLISTED, false);
    }

    /** Whether the next survey must list the viewer, whatever its state. */
    final boolean isUnlisted() {
        return is(UNLISTED);
    }

    /** Whether the standbys were last told that its claim is running out. */
    final boolean briefedAsSilent() {
        return is(BRIEFED_AS_SILENT);
    }

    final void setBriefedAsSilent(boolean value) {
        set(BRIEFED_AS_SILENT, value);
    }

    /** Whether more than a Hello has shown the ticket in use. */
    final boolean proven() {
        return is(PROVEN);
    }

    final void setProven(boolean value) {
        set(PROVEN, value);
    }

    final boolean contactChanged() {
        return is(CONTACT_CHANGED);
    }

    final void setContactChanged(boolean value) {
        set(CONTACT_CHANGED, value);
    }

    /** That of its {@link ViewerEndpoint}. */
    final long fingerprint() {
        return cell(FINGERPRINT);
    }

    final void setFingerprint(long value) {
        setCell(FINGERPRINT, value);
    }

    final long newestReportMs() {
        return cell(NEWEST_REPORT_MS);
    }

    final void setNewestReportMs(long value) {
        setCell(NEWEST_REPORT_MS, value);
    }

    final long newestMessageMs() {
        return cell(NEWEST_MESSAGE_MS);
    }

    final void setNewestMessageMs(long value) {
        setCell(NEWEST_MESSAGE_MS, value);
    }

    final long heardAtRunningMs() {
        return cell(HEARD_AT_RUNNING_MS);
    }

    final void setHeardAtRunningMs(long value) {
        setCell(HEARD_AT_RUNNING_MS, value);
    }

    /** The low half of the {@link ReachClock}, so only differences mean anything. */
    final int heardAtReachMs() {
        return get(HEARD_AT_REACH_MS);
    }

    final void setHeardAtReachMs(int value) {
        set(HEARD_AT_REACH_MS, value);
    }
}
