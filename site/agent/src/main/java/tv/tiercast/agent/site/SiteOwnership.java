package tv.tiercast.agent.site;

import java.util.function.LongSupplier;
import tv.tiercast.protocol.ledger.Owner;

/** Whether this agent owns a site, and what it knows of the agent that does. {@link OwnershipClaimer} says when it asks for it. */
final class SiteOwnership {
    /** What news of an owner meant for us. */
    enum Turn {
        NONE,
        GAINED,
        /** We have been granted a later epoch in our own place. Viewers notice nothing. */
        KEPT,
        /** We do not own the site, and the clock id under which we claim it has changed. */
        LOST,
        NEW_OWNER
    }

    private final LongSupplier random;
    private long clockId;
    private long epoch;
    private long firstEpoch;
    private long highestEpoch;
    private long epochAtNewClock;
    private long epochHere;
    private Owner other = Owner.getDefaultInstance();

    SiteOwnership(LongSupplier random) {
        this.random = random;
        this.clockId = newClockId();
    }

    long clockId() {
        return clockId;
    }

    /** 0 unless we own the site. */
    long epoch() {
        return epoch;
    }

    /** That under which we gained the site, if we have been granted a later one since; or else 0. */
    long earlierEpoch() {
        return owned() && firstEpoch < epoch ? firstEpoch : 0;
    }

    /** Takes this clock id for ours, ahead of the grant that bears it. */
    void claimUnder(long granted) {
        clockId = granted;
    }

    boolean owned() {
        return epoch != 0;
    }

    long highestEpoch() {
        return highestEpoch;
    }

    /** Whether the newest owner is another, and has never reached our forwarder. */
    boolean isPastOurForwarder() {
        return highestEpoch > epochHere;
    }

    /** The newest owner of whom we know more than the epoch, our own present ownership aside. */
    Owner other() {
        return other;
    }

    /** Takes news of an owner from any source. A forwarder's news has only the epoch. */
    Turn observe(Owner owner) {
        boolean ours = owner.getClockId() == clockId;
        boolean newer = owner.getEpoch() > highestEpoch;
        highestEpoch = Math.max(highestEpoch, owner.getEpoch());
        epochHere = ours || owner.getClockId() == 0 ? Math.max(epochHere, owner.getEpoch()) : epochHere;
        if (ours && newer) {
            firstEpoch = owned() ? firstEpoch : owner.getEpoch();
            epoch = owner.getEpoch();
            return epoch == firstEpoch ? Turn.GAINED : Turn.KEPT;
        }
        // The second case is a grant that is ours but of no use: it skipped another owner, or the forwarder is past it.
        // In the third, an epoch that we never saw may have been ours, and a clock is granted a site only once.
        boolean lost = owned() ? newer : ours || highestEpoch > epochAtNewClock + 1;
        if (lost) {
            epoch = 0;
            clockId = newClockId();
        }
        boolean described = !owned() && owner.getClockId() != 0 && owner.getEpoch() > other.getEpoch();
        other = described ? owner : other;
        return lost ? Turn.LOST : described || newer ? Turn.NEW_OWNER : Turn.NONE;
    }

    private long newClockId() {
        epochAtNewClock = highestEpoch;
        return random.getAsLong() | 1; // 0 means no owner
    }
}
