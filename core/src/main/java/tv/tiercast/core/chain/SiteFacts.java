package tv.tiercast.core.chain;

import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.SavedHolds;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.StepCounts;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * What a controller needs to know of a site at one version, without its viewers. The terms are in the steps, and the owner
 * puts the counts beside each, so all of it follows from a chain without a ledger. Each part is that of {@link Ledger}.
 *
 * @param holds without the reservations
 * @param groups those that the uplink carries
 */
public record SiteFacts(
        int site,
        long version,
        Owner owner,
        long configVersion,
        Budget budget,
        long budgetKbps,
        Holds holds,
        long loadKbps,
        int viewers,
        int parked,
        int rationed,
        int groups) {

    public static SiteFacts of(Ledger ledger) {
        return new SiteFacts(
                ledger.site(),
                ledger.version(),
                ledger.owner(),
                ledger.configVersion(),
                ledger.budget(),
                ledger.budgetKbps(),
                ledger.holds().saved(),
                ledger.loadKbps(),
                ledger.size(),
                ledger.parked(),
                ledger.rationed(),
                ledger.groups().carried());
    }

    /** The facts after a step that follows these, by its owner's word. */
    SiteFacts after(ChainStep step) {
        if (step.hasOpening()) {
            SiteSnapshot opening = step.getOpening();
            return with(
                    step,
                    opening.getOwner(),
                    opening.getConfigVersion(),
                    opening.getBudget(),
                    Budgets.effectiveKbps(opening.getBudget()),
                    SavedHolds.savedPartOf(opening.getHolds()));
        }
        SiteRecord record = step.getRecord();
        return with(
                step,
                record.hasOwner() ? record.getOwner() : owner,
                record.getConfigVersion() != 0 ? record.getConfigVersion() : configVersion,
                record.hasBudget() ? record.getBudget() : budget,
                record.hasBudget() ? Budgets.effectiveKbps(record.getBudget()) : budgetKbps,
                SavedHolds.savedAfter(holds, record));
    }

    /** The step that has led to these facts, with their counts. */
    ChainStep countedIn(ChainStep step) {
        return step.toBuilder()
                .setCounts(StepCounts.newBuilder()
                        .setLoadKbps(loadKbps)
                        .setViewers(viewers)
                        .setParked(parked)
                        .setRationed(rationed)
                        .setGroups(groups))
                .build();
    }

    private SiteFacts with(ChainStep step, Owner by, long underConfig, Budget under, long underKbps, Holds held) {
        StepCounts counts = step.getCounts();
        return new SiteFacts(
                site,
                Steps.versionOf(step),
                by,
                underConfig,
                under,
                underKbps,
                held,
                counts.getLoadKbps(),
                counts.getViewers(),
                counts.getParked(),
                counts.getRationed(),
                counts.getGroups());
    }
}
