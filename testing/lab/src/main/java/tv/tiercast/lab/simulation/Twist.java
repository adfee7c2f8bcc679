package tv.tiercast.lab.simulation;

/** An event that only the simulation plays. {@code pick} chooses the nodes or the edit. */
public record Twist(Kind kind, double atS, double forS, int pick) {
    public enum Kind {
        /** Two controllers, or an agent and one controller, cannot hear each other; perhaps only one way. */
        PAIR_PARTITION,
        /** An agent and its forwarder cannot hear each other. */
        SITE_PARTITION,
        /** One node's links are reset again and again, losing the frames under way. */
        RESETS,
        FULL_DISK,
        /** One more agent takes a host's sites from their healthy owner. */
        RIVAL_AGENT,
        /** A tier is withdrawn, a base budget shrinks or the policy changes. */
        CONFIG_CHANGE,
        /** One more controller joins; then one is drained and removed. */
        MEMBERSHIP_CHANGE,
        /** A controller is lost for good; the operator declares that, and replaces it. */
        MEMBER_GONE,
        /** Every controller's disk is lost, and a new cluster is made from the backup, or from one taken just now. */
        RESTORE,
        /** Each direction between an agent and a controller stalls now and then, as a connection does under loss. */
        STALLS,
        /** Two disks of three are lost, and the operator recovers from the third, as it was at the backup or is now. */
        RECOVERY,
        /** The operator takes a backup, and one controller's disk stops here. */
        BACKUP,
        /** Before the run, the same is done between changes to the network, the ticket keys and the overrides. */
        EARLY_BACKUP,
        /** A channel gets a least priority or a reserved tier, perhaps a little later, and mostly for a time. */
        CHANNEL_RULE,
        /** The operator ends a viewer's session. */
        STOP,
        /** Machines lose their cores and disks in spells. See {@link Starvation}. */
        STARVATION
    }

    boolean losesHistory() {
        return kind == Kind.RESTORE || kind == Kind.RECOVERY;
    }

    @Override
    public String toString() {
        return "at " + atS + " s for " + forS + " s: " + kind + " " + pick;
    }
}
