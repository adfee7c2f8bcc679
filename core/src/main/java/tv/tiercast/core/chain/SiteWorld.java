package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.SiteRequest;

/** The agent around a {@link SiteSteward}. No method calls back into the steward. */
public interface SiteWorld {
    /** Site time. */
    long nowMs();

    long wallMs();

    /** What the agent knows of its controllers and its forwarder. */
    Surroundings surroundings();

    /** The newest catalog, with the site's entry in the same version; null until they have come. */
    SiteTerms.@Nullable Wanted settings();

    /** The catalog of this version, if it is known. A cut is planned under its table's own, so that it waits for no change. */
    default @Nullable Lineup catalogOf(long version) {
        SiteTerms.Wanted settings = settings();
        return settings == null || settings.catalog().version() != version ? null : settings.catalog();
    }

    /** The newest catalog, or else the one that the forwarder has kept for an agent that starts while it is cut off. */
    default @Nullable Lineup lastCatalog() {
        SiteTerms.Wanted settings = settings();
        return settings == null ? null : settings.catalog();
    }

    /**
     * A budget with the link monitor's reading, which binds at once.
     *
     * @param confirmedOnly leaves out a reading that comes from a disk, and that no monitor has confirmed
     */
    Budget withReading(Budget budget, boolean confirmedOnly);

    /** A budget with all else that only the site knows. That waits its turn in the tail, and no cut has it. */
    Budget withOwnFacts(Budget budget);

    /** What the forwarder should keep for the next agent; empty if there is nothing yet. */
    ByteString note();

    /** What the forwarder finds of the site's tiers; null until it has said. It bears on no early cut. */
    default @Nullable SiteTiers foundTiers() {
        return null;
    }

    /** Under the {@code clock_id} of the last {@link #newOwner}. */
    Measurements measurements();

    /** The requests with a higher {@code seq}, in order. One stays until a delivered record has settled it. */
    List<SiteRequest> requestsAfter(long seq);

    /** False once the site's turn on its lane is over. */
    boolean hasTimeToPlan();

    /** This agent as an owner, with a {@code clock_id} that has never been used, and no epoch. */
    Owner newOwner();

    /**
     * How often a claim is sent, as things stand; {@link Long#MAX_VALUE} if it must wait.
     *
     * @param tableRead without the table a grant opens nothing, but its agent can answer viewers and controllers
     */
    long claimEveryMs(boolean tableRead);

    /** The least time for which a message of this size may go unanswered before it is sent again. */
    long patienceMs(int bytes);

    /** How long the leader's disks take over a commit; 0 if it is too busy to tell. */
    default long diskMs() {
        return 0;
    }

    /** How much younger than usual the reports behind a plan must be, to outlast its storing. */
    default long surveyAheadMs() {
        return 0;
    }

    /** Of a viewer that a plan would lower. The plan is {@code hurried} if requests or a budget wait for it. */
    default SecondLook lookAgain(long viewer, boolean hurried) {
        return SecondLook.NOTHING;
    }

    /** A moment of site time on the forwarder's clock. */
    long forwarderUs(long siteMs);

    /** The same for the end of a measurement's life. That has come if site time has stood still since it was taken. */
    default long expiryUs(long siteMs) {
        return forwarderUs(siteMs);
    }

    void send(SiteClaim claim);

    /** It is a repeat if an earlier one has gone unanswered. */
    void send(SiteAppend append, Carriage carriage, boolean repeat);

    /** On the link that the steward was last told of, and on no later one. */
    void send(ForwarderCall call);

    /** The agent has been granted the site, perhaps in its own place. */
    void onGranted(Owner owner);

    /** An opening is about to be fitted. The budget that it starts from may have readings that the table has missed. */
    void onOpening(Budget logged, Ledger table, boolean mayBeBehind);

    /** An early cut or a fallback has just been sent to the forwarder. This ledger shows it until the next record is planned. */
    void onCutSent(Ledger cut);

    /** A record was stored too late for its measurements, so the next should rest on younger ones. */
    void onExpired();

    /** The site is open, and this ledger settles every earlier request: one that it does not show is not in effect. */
    void onOpened(Ledger opened);

    /** The forwarder has confirmed these records, so their leaves and refusals may be answered. */
    void onDelivered(List<SiteRecord> records);

    /** How an append travels. */
    enum Carriage {
        /** In a datagram. */
        POSTED,
        /** On the link, with all the unanswered steps. */
        LINKED,
        /** On the link, with those that it has not yet carried. */
        FOLLOWING
    }

    /**
     * How well the agent is in touch.
     *
     * @param silentMs since any controller was last heard
     * @param leaseAgeMs the age, by its echo, of the newest frame from any controller, with or without a quorum
     * @param cutOff the site refuses requests, and its table must stand still
     * @param catchingUp what the controllers say may have waited through a silence, with newer news behind it
     * @param slowDisk the forwarder has lately been too slow to save, or has refused a cut
     * @param ownerAbsent another agent owns the table, and its link has closed, its pulse is late or its cut is overdue
     * @param witnessMissing an agent that has shared the site has not handed its copy back to the present forwarder
     */
    record Surroundings(
            long silentMs,
            long leaseAgeMs,
            boolean cutOff,
            boolean catchingUp,
            boolean slowDisk,
            boolean ownerAbsent,
            boolean witnessMissing) {}
}
