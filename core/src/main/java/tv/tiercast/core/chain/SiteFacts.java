package tv.tiercast.core.chain;

import java.util.Arrays;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.RefusedDemand;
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
        LinkKbps loads,
        int viewers,
        int parked,
        int rationed,
        int groups,
        int refused,
        long refusedUntilWallMs) {

    public static SiteFacts of(Ledger ledger) {
        RefusedDemand.Count refused = RefusedDemand.count(ledger);
        return new SiteFacts(
                ledger.site(),
                ledger.version(),
                ledger.owner(),
                ledger.configVersion(),
                ledger.budget(),
                ledger.budgetKbps(),
                ledger.holds().saved(),
                LinkKbps.carriedBy(ledger),
                ledger.size(),
                ledger.parked(),
                ledger.rationed(),
                ledger.groups().carried(),
                refused.viewers(),
                refused.untilWallMs());
    }

    /** On the uplink. */
    public long loadKbps() {
        return loads.kbps(LinkTree.UPLINK);
    }

    static SiteFacts of(ChainStep saved) {
        return opened(saved.getOpening(), saved.getCounts());
    }

    ChainStep toMessage() {
        return countedIn(Steps.of(SiteSnapshot.newBuilder()
                .setSite(site)
                .setVersion(version)
                .setOwner(owner)
                .setConfigVersion(configVersion)
                .setBudget(budget)
                .setHolds(holds)
                .build()));
    }

    /** How many viewers still lack the uplink that they were refused for. Some may be forgotten before the last is. */
    public int refusedAt(long wallMs) {
        return wallMs <= refusedUntilWallMs ? refused : 0;
    }

    /** The facts after a step that follows these, by its owner's word. */
    SiteFacts after(StoredStep step) {
        if (step.isOpening()) {
            return of(step.opening());
        }
        SiteRecord terms = step.terms();
        return counted(
                site,
                step.version(),
                terms.hasOwner() ? terms.getOwner() : owner,
                step.configVersion() != 0 ? step.configVersion() : configVersion,
                terms.hasBudget() ? terms.getBudget() : budget,
                terms.hasBudget() ? Budgets.effectiveKbps(terms.getBudget()) : budgetKbps,
                SavedHolds.savedAfter(holds, terms),
                step.counts(),
                terms.hasBudget() ? LinkKbps.NOTHING : loads);
    }

    /** The step that has led to these facts, with their counts. */
    public ChainStep countedIn(ChainStep step) {
        return countedIn(step, LinkKbps.NOTHING);
    }

    /** The same without the links that carry what they did before. A step with a budget lists them all. */
    ChainStep countedIn(ChainStep step, LinkKbps before) {
        StepCounts.Builder counts = step.getCounts().toBuilder().clearLink().clearLinkLoadKbps();
        for (int link = 1; link < loads.size(); link++) {
            if (link >= before.size() || loads.kbps(link) != before.kbps(link)) {
                counts.addLink(link).addLinkLoadKbps(loads.kbps(link));
            }
        }
        return step.toBuilder()
                .setCounts(counts.setLoadKbps(loadKbps())
                        .setViewers(viewers)
                        .setParked(parked)
                        .setRationed(rationed)
                        .setGroups(groups)
                        .setRefused(refused)
                        .setRefusedUntilWallMs(refusedUntilWallMs))
                .build();
    }

    private static LinkKbps loadsAfter(LinkKbps before, Budget budget, StepCounts counts) {
        StepLimits.require(
                budget.getLinksCount() <= LinkTree.MAX_LINKS && counts.getLinkCount() == counts.getLinkLoadKbpsCount(),
                "its links are impossible");
        long[] kbps = new long[1 + budget.getLinksCount()];
        Arrays.setAll(kbps, link -> link < before.size() ? before.kbps(link) : 0);
        kbps[LinkTree.UPLINK] = counts.getLoadKbps();
        for (int i = 0; i < counts.getLinkCount(); i++) {
            int link = counts.getLink(i);
            StepLimits.require(
                    link >= 1 && link < kbps.length && counts.getLinkLoadKbps(i) >= 0, "its links are impossible");
            kbps[link] = counts.getLinkLoadKbps(i);
        }
        return LinkKbps.of(budget, link -> kbps[link]);
    }

    private static SiteFacts opened(SiteSnapshot opening, StepCounts counts) {
        return counted(
                opening.getSite(),
                opening.getVersion(),
                opening.getOwner(),
                opening.getConfigVersion(),
                opening.getBudget(),
                Budgets.effectiveKbps(opening.getBudget()),
                SavedHolds.savedPartOf(opening.getHolds()),
                counts,
                LinkKbps.NOTHING);
    }

    private static SiteFacts counted(
            int site,
            long version,
            Owner by,
            long underConfig,
            Budget under,
            long underKbps,
            Holds held,
            StepCounts counts,
            LinkKbps before) {
        return new SiteFacts(
                site,
                version,
                by,
                underConfig,
                under,
                underKbps,
                held,
                loadsAfter(before, under, counts),
                counts.getViewers(),
                counts.getParked(),
                counts.getRationed(),
                counts.getGroups(),
                counts.getRefused(),
                counts.getRefusedUntilWallMs());
    }
}
