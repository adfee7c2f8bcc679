package tv.tiercast.core.plan.ration;

/** Adds claims up. One viewer is raised at a time, so each channel counts only with its largest. */
final class ClaimSum {

    private boolean any;
    private long kbps;

    void add(ChannelClaims channel, int claimKbps) {
        int countedKbps = equals(channel.countedBy) ? channel.countedKbps : 0;
        channel.countedBy = this;
        channel.countedKbps = Math.max(countedKbps, claimKbps);
        kbps += channel.countedKbps - countedKbps;
        any = true;
    }

    /** Whether there is a claim, if only to a group that is open. */
    boolean any() {
        return any;
    }

    long kbps() {
        return kbps;
    }
}
