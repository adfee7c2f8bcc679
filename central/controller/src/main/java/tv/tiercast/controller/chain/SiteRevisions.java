package tv.tiercast.controller.chain;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.site.DeclarationHistory;
import tv.tiercast.controller.site.HeldDeclarations;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.TableTerms;

/** A site's declarations, from an operator's call to its answer. Here a mark is a revision of {@link Declared}. */
final class SiteRevisions implements HeldDeclarations.Standing {

    private record Due(long budgetVersion, long configVersion, Budget budget) {}

    private final KeptLog log;
    private final SiteHost host;
    private final LostDeclarations lost;
    private final BooleanSupplier ownerCanConfirm;
    private final HeldDeclarations held = new HeldDeclarations(this::settle);
    private @Nullable Due due;
    private Budget committed = Budget.getDefaultInstance();

    SiteRevisions(KeptLog log, SiteHost host, LostDeclarations lost, BooleanSupplier ownerCanConfirm) {
        this.lost = lost;
        this.log = log;
        this.host = host;
        this.ownerCanConfirm = ownerCanConfirm;
    }

    void hold(int caller, long call, Declare.Item item) {
        held.hold(caller, call, item, host);
        settle();
    }

    void settle() {
        held.settle(this, host);
    }

    /**
     * Queues the declarations and expiries that would make a revision.
     *
     * @param wallMs a time of day that has surely come
     */
    void propose(WriteQueue queue, long wallMs) {
        if (!lost.toTakeBack().isEmpty()) {
            queue.addRevision(newWrite().setHandedBack(TableTerms.newBuilder().addAllDeclarations(lost.toTakeBack())));
        }
        Budget next = committed();
        if (log.base().configVersion() == 0) {
            next = propose(queue, next, host.node().fleet().restoredDeclarations(log.site()));
        }
        long expiryMs = Budgets.nextExpiryWallMs(propose(queue, next, held.all()));
        if (expiryMs <= wallMs) {
            queue.addRevision(SiteWrite.newBuilder().setExpireWallMs(wallMs));
        }
    }

    boolean holdsCut() {
        return !held.all().isEmpty()
                && Budgets.effectiveKbps(held.addTo(dueBudget()))
                        < Math.min(log.end().loadKbps(), Budgets.effectiveKbps(dueBudget()));
    }

    Budget dueBudget() {
        Budget sites = log.base().budget();
        ClusterView fleet = host.node().fleet();
        long configVersion = fleet.lineup().version();
        if (due == null
                || due.budgetVersion != log.budgetVersion()
                || due.budget.getRevision() != mark()
                || due.configVersion != configVersion) {
            SiteTerms terms = SiteTerms.foreseen(sites, fleet.wantedAt(log.site()));
            // Without a revision it takes our declarations in place of the site's copy.
            due = new Due(
                    log.budgetVersion(),
                    configVersion,
                    log.declared()
                            .under(terms, sites.toBuilder().clearRevision().build()));
        }
        return due.budget;
    }

    @Override
    public Budget committed() {
        if (committed.getRevision() != mark()) {
            committed = log.declared().asBudget();
        }
        return committed;
    }

    @Override
    public long mark() {
        return log.declared().revision();
    }

    @Override
    public boolean isInForce(long revision) {
        return log.keeper().isInForce(revision) && !isUnreported();
    }

    @Override
    public boolean canConfirm() {
        return ownerCanConfirm.getAsBoolean();
    }

    @Override
    public boolean isUnreported() {
        return log.isUnreported(host.node().fleet());
    }

    @Override
    public DeclarationHistory history() {
        return log.audit;
    }

    /** A declaration that the site has not taken is in no version yet. */
    @Override
    public void describe(DeclarationOutcome.Builder outcome, long revision) {
        outcome.setSite(log.site())
                .setVersion(log.base().budget().getRevision() >= revision ? log.budgetVersion() : 0)
                .setBudgetKbps(Budgets.effectiveKbps(dueBudget()))
                .setCommittedKbps(log.base().loadKbps());
    }

    private SiteWrite.Builder newWrite() {
        return SiteWrite.newBuilder().setGeneration(log.awaitedIn(host.node().fleet()));
    }

    private Budget propose(WriteQueue queue, Budget before, List<Declaration> declarations) {
        Budget budget = before;
        for (int i = 0; i < declarations.size(); i++) {
            Budget next = Budgets.takeOrRefuse(budget, declarations.get(i));
            if (!next.equals(budget)) {
                queue.addRevision(
                        newWrite().setDeclaration(host.node().fleet().seals().sealed(log.site(), declarations.get(i))));
            }
            budget = next;
        }
        return budget;
    }
}
