package tv.tiercast.checker.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a site's committed ledger, already applied. An install may deliver several as one {@link DeliveryStep}.
 *
 * @param catalog the one that it was planned with; null if the history does not say
 * @param decidedAfterUs it was planned between this time and {@code acceptedUs}, when the forwarder took it
 * @param carried it was stored, and takes effect only through an opening
 * @param refusals those for want of budget
 */
public record Commit(
        Kind kind,
        long version,
        ByLink budgets,
        @Nullable Catalog catalog,
        long decidedAfterUs,
        long acceptedUs,
        boolean carried,
        List<Placement> placements,
        List<Refused> refusals,
        List<Refused> refusalsForGroups) {
    public enum Kind {
        RECORD,

        /** A record that only lowers or parks, without measurements. */
        CUT,
        /** The snapshot with which an owner starts. It too is planned without measurements. */
        OPENING,
        /** No record: what a fallback had done before the opening that follows, which starts from there. */
        FALLBACK,

        /** The net effect of a snapshot, or of a time in which the forwarder was not watched. */
        JUMP;

        public boolean isOneRecord() {
            return this == RECORD || this == CUT || this == OPENING;
        }

        /** Each viewer's ceiling is then the tier that it had, whatever it has reported. */
        public boolean isUnmeasured() {
            return this == CUT || this == OPENING;
        }
    }

    /**
     * One viewer's part in a commit.
     *
     * @param from its last committed place
     * @param heldKbps what it was really receiving of that channel; {@link #NOT_HELD} if it was on another, or on none
     * @param settledKbps its last installed tier of that channel, or the one that a later request of its own was given
     * @param requested the commit carries out a request of its own, or may sum up one that did
     */
    public record Placement(
            ReplayedViewer viewer, Place from, Place to, int heldKbps, int settledKbps, boolean requested) {
        public static final int NOT_HELD = -1;

        /** The lower of its committed tier and what it had of that channel. An older table that is put back gives it no more than was installed. */
        public int leastKbps() {
            int hadKbps = heldKbps == NOT_HELD || settledKbps == NOT_HELD
                    ? Math.max(heldKbps, settledKbps)
                    : Math.min(heldKbps, settledKbps);
            return hadKbps == NOT_HELD ? from.kbps() : Math.min(hadKbps, from.kbps());
        }

        /** The viewer stays on its channel, and has not asked for this. */
        public boolean isMove() {
            return !requested && staysOnChannel();
        }

        /** A net effect that ends on another channel hides a move down on the first, of which the viewer was told. */
        public boolean heardOfDropBeforeChange() {
            return to.isMember()
                    && viewer.heard().stream()
                            .anyMatch(heard -> heard.channel() == from.channel()
                                    && heard.kbps() < from.kbps()
                                    && heard.number() > from.number()
                                    && heard.number() < to.number());
        }

        public boolean staysOnChannel() {
            return from.isMember() && from.channel() == to.channel();
        }
    }

    public record Refused(ReplayedViewer viewer, int channel, int priority) {
        public Refused(ReplayedViewer viewer, int channel, @Nullable Catalog catalog) {
            this(viewer, channel, catalog == null ? viewer.priority() : catalog.priority(viewer, channel));
        }
    }

    public long budgetKbps() {
        return budgets.kbps(Branches.UPLINK);
    }

    /** The tier that the viewer had when this was planned. */
    public int presentKbps(Placement move) {
        return kind == Kind.OPENING ? move.leastKbps() : move.from.kbps();
    }

    /** Only a tier above this is a gain. An opening may take back a lowering that was never delivered. */
    public int mostHadKbps(Placement move) {
        return kind == Kind.OPENING ? Math.max(move.from.kbps(), move.heldKbps) : move.from.kbps();
    }
}
