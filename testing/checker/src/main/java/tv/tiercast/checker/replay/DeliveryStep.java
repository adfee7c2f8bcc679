package tv.tiercast.checker.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * One change of a site's table, already applied.
 *
 * @param atUs when it was delivered, on the lab's clock
 * @param acceptedUs when the forwarder took it from the agent
 * @param afterGap it sums up a time when the forwarder was down, unwatched or being refilled
 * @param installed it was seen as it was installed, and not found in a whole table
 * @param fellBack it brings a fallback that is new
 */
public record DeliveryStep(
        Delivery delivery,
        long atUs,
        long acceptedUs,
        long versionBefore,
        boolean afterGap,
        boolean installed,
        boolean fellBack,
        List<Move> moves) {
    /** Whether a record only stands for a voided version. */
    public static boolean isPadding(SiteRecord record) {
        return record.getParent() == 0
                && record.equals(SiteRecord.newBuilder()
                        .setSite(record.getSite())
                        .setVersion(record.getVersion())
                        .build());
    }

    /** Whether it brings a cut that did not wait to be stored. */
    public boolean cutEarly() {
        return delivery.getDecisionsList().stream()
                .anyMatch(decision -> decision.getRecord().getEarly());
    }

    /** Whether it brings a snapshot that is newer than the table was. */
    public boolean bringsSnapshot() {
        return delivery.getDecisionsCount() > 0
                && delivery.getDecisions(0).getSnapshot().getVersion() > versionBefore;
    }

    /**
     * One viewer's part in a step. The places are the same if only its handoff changed.
     *
     * @param settledKbps the tier that it came from or, if the step carries out a request of its own, the one that this gave it
     */
    public record Move(
            ReplayedViewer viewer,
            Place from,
            Place to,
            int settledKbps,
            int handoffs,
            @Nullable Reports reports) {
        public boolean isOnlyHandoff() {
            return from.equals(to);
        }

        public boolean staysOnChannel() {
            return from.isMember() && from.channel() == to.channel();
        }

        public boolean isDown() {
            return staysOnChannel() && to.kbps() < settledKbps;
        }

        public boolean isUp() {
            return staysOnChannel() && to.kbps() > settledKbps;
        }
    }
}
