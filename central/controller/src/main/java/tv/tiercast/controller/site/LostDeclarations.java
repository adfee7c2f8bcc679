package tv.tiercast.controller.site;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.DeclarationJoin;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.TableTerms;

/**
 * Declarations that a site's table has and the log has lost. Until the leader has taken them back, a replica sends the site
 * no revision, since that would end them.
 */
final class LostDeclarations {
    /** More than a site remembers. */
    private static final int MAX_SOURCES = 1_100;

    private static final int MAX_BYTES_EACH = 1_536;

    private final SiteLog log;
    private final SiteHost host;
    private List<Declaration> found = List.of();
    private long foundAtRevision;

    LostDeclarations(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
    }

    /** Returns whether the table has any. */
    boolean findIn(TableTerms table) {
        List<Declaration> lacking =
                table.getDeclarationsCount() == 0 ? List.of() : lackingOf(table, trustsRetiredKeys());
        if (!lacking.isEmpty()) {
            found = lacking;
            foundAtRevision = log.declared().revision();
        }
        return !lacking.isEmpty();
    }

    /** A snapshot has replaced the log, and may lack the same. The agents say no second hello. */
    void inherit(LostDeclarations former) {
        found = former.found;
        foundAtRevision = -1;
    }

    /** Whether it has any that only a retired key has sealed, and no operator trusts that. */
    boolean needsTrust(TableTerms table) {
        return table.getDeclarationsCount() > 0
                && !trustsRetiredKeys()
                && !lackingOf(table, false).containsAll(lackingOf(table, true));
    }

    private boolean trustsRetiredKeys() {
        return SettingsEdits.trustsRetiredKeys(host.node().fleet().settings());
    }

    private List<Declaration> lackingOf(TableTerms table, boolean trustingRetired) {
        if (table.getDeclarationsCount() > MAX_SOURCES) {
            return List.of();
        }
        Budget sites = Budgets.withUplink(
                Budget.newBuilder()
                        .addAllDeclarations(table.getDeclarationsList())
                        .build(),
                Long.MAX_VALUE);
        return worthTakingBack(sites.getDeclarationsList(), trustingRetired);
    }

    /** What the site has, as far as it is believed. Empty if the log lacks nothing. */
    List<Declaration> toTakeBack() {
        if (!found.isEmpty() && foundAtRevision != log.declared().revision()) {
            found = worthTakingBack(found, true); // their seals have counted already
            foundAtRevision = log.declared().revision();
        }
        return found;
    }

    private List<Declaration> worthTakingBack(List<Declaration> sites, boolean trustingRetired) {
        Budget ours = log.declared().asBudget();
        Set<Declaration> known = new HashSet<>(ours.getDeclarationsList());
        Set<String> sources = new HashSet<>();
        List<Declaration> believed = sites.stream()
                .filter(one -> sources.add(one.getSource()) && one.getSerializedSize() <= MAX_BYTES_EACH)
                .flatMap(one -> Stream.ofNullable(believed(one, Budgets.find(ours, one.getSource()), trustingRetired)))
                .toList();
        Budget joined =
                AdoptedBudget.of(ours, believed, log.awaitedIn(host.node().fleet()));
        return known.containsAll(joined.getDeclarationsList()) || joined.getDeclarationsCount() > 2 * MAX_SOURCES
                ? List.of()
                : believed;
    }

    private @Nullable Declaration believed(Declaration sites, @Nullable Declaration ours, boolean trustingRetired) {
        ClusterView fleet = host.node().fleet();
        boolean reporting = log.awaitsClaim(fleet);
        if (reporting && mayLackUnsealed(fleet)) {
            return sites;
        }
        // A seal does not show whether a declaration has ended, so our copy stands in.
        if (ours != null && DeclarationJoin.isSameCall(sites, ours) && !PlannedBudgets.isFurther(sites, ours)) {
            return ours;
        }
        return (log.hasInheritedOwner() && Budgets.isNewer(sites, ours))
                        || fleet.seals().isGenuine(log.site(), sites, trustingRetired)
                        || (reporting && fleet.seals().hasLastingSeal(log.site(), sites, trustingRetired))
                ? sites
                : ours;
    }

    /** Whether the lost controllers may have been of a release up to 0.6.0, which sealed nothing. The site has no say in that. */
    private boolean mayLackUnsealed(ClusterView fleet) {
        return !fleet.settings().getDeclarationsSealed()
                && (log.keeper().granted().getEpoch() == 0 || log.hasInheritedOwner());
    }
}
