package tv.tiercast.history.feed;

import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Takes the history's look at a site. Every site gets one each second, on its shard's loop, so it makes no pass over viewers. */
final class SiteLooks {
    private SiteLooks() {}

    static SiteLook at(SiteView site) {
        SiteFacts facts = site.facts();
        SiteView.Contact contact = site.contact();
        Budget due = site.dueBudget();
        SiteLook.Builder look = SiteLook.newBuilder()
                .setSite(facts.site())
                .setViewers(facts.viewers())
                .setConnected(contact.connected())
                .setUnreported(site.isUnreported())
                .setUnknown(site.isUnreported() && site.lastOpener().getOwner().getClockId() != 0)
                .setBlackedOut(contact.forwarderDown() && !site.steersVideo().orElse(false));
        StandingFallback fallback = site.fallback();
        if (fallback == null) {
            look.setParked(facts.parked())
                    .setLowered(facts.rationed())
                    .setBudgetKbps(facts.owner().getEpoch() == 0 ? Budgets.effectiveKbps(due) : facts.budgetKbps())
                    .setLoadKbps(facts.loadKbps());
        } else {
            int belowGoal = Math.max(facts.rationed() + facts.parked(), fallback.getMoved());
            look.setFallenBack(true)
                    .setParked(fallback.getParked())
                    .setLowered(Math.max(0, belowGoal - fallback.getParked()))
                    .setBudgetKbps(fallback.getBudgetKbps())
                    .setLoadKbps(fallback.getLoadKbps());
        }
        for (Declaration declared : due.getDeclarationsList()) {
            if (!declared.getWithdrawn() && declared.getKbps() == look.getBudgetKbps()) {
                look.addDue(declared);
            }
        }
        for (NodeVitals node : site.vitals()) {
            for (Concern concern : node.getConcernsList()) {
                if (concern.getSilentGroupsCount() + concern.getDarkViewersCount() > 0) {
                    look.addVitalsBuilder().addConcerns(concern);
                }
            }
        }
        site.vitals().stream().findFirst().ifPresent(owner -> look.setDamage(owner.getDamage()));
        return look.build();
    }
}
