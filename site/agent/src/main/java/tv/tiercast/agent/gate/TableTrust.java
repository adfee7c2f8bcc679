package tv.tiercast.agent.gate;

/** How sure an agent is that its table is the last one that the forwarder delivered. {@link TableWitness} keeps it. */
public enum TableTrust {
    /** The forwarder has run ever since that table, or this agent installed it as the owner. */
    WITNESSED,
    /** The same, but a link closed over later installs. They may have been delivered, and lost with a disk. */
    UNCONFIRMED,
    /** This agent or another stood by until the forwarder restarted, and may have missed its last moments. */
    FOLLOWED,
    /** It is only what a disk says, and a standby may be about to put a later table or a fallback back. */
    AWAITING_STANDBY,
    /** It is only what a disk says, and the disk may be an old one. */
    DISK_ONLY;

    /** If not, viewers may have heard of a fallback that has been lost. */
    boolean isFirstHand() {
        return this == WITNESSED || this == UNCONFIRMED;
    }

    /** If so, the tiers that viewers seem to move from may be ones that they left long ago. */
    public boolean restsOnDisk() {
        return this == AWAITING_STANDBY || this == DISK_ONLY;
    }
}
