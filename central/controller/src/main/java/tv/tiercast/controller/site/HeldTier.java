package tv.tiercast.controller.site;

import tv.tiercast.protocol.site.Mend;

/** What one viewer holds of the channel that the ledger has it on: the site's table, corrected by the moves after it. */
final class HeldTier {
    private static final int UNKNOWN = -1;

    private final int channel;
    private final InstalledVersions.Span span;
    private boolean holdsChannel;
    private int firstKbps;
    private int dueKbps;
    private int mostKbps;
    private long lastVersion;
    private boolean guessForgotten;

    HeldTier(int channel, int tableChannel, int tableKbps, InstalledVersions.Span span) {
        this.channel = channel;
        this.span = span;
        start(tableChannel == channel, tableChannel == channel ? tableKbps : UNKNOWN);
    }

    /** Takes the viewer's moves in order, and ignores one that it has had. */
    void take(ViewerHistory.Move move) {
        if (move.version() <= lastVersion) {
            return;
        }
        lastVersion = move.version();
        boolean delivered = span.mayHaveDelivered(move.version());
        if (move.version() <= span.least()) {
            start(move.channel() == channel, move.channel() == channel ? move.kbps() : UNKNOWN);
        } else if (holdsChannel && !delivered) {
            return;
        } else if (move.channel() != channel) {
            start(false, UNKNOWN);
        } else if (move.requested()) {
            start(false, move.kbps()); // a request may be given a guess
        } else if (dueKbps == UNKNOWN) {
            // The move before this one is forgotten. After a witnessed table it was a request, so this is a guess too.
            dueKbps = move.kbps();
            mostKbps = move.noRise() || span.evidence() == InstalledVersions.Evidence.WITNESSED ? move.kbps() : 0;
            firstKbps = mostKbps;
            guessForgotten = span.evidence() == InstalledVersions.Evidence.WITNESSED;
        } else if (guessForgotten) {
            // The first move that is remembered may be a dip that later records undid.
            dueKbps = Math.max(firstKbps, move.kbps());
            mostKbps = dueKbps;
        } else if (delivered) {
            dueKbps = move.version() <= span.due() ? move.kbps() : dueKbps;
            // Where the last moments are all that is in doubt, a dip that a later record undid counts for nothing.
            boolean vouched = span.evidence() == InstalledVersions.Evidence.VOUCHED;
            mostKbps = Math.min(vouched ? firstKbps : mostKbps, move.kbps());
        }
    }

    /** Adds the viewer to the columns that the planner reads. */
    void listIn(Mend.Builder mend, long viewer, int committedKbps) {
        int sureKbps = mostKbps == UNKNOWN ? committedKbps : mostKbps;
        mend.addViewer(viewer)
                .addChannel(holdsChannel ? channel : 0)
                .addKbps(holdsChannel ? sureKbps : 0)
                .addMostKbps(sureKbps)
                .addDueKbps(dueKbps == UNKNOWN ? committedKbps : dueKbps);
    }

    private void start(boolean holds, int kbps) {
        holdsChannel = holds;
        guessForgotten = false;
        dueKbps = kbps;
        mostKbps = kbps;
        firstKbps = kbps;
    }
}
