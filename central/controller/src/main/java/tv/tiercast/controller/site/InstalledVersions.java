package tv.tiercast.controller.site;

import com.google.common.collect.Range;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * Works out which version a site may have installed last. Without a measurement nobody goes above the last assignment that
 * the site installed, but a new agent may have read its table from an old disk, and then does not know what that was.
 */
final class InstalledVersions {
    /** A standby hears of ordinary installs late, but by far less than this. */
    private static final long LONGEST_LAG_MS = 1_000;

    /** A standby dials a forwarder that has come back within this time. */
    private static final long LONGEST_REDIAL_MS = 500;

    /** The site stopped at one of the first, so later ones are of no use. */
    private static final int MOST_UPLINKS_KEPT = 4;

    private record Uplink(long version, UnheardCut before) {}

    /** What says that the site has installed no more than is known. */
    enum Evidence {
        /** No viewer has been told of anything later. */
        WITNESSED,
        /** An owner's reports or a standby, which can have missed only the last moments. */
        VOUCHED,
        NONE
    }

    /**
     * The site has surely installed {@code least}, and nothing after {@code most}.
     *
     * @param due the version between them whose tiers viewers start from: the last before any cut that may be unheard of
     * @param takenBack versions that an earlier answer planned again, which were never delivered by themselves
     */
    record Span(long least, long due, long most, Evidence evidence, Range<Long> takenBack) {
        boolean mayHaveDelivered(long version) {
            return version <= most && !takenBack.contains(version);
        }
    }

    /** The newest version that an earlier owner is known to have installed; 0 if this replica heard none. */
    private long formerVersion;

    /** The same by the log, which is older but survives a restart. */
    private long loggedVersion;

    /** The newest record that has logged an owner's report. */
    private long reportingVersion;

    /** The uplink as it was before each new budget that the site is not known to have installed. */
    private final ArrayDeque<Uplink> uplinks = new ArrayDeque<>(0);

    private Range<Long> takenBack = Range.closedOpen(0L, 0L);

    /** Call it just before the record is applied to the ledger. */
    void note(SiteRecord record, Ledger ledger) {
        if (record.getVersion() != ledger.version() + 1) {
            return;
        }
        loggedVersion = Math.max(loggedVersion, record.getInstalledVersion());
        if (record.getInstalledVersion() > 0 && record.getMendId() == 0) {
            reportingVersion = record.getVersion();
        }
        while (!uplinks.isEmpty() && uplinks.getFirst().version <= loggedVersion) {
            uplinks.removeFirst();
        }
        if (record.hasBudget() && uplinks.size() < MOST_UPLINKS_KEPT) {
            uplinks.add(new Uplink(record.getVersion(), ledger.uplink().build()));
        }
        if (record.getMendsFrom() > 0 && record.getMendsFrom() <= record.getVersion()) {
            takenBack = Range.closedOpen(record.getMendsFrom(), record.getVersion());
        }
    }

    /** An owner that never installed its own grant has only repeated what its forwarder's disk said. */
    void onOwnerReplaced(long installedVersion, long grantedVersion) {
        if (installedVersion >= grantedVersion) {
            formerVersion = Math.max(formerVersion, installedVersion);
        }
    }

    /**
     * @param moves those after the question's table
     * @param grantedVersion no earlier than the asker's grant, which it cannot have installed without witnessing it
     */
    Span spanOf(Mend question, List<ViewerHistory.Move> moves, long grantedVersion, long wallMs) {
        long table = question.getTableVersion();
        if (question.getWitnessed()) {
            return new Span(table, table, table, Evidence.WITNESSED, takenBack);
        }
        long sent = question.getUnconfirmedVersion();
        long least = Math.max(table, Math.max(formerVersion, loggedVersion));
        long most = Math.max(least, grantedVersion);
        if (least == table && question.getFollowedAgoMs() > 0) {
            // What was planned well after the forwarder had gone is no part of its last moments.
            long goneMs = wallMs - question.getFollowedAgoMs() + LONGEST_REDIAL_MS;
            most = moves.stream()
                    .filter(move -> move.wallMs() > goneMs)
                    .mapToLong(move -> move.version() - 1)
                    .reduce(most, Math::min);
        }
        long beforeBudget = moves.stream()
                .filter(move -> move.withBudget() && move.version() > least)
                .mapToLong(move -> move.version() - 1)
                .reduce(most, Math::min);
        // An owner reports an install with a budget at once, to this replica or to the leader of a later record. A
        // standby
        // hears of it at once.
        boolean wouldKnowOfBudget = least == table
                ? formerVersion > 0 || reportingVersion > beforeBudget + 1 || question.getFollowed()
                : question.getFollowedBudgets() && missedOnlyMoments(moves, least);
        // Under a fallback, no record is installed but with an answer.
        long due = question.getFallen() && least == table ? table : beforeBudget;
        return wouldKnowOfBudget && sent <= beforeBudget
                ? new Span(least, due, beforeBudget, Evidence.VOUCHED, takenBack)
                : new Span(least, due, Math.max(sent, most), Evidence.NONE, takenBack);
    }

    /** The uplink at a version, if the budget has changed since and this replica saw that. */
    Optional<UnheardCut> uplinkAt(long version) {
        return uplinks.stream()
                .filter(uplink -> uplink.version > version)
                .findFirst()
                .map(Uplink::before);
    }

    /** Whether a standby that lacks these moves up to {@code installed} can have been in touch with the forwarder. */
    private static boolean missedOnlyMoments(List<ViewerHistory.Move> moves, long installed) {
        return moves.stream()
                .filter(move -> move.version() <= installed)
                .noneMatch(move ->
                        move.withBudget() || move.wallMs() - moves.get(0).wallMs() > LONGEST_LAG_MS);
    }
}
