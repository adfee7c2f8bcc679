package tv.tiercast.agent.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.gate.TableTrust;
import tv.tiercast.agent.link.ControllerLink;

/**
 * Says when an agent may hand a site's ledger to a restored cluster. No other agent may be able to install a record beyond
 * that ledger, or the site and the controllers would hold different records under one version. So the agent that offers
 * must hold the forwarder's epoch: as the owner, or because it has fenced an owner that it has cause to replace.
 */
final class LedgerOffer {
    private final SiteOwnership ownership;
    private final OwnerFailureDetector ownerDetector;
    private final Installer installer;
    private @Nullable ControllerLink adopter;
    private long epoch;

    LedgerOffer(SiteOwnership ownership, OwnerFailureDetector ownerDetector, Installer installer) {
        this.ownership = ownership;
        this.ownerDetector = ownerDetector;
        this.installer = installer;
    }

    /** The leader asks again for as long as it lacks the ledger, so a question that comes at a bad time is dropped. */
    void onAsked(ControllerLink leader, TableTrust trust, long nowMs) {
        if (installer.inStep()
                && trust != TableTrust.AWAITING_STANDBY
                && (ownership.owned() || ownerDetector.cause(nowMs) != null)) {
            adopter = leader;
            epoch = ownership.owned() ? ownership.epoch() : ownership.highestEpoch() + 1;
            installer.readTable(epoch);
        }
    }

    void cancel() {
        adopter = null;
    }

    /** The forwarder's table has been read. Returns the controller that is to get the ledger now, if any. */
    @Nullable
    ControllerLink onTable(long forwardersEpoch) {
        if (!installer.inStep()) {
            return null;
        }
        ControllerLink waiting = adopter;
        adopter = null;
        return forwardersEpoch == epoch ? waiting : null;
    }
}
