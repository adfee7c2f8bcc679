package tv.tiercast.api.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.config.network.NetworkCheck;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;

/** Turns entries for sites and regions into one figure for each site. */
final class BudgetTargets {
    private static final Pattern SOURCE = Pattern.compile("[\\w.:@/-]{1,64}");

    private BudgetTargets() {}

    static void checkSource(String source) {
        if (!source.isEmpty() && !SOURCE.matcher(source).matches()) {
            throw new BadInputException("'source' must be 1 to 64 letters, digits and any of _ . : @ / -");
        }
    }

    /** Keeps the order given. An empty figure is a withdrawal. */
    static Map<Integer, OptionalLong> resolve(List<BudgetEntry> entries, SiteIndex index, NamedLink link) {
        Map<Integer, OptionalLong> figures = new LinkedHashMap<>();
        for (int i = 0; i < entries.size(); i++) {
            BudgetEntry entry = entries.get(i);
            List<SiteConfig> sites =
                    sites(entry, i, index).stream().map(link::entryAt).toList();
            double normalSum = 0;
            for (SiteConfig site : sites) {
                normalSum += (double) Budgets.baseKbps(site);
            }
            for (SiteConfig site : sites) {
                if (figures.put(site.getId(), figure(entry, i, Budgets.baseKbps(site), normalSum)) != null) {
                    throw wrong(i, "site " + site.getId() + " already has a figure in this call");
                }
            }
        }
        return figures;
    }

    /** By site, for those whose figures are shares. */
    static Map<Integer, Double> shares(List<BudgetEntry> entries, SiteIndex index) {
        Map<Integer, Double> shares = new LinkedHashMap<>();
        for (int i = 0; i < entries.size(); i++) {
            BudgetEntry entry = entries.get(i);
            if (entry.hasShare()) {
                sites(entry, i, index).forEach(site -> shares.put(site.getId(), entry.getShare()));
            }
        }
        return shares;
    }

    /** The sites whose figures are reckoned from their normal budgets. */
    static Set<Integer> relative(List<BudgetEntry> entries, SiteIndex index) {
        return IntStream.range(0, entries.size())
                .filter(i -> entries.get(i).hasShare() || entries.get(i).hasTotalKbps())
                .mapToObj(i -> sites(entries.get(i), i, index))
                .flatMap(List::stream)
                .map(SiteConfig::getId)
                .collect(Collectors.toSet());
    }

    private static List<SiteConfig> sites(BudgetEntry entry, int position, SiteIndex index) {
        return switch (entry.getTargetCase()) {
            case SITE -> List.of(index.site(entry.getSite()));
            case SITES -> index.sites(entry.getSites());
            case REGION -> index.region(entry.getRegion());
            case TARGET_NOT_SET -> throw wrong(position, "give one of site, sites and region");
        };
    }

    private static OptionalLong figure(BudgetEntry entry, int position, long normalKbps, double normalSum) {
        if (entry.getWithdraw()) {
            return OptionalLong.empty();
        }
        if (entry.hasShare() && !(entry.getShare() >= 0 && entry.getShare() <= 1)) {
            throw wrong(position, "a share is from 0 to 1, not " + entry.getShare());
        }
        long kbps = switch (entry.getFigureCase()) {
            case KBPS -> entry.getKbps();
            case SHARE -> Math.round(entry.getShare() * (double) normalKbps);
            case TOTAL_KBPS ->
                (long) Math.floor((double) entry.getTotalKbps() * (double) normalKbps / Math.max(1, normalSum));
            default -> throw wrong(position, "give one of kbps, share, total_kbps and \"withdraw\": true");
        };
        if (kbps < 0 || kbps > NetworkCheck.MAX_UPLINK_KBPS) {
            throw wrong(position, "a site's budget is from 0 to " + NetworkCheck.MAX_UPLINK_KBPS + " kbit/s");
        }
        return OptionalLong.of(kbps);
    }

    private static BadInputException wrong(int position, String problem) {
        return new BadInputException("budgets[" + position + "]: " + problem);
    }
}
