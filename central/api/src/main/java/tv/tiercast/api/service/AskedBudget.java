package tv.tiercast.api.service;

import java.util.Map;
import java.util.OptionalLong;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * The budgets that a what-if asks about. With a source, its figures are that source's declarations. Without one or a time, they stand
 * for the link's whole budget, and may be above its rate, since the question may be what a larger link would do.
 *
 * @param figures by site
 */
record AskedBudget(WhatIfRequest request, NamedLink link, Map<Integer, OptionalLong> figures, SiteIndex index)
        implements Replanner.NextBudget {
    @Override
    public long kbps(int site, Budget present) {
        if (isWhole() && link.isUplink()) {
            return figure(site).orElse(present.getBaseKbps());
        }
        return Math.min(
                Budgets.effectiveKbps(declared(site, present)),
                link.isUplink() ? index.site(site).getUplinkKbps() : Long.MAX_VALUE);
    }

    @Override
    public Budget links(int site, Budget present) {
        return isWhole()
                ? LinkBudgets.changed(
                        present,
                        (config, own) -> isAbout(config.getName())
                                ? Budgets.of(figure(site).orElse(own.getBaseKbps()))
                                : own)
                : declared(site, present);
    }

    @Override
    public boolean isAbout(String name) {
        return name.equals(link.name());
    }

    private boolean isWhole() {
        return request.getSource().isEmpty() && request.getAtWallMs() == 0;
    }

    private OptionalLong figure(int site) {
        return figures.getOrDefault(site, OptionalLong.empty());
    }

    private Budget declared(int site, Budget present) {
        Declaration newest = Declaration.newBuilder()
                .setSource(link.ofSource(request.getSource()))
                .setSequence(Long.MAX_VALUE)
                .setKbps(figure(site).orElse(0))
                .setWithdrawn(figure(site).isEmpty())
                .build();
        return LinkBudgets.revised(present, all -> Budgets.take(PlannedBudgets.at(request.getAtWallMs(), all), newest));
    }
}
