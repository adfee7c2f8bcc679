package tv.tiercast.controller.site;

import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.protocol.ledger.Budget;

/** Where the controllers plan, declarations stand in the ledger, and a mark is one of its versions. */
record PlannedStanding(ReplicatedSite site) implements HeldDeclarations.Standing {
    @Override
    public Budget committed() {
        return site.ledger().budget();
    }

    @Override
    public long mark() {
        return site.log.budgetVersion();
    }

    @Override
    public boolean isInForce(long mark) {
        SiteContact contact = site.session.contact;
        return contact.savedVersion() >= mark && site.log.lineage.agreesWith(contact.haveVersion(), contact.stamp());
    }

    @Override
    public boolean canConfirm() {
        return site.isConnected() && !site.session.contact.forwarderDown();
    }

    @Override
    public boolean isUnreported() {
        return site.isUnreported();
    }

    @Override
    public DeclarationHistory history() {
        return site.log.declared;
    }

    @Override
    public void describe(DeclarationOutcome.Builder outcome, long mark) {
        outcome.setSite(site.id())
                .setVersion(mark != 0 ? mark : mark())
                .setBudgetKbps(site.ledger().budgetKbps())
                .setCommittedKbps(site.ledger().loadKbps());
    }
}
