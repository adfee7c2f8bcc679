package tv.tiercast.checker.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a site's table, already applied.
 *
 * @param atUs when it was delivered, on the lab's clock
 * @param acceptedUs when the forwarder took it from the agent
 * @param afterGap it sums up a time when the forwarder was down, unwatched or being mended
 * @param installed it was seen as it was installed, and not found in a whole table
 * @param fellBack it brings a fallback that is new
 */
public record DeliveryStep(
        long atUs,
        long acceptedUs,
        long versionBefore,
        boolean afterGap,
        boolean installed,
        boolean fellBack,
        List<Move> moves) {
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
