package tv.tiercast.controller.operator;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.protocol.vitals.ViewerDamage;

/** What a {@link QueryHandler} may read of one site. */
public interface SiteView {
    /** Of what the site is known to have delivered. */
    SiteFacts facts();

    /** Of the newest step that is stored. The site may void that instead of delivering it. */
    default SiteFacts unconfirmedFacts() {
        return facts();
    }

    /** Its bytes, for a {@link Rebuild} on another thread. */
    StoredChain stored();

    /** Whether its ledger, its tail or its stories may have this viewer. */
    default boolean mayKnow(long viewer) {
        return true;
    }

    /** When its log was last found to have a step that no ledger takes; 0 if it never was. */
    default long flawFoundWallMs() {
        return 0;
    }

    /** How many viewers get no picture, as its owner last counted. */
    default int dark() {
        return 0;
    }

    /** The ledger's budget, with the declarations and settings that the site has yet to take. */
    default Budget dueBudget() {
        return facts().budget();
    }

    /** As its owner last counted it. */
    default Shortage shortage() {
        return Shortage.NONE;
    }

    /** The newest, which may not have opened the site yet. */
    default Owner owner() {
        return facts().owner();
    }

    /** The last owner that is known to have opened the site, perhaps only from a backup. */
    default LastOpener lastOpener() {
        return openerOf(facts());
    }

    static LastOpener openerOf(SiteFacts facts) {
        return LastOpener.newBuilder()
                .setSite(facts.site())
                .setOwner(Owner.newBuilder()
                        .setClockId(facts.owner().getClockId())
                        .setViewerAddress(facts.owner().getViewerAddress()))
                .setVersion(facts.version())
                .build();
    }

    /** Runs the task once the owner has sent fresh {@link #links} and said what it has delivered, or after a second. */
    default void askOwner(Runnable then) {
        then.run();
    }

    /** Whether the agent keeps repeating this viewer's assignment, unconfirmed. */
    default boolean isUntold(long viewer) {
        return false;
    }

    /** Whether the site may have yet to apply the keys of {@link #keysVersion} to this viewer's priority or request. */
    default boolean isMisranked(long viewer) {
        return true;
    }

    /** The version of the keys and overrides by which its next request will be judged; 0 if unknown. */
    default long keysVersion() {
        return 0;
    }

    /** The fallback that stood when the site was last heard. Viewers then hold less than any ledger shows. */
    default @Nullable StandingFallback fallback() {
        return null;
    }

    /** Whether the controllers may have lost history since the site last said what it holds. Its ledger is then a guess. */
    default boolean isUnreported() {
        return false;
    }

    /** As its forwarder last said, however long ago; empty if it never has. */
    default Optional<Boolean> steersVideo() {
        return Optional.empty();
    }

    /** Its viewers' links, as last heard. */
    default LinkStates links() {
        return LinkStates.getDefaultInstance();
    }

    default boolean hasFreshLinks() {
        return false;
    }

    /** As its owner last answered a query. */
    default List<ViewerDamage> damaged() {
        return List.of();
    }

    /** This replica's estimate of the agent's clock. */
    long siteNowMs();

    /** The controllers' common time, by which records are dated. */
    default long wallMs() {
        return 0;
    }

    Contact contact();

    /** The stories from which a rebuild of {@link #stored} tells this viewer's. */
    default SavedStories storiesAbout(long viewer) {
        return SavedStories.getDefaultInstance();
    }

    /** The viewer's refusals that no record holds, oldest first. */
    default List<ViewerEvent> localRefusals(long viewer) {
        return List.of();
    }

    /** What its agent and its forwarder last said of themselves; empty while it is cut off. */
    List<NodeVitals> vitals();

    /** Its uploaded ports table, with version 0 if it has none. */
    default SitePorts ports() {
        return SitePorts.getDefaultInstance();
    }

    /** The newest of the operators' declarations that took effect, oldest first. */
    Collection<Declaration> declared();

    /** The last few minutes, oldest first. */
    List<LoadSample> series();

    /**
     * What this replica has heard from the site's agent.
     *
     * @param silentMs {@link Long#MAX_VALUE} if it has heard nothing
     * @param installedVersion confirmed by the forwarder; 0 if unknown
     * @param budgetPending the site is not known to have applied its newest budget
     * @param sentKbps from the forwarder's counters
     */
    record Contact(
            boolean connected,
            long silentMs,
            long installedVersion,
            boolean budgetPending,
            boolean forwarderDown,
            long sentBytes,
            long sentKbps) {}
}
