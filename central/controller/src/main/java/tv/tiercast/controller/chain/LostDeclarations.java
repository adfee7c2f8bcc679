package tv.tiercast.controller.chain;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.site.AdoptedBudget;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.core.ledger.Budgets;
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

    private static final int MAX_BYTES_EACH = 1_024;

    private final KeptLog log;
    private final SiteHost host;
    private List<Declaration> found = List.of();
    private long foundAtRevision;

    LostDeclarations(KeptLog log, SiteHost host) {
        this.log = log;
        this.host = host;
    }

    /** Returns whether the table has any. */
    boolean findIn(TableTerms table) {
        if (table.getDeclarationsCount() == 0 || table.getDeclarationsCount() > MAX_SOURCES) {
            return false;
        }
        Budget sites = Budgets.withUplink(
                Budget.newBuilder()
                        .addAllDeclarations(table.getDeclarationsList())
                        .build(),
                Long.MAX_VALUE);
        List<Declaration> lacking = lackingOf(sites.getDeclarationsList());
        if (!lacking.isEmpty()) {
            found = lacking;
            foundAtRevision = log.declared().revision();
        }
        return !lacking.isEmpty();
    }

    List<Declaration> toTakeBack() {
        if (!found.isEmpty() && foundAtRevision != log.declared().revision()) {
            found = lackingOf(found);
            foundAtRevision = log.declared().revision();
        }
        return found;
    }

    /** After a restore the keys that sealed them may be lost too, so the site is then taken at its word, until its grant. */
    private List<Declaration> lackingOf(List<Declaration> sites) {
        ClusterView fleet = host.node().fleet();
        Budget ours = log.declared().asBudget();
        Set<String> sources = new HashSet<>();
        return sites.stream()
                .filter(one -> sources.add(one.getSource())
                        && Budgets.isNewer(one, Budgets.find(ours, one.getSource()))
                        && one.getSerializedSize() <= MAX_BYTES_EACH)
                .filter(one -> log.awaitsClaim(fleet)
                        || (fleet.seals().isGenuine(log.site(), one) && !AdoptedBudget.isForgotten(one, ours)))
                .toList();
    }
}
