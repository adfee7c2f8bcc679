package tv.tiercast.core.ledger;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.LinkBudget;

/** Each link of a site's tree has a budget of its own, inside the site's. All the rules of {@link Budgets} hold for it. */
public final class LinkBudgets {
    private LinkBudgets() {}

    /** By the number that the site's {@link LinkTree} gives it. The uplink's is the site's. */
    public static Budget of(Budget site, int link) {
        return link == LinkTree.UPLINK ? site : site.getLinks(link - 1).getBudget();
    }

    /** As a view. */
    public static List<LinkConfig> configsOf(Budget site) {
        return site.getLinksCount() == 0 ? List.of() : Lists.transform(site.getLinksList(), LinkBudget::getConfig);
    }

    /** What each link below the uplink would carry, by its number, if a ledger's viewers had these rates, by slot. */
    public static long[] loadsKbps(Ledger ledger, LinkTree tree, IntUnaryOperator kbps) {
        LinkLoads loads = new LinkLoads(tree, ledger.groups().charges());
        for (int slot = 0; slot < ledger.size(); slot++) {
            loads.count(
                    tree.linkOf(ledger.port(slot)), ledger.copy(slot), ledger.channel(slot), kbps.applyAsInt(slot), 1);
        }
        return IntStream.range(0, tree.size()).mapToLong(loads::loadKbps).toArray();
    }

    /** What each link may carry, by its number. */
    public static long[] effectiveKbps(Budget site) {
        long[] kbps = new long[1 + site.getLinksCount()];
        Arrays.setAll(kbps, link -> Budgets.effectiveKbps(of(site, link)));
        return kbps;
    }

    /** The same by name, for the links below the uplink. */
    public static Map<String, Long> effectiveKbpsByName(Budget site) {
        return site.getLinksCount() == 0
                ? Map.of()
                : site.getLinksList().stream()
                        .collect(Collectors.toMap(
                                link -> link.getConfig().getName(), link -> Budgets.effectiveKbps(link.getBudget())));
    }

    /** Changes the budget of each link below the uplink. It returns the very same one if that changes nothing. */
    public static Budget changed(Budget site, BiFunction<LinkConfig, Budget, Budget> change) {
        Budget.Builder next = null;
        for (int i = 0; i < site.getLinksCount(); i++) {
            LinkBudget link = site.getLinks(i);
            Budget budget = change.apply(link.getConfig(), link.getBudget());
            if (!budget.equals(link.getBudget())) {
                next = next == null ? site.toBuilder() : next;
                next.setLinks(i, link.toBuilder().setBudget(budget));
            }
        }
        return next == null ? site : next.build();
    }

    /** The budget with these links. One that keeps its name keeps its declarations and readings, wherever it now is. */
    public static Budget withLinks(Budget site, List<LinkConfig> links) {
        if (configsOf(site).equals(links)) {
            return site;
        }
        Map<String, Budget> earlier = new HashMap<>();
        site.getLinksList().forEach(link -> earlier.put(link.getConfig().getName(), link.getBudget()));
        Budget.Builder next = site.toBuilder().clearLinks();
        for (LinkConfig link : links) {
            next.addLinksBuilder()
                    .setConfig(link)
                    .setBudget(earlier.getOrDefault(link.getName(), Budget.getDefaultInstance()));
        }
        return withDeclarations(next.build(), declarations(site));
    }

    /** By its name. Null if the site has no such link. */
    public static @Nullable Budget named(Budget site, String link) {
        for (LinkBudget each : site.getLinksList()) {
            if (each.getConfig().getName().equals(link)) {
                return each.getBudget();
            }
        }
        return link.isEmpty() ? site : null;
    }

    /** Those of the uplink and of all other links in one list, as the controllers keep them. See {@link LinkSources}. */
    public static List<Declaration> declarations(Budget site) {
        if (site.getLinksCount() == 0 && site.getForAbsentLinksCount() == 0) {
            return site.getDeclarationsList();
        }
        List<Declaration> all = new ArrayList<>(site.getDeclarationsList());
        for (LinkBudget link : site.getLinksList()) {
            link.getBudget().getDeclarationsList().stream()
                    .filter(one -> !Budgets.isUplink(one))
                    .forEach(all::add);
        }
        all.addAll(site.getForAbsentLinksList());
        return all;
    }

    /** As {@link Budgets#find}, among those of all links. */
    public static @Nullable Declaration find(Budget site, String source) {
        return declarations(site).stream()
                .filter(one -> one.getSource().equals(source))
                .findFirst()
                .orElse(null);
    }

    /** The budget with such a list in place of its own, each declaration with its link. */
    public static Budget withDeclarations(Budget site, List<Declaration> all) {
        Budget.Builder next = site.toBuilder().clearDeclarations().clearForAbsentLinks();
        Map<String, Budget.Builder> byLink = new HashMap<>();
        for (LinkBudget.Builder link : next.getLinksBuilderList()) {
            byLink.put(link.getConfig().getName(), link.getBudgetBuilder().clearDeclarations());
        }
        for (Declaration declaration : all) {
            String link = LinkSources.linkOf(declaration);
            Budget.Builder own = link.isEmpty() ? next : byLink.get(link);
            if (own == null) {
                next.addForAbsentLinks(declaration);
            } else {
                own.addDeclarations(declaration);
            }
        }
        return changed(next.build(), LinkBudgets::underEntry);
    }

    /** Applies a rule of {@link Budgets} to the declarations of all links. */
    public static Budget revised(Budget site, UnaryOperator<Budget> rule) {
        Budget inOneList = site.toBuilder()
                .clearDeclarations()
                .addAllDeclarations(declarations(site))
                .build();
        Budget next = rule.apply(inOneList);
        return withDeclarations(next, next.getDeclarationsList());
    }

    /** A link's budget under the rate and the share that the network gives it. */
    private static Budget underEntry(LinkConfig link, Budget budget) {
        Budget based = Budgets.withBase(budget, Budgets.tvKbps((double) link.getKbps(), link.getTvShare()));
        return Budgets.withUplink(Budgets.withTvShare(based, link.getTvShare()), link.getKbps());
    }
}
