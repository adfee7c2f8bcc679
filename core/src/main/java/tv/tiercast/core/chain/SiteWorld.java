package tv.tiercast.core.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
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

    /**
     * A budget with what only the site knows, above all its link monitor's reading.
     *
     * @param confirmedOnly leaves out a reading that comes from a disk, and that no monitor has confirmed
     */
    Budget withOwnFacts(Budget budget, boolean confirmedOnly);

    /** Under the {@code clock_id} of the last {@link #newOwner}. */
    Measurements measurements();

    /** The requests with a higher {@code seq}, in order. One stays until a delivered record has settled it. */
    List<SiteRequest> requestsAfter(long seq);

    /** False once the site's turn on its lane is over. */
    boolean hasTimeToPlan();

    /** This agent as an owner, with a {@code clock_id} that has never been used, and no epoch. */
    Owner newOwner();

    /** How long a message of this size may go unanswered before it is sent again. */
    long patienceMs(int bytes);

    /** A moment of site time on the forwarder's clock. */
    long forwarderUs(long siteMs);

    void send(SiteClaim claim);

    void send(SiteAppend append);

    /** On the link that the steward was last told of, and on no later one. */
    void send(ForwarderCall call);

    /** The site is open, and this ledger settles every earlier request: one that it does not show had no effect. */
    void onOpened(Ledger opened);

    /** The forwarder has confirmed these records, so the requests that they settle may be answered. */
    void onDelivered(List<SiteRecord> records);

    /**
     * How well the agent is in touch.
     *
     * @param silentMs since any controller was last heard
     * @param leaseAgeMs the age, by its echo, of the newest frame from any controller, with or without a quorum
     * @param cutOff the site refuses requests, and its table must stand still
     * @param slowDisk the forwarder has lately been too slow to save, or has refused a cut
     * @param ownerAbsent another agent owns the table, and its link has closed or its pulse is late
     * @param standbyPossible another agent may have fallen back since this one last heard the forwarder
     */
    record Surroundings(
            long silentMs,
            long leaseAgeMs,
            boolean cutOff,
            boolean slowDisk,
            boolean ownerAbsent,
            boolean standbyPossible) {}
}
