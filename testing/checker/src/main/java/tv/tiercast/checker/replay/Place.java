package tv.tiercast.checker.replay;

import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;

/**
 * A viewer's assignment, as delivered or as heard.
 *
 * @param channel 0 without a session
 * @param kbps 0 on the slate
 */
public record Place(long number, int channel, int kbps, Reason reason, long sinceUs) {
    public static final Place NOWHERE = new Place(0, 0, 0, Reason.REASON_UNSPECIFIED, Long.MIN_VALUE / 2);

    static Place of(Holding holding, long sinceUs) {
        return new Place(holding.getNumber(), holding.getChannel(), holding.getKbps(), holding.getReason(), sinceUs);
    }

    public boolean isMember() {
        return channel != 0;
    }

    public boolean isParked() {
        return channel != 0 && kbps == 0;
    }

    public boolean sameGroup(Place other) {
        return channel == other.channel && kbps == other.kbps;
    }

    /** Whether the other is this group, or a lower one of its channel. */
    boolean covers(Place other) {
        return channel == other.channel && kbps >= other.kbps;
    }

    /** Put here on account of its own measurements, or of its line. */
    public boolean isForLink() {
        return reason == Reason.OWN_LINK || reason == Reason.LOSS || reason == Reason.SHARED_PORT;
    }

    @Override
    public String toString() {
        String group = channel == 0 ? "no group" : "channel " + channel + (kbps == 0 ? " on the slate" : " at " + kbps);
        return "#" + number + ", " + group + (reason == Reason.REASON_UNSPECIFIED ? "" : " (" + reason + ")");
    }
}
