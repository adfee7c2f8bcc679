package tv.tiercast.core.link;

import tv.tiercast.protocol.forwarder.MeasuredLoss;

/** What a forwarder says of upstream loss. */
final class Figures {
    private Figures() {}

    /** One group, or with 0 for the channel or the tier, all of them. */
    static MeasuredLoss of(int channel, int kbps, int lossPpm) {
        MeasuredLoss.Builder loss = MeasuredLoss.newBuilder();
        if (lossPpm > 0) {
            loss.addGroupsBuilder().setChannel(channel).setKbps(kbps).setLossPpm(lossPpm);
        }
        return loss.build();
    }
}
