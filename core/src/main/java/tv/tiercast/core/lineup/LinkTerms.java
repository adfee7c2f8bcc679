package tv.tiercast.core.lineup;

import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;

/**
 * The links that a site's next record is planned under. They are those of its entry, but as with {@link SiteTerms}, no change parks
 * a viewer without leave. A link that is too small for its viewers' lowest tiers keeps just what those need.
 */
public final class LinkTerms {
    private LinkTerms() {}

    /** It looks at the viewers only while the ledger has other links than the entry. */
    public static List<LinkConfig> of(Ledger ledger, SiteTerms.Wanted wanted) {
        List<LinkConfig> present = LinkBudgets.configsOf(ledger.budget());
        List<LinkConfig> links =
                wanted.entry() == null ? present : wanted.entry().getLinksList();
        boolean hasLeave = ledger.configVersion() < wanted.parkingAllowedIn()
                && wanted.parkingAllowedIn() == wanted.catalog().version();
        if (links.isEmpty() || hasLeave || links.equals(present)) {
            return links;
        }
        LinkTree tree = LinkTree.of(links);
        Lineup lineup = wanted.catalog().under(ledger.budget());
        long[] loadsKbps = LinkBudgets.loadsKbps(ledger, tree, ledger::kbps);
        long[] lowestKbps = LinkBudgets.loadsKbps(ledger, tree, slot -> lowestKbps(ledger, slot, lineup));
        return IntStream.range(1, tree.size())
                .mapToObj(link -> allowing(links.get(link - 1), Math.min(loadsKbps[link], lowestKbps[link])))
                .toList();
    }

    /** What controllers expect a site to have, without a look at its viewers. A rate is the ledger's until the site has changed it. */
    public static List<LinkConfig> foreseen(Budget ledgers, SiteTerms.Wanted wanted) {
        List<LinkConfig> present = LinkBudgets.configsOf(ledgers);
        List<LinkConfig> links =
                wanted.entry() == null ? present : wanted.entry().getLinksList();
        return withoutRates(links).equals(withoutRates(present)) ? present : links;
    }

    public static boolean putsOff(Budget budget) {
        return budget.getLinksCount() > 0
                && LinkBudgets.configsOf(budget).stream().anyMatch(LinkConfig::getPutOff);
    }

    private static List<LinkConfig> withoutRates(List<LinkConfig> links) {
        return links.stream()
                .map(link -> link.toBuilder().clearKbps().clearPutOff().build())
                .toList();
    }

    private static int lowestKbps(Ledger ledger, int slot, Lineup lineup) {
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        int playable = ladder == null ? 0 : ladder.playable(lineup.device(ledger.device(slot)));
        return ladder == null || playable == 0 || ledger.kbps(slot) == 0
                ? ledger.kbps(slot)
                : ladder.kbps(Integer.numberOfTrailingZeros(playable));
    }

    private static LinkConfig allowing(LinkConfig link, long leastKbps) {
        return Budgets.tvKbps((double) link.getKbps(), link.getTvShare()) >= leastKbps
                ? link
                : link.toBuilder()
                        .setKbps((long) Math.ceil((double) leastKbps / link.getTvShare()))
                        .setPutOff(true)
                        .build();
    }
}
