package tv.tiercast.controller.site;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CallClock;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.lineup.LinkTerms;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.TableTerms;

/** A site's declarations, from an operator's call to its answer. */
final class SiteRevisions {

    private record Due(long budgetVersion, long configVersion, Budget budget) {}

    private final SiteLog log;
    private final SiteHost host;
    private final LostDeclarations lost;
    private final BooleanSupplier ownerCanConfirm;
    private final HeldDeclarations held;
    private @Nullable Due due;

    /** The revision and the version of the keys at which all seals were last found current. */
    private long sealedRevision;

    private long sealedKeysVersion;
    private Budget committed = Budget.getDefaultInstance();

    SiteRevisions(SiteLog log, SiteHost host, LostDeclarations lost, BooleanSupplier ownerCanConfirm) {
        this.held = new HeldDeclarations(this, host);
        this.lost = lost;
        this.log = log;
        this.host = host;
        this.ownerCanConfirm = ownerCanConfirm;
    }

    void hold(int caller, long call, Declare.Item item) {
        held.hold(caller, call, item);
        settle();
    }

    void settle() {
        held.settle();
    }

    /**
     * Queues the declarations, starts, expiries and new seals that would make a revision.
     *
     * @param wallMs a time of day that has surely come
     */
    void propose(WriteQueue queue, long wallMs) {
        // Only a generation can date a call after those that the site has and the log has lost.
        if (host.node().awaitsGeneration(host.node().fleet())) {
            return;
        }
        if (!lost.toTakeBack().isEmpty()) {
            queue.addRevision(SiteWrite.newBuilder()
                    .setGeneration(log.awaitedIn(host.node().fleet()))
                    .setHandedBack(TableTerms.newBuilder().addAllDeclarations(lost.toTakeBack())));
        }
        Budget next = committed();
        if (log.delivered().configVersion() == 0) {
            next = propose(queue, next, host.node().fleet().restoredDeclarations(log.site()), 0);
        }
        proposeShares(queue);
        long awaitedIn = log.awaitedIn(host.node().fleet());
        long changeMs = PlannedBudgets.nextChangeWallMs(propose(queue, next, held.all(), awaitedIn), awaitedIn != 0);
        if (changeMs <= wallMs) {
            queue.addRevision(SiteWrite.newBuilder().setExpireWallMs(wallMs).setGeneration(awaitedIn));
        }
        proposeSeals(queue);
    }

    boolean holdsCut() {
        if (held.all().isEmpty()) {
            return false;
        }
        LinkKbps limits = LinkKbps.allowedBy(dueBudget());
        return log.stored()
                .loads()
                .anyLink(
                        LinkKbps.allowedBy(LinkBudgets.revised(dueBudget(), held::addTo)),
                        (loadKbps, askedKbps, link) -> askedKbps < Math.min(loadKbps, limits.kbps(link)));
    }

    Budget dueBudget() {
        Budget sites = log.delivered().budget();
        ClusterView fleet = host.node().fleet();
        long configVersion = fleet.lineup().version();
        if (due == null
                || due.budgetVersion != log.budgetVersion()
                || due.budget.getRevision() != revision()
                || due.configVersion != configVersion) {
            SiteTerms terms = SiteTerms.foreseen(sites, fleet.wantedAt(log.site()));
            // Without a revision it takes our declarations in place of the site's copy.
            due = new Due(
                    log.budgetVersion(),
                    configVersion,
                    LinkBudgets.withLinks(
                            log.declared()
                                    .under(
                                            terms,
                                            sites.toBuilder().clearRevision().build()),
                            LinkTerms.foreseen(sites, fleet.wantedAt(log.site()))));
        }
        return due.budget;
    }

    /** It has only declarations and refusals. */
    Budget committed() {
        if (committed.getRevision() != revision()) {
            committed = log.declared().asBudget();
        }
        return committed;
    }

    long revision() {
        return log.declared().revision();
    }

    /** Whether the site has delivered and saved that revision or a later one. */
    boolean isInForce(long revision) {
        return log.keeper().isInForce(revision) && !isUnreported();
    }

    /** False if there is no use in waiting for the site. */
    boolean canConfirm() {
        return ownerCanConfirm.getAsBoolean();
    }

    boolean isUnreported() {
        ClusterView fleet = host.node().fleet();
        return log.isUnreported(fleet) || host.node().awaitsGeneration(fleet);
    }

    DeclarationHistory history() {
        return log.audit;
    }

    /** A declaration that the site has not taken is in no version yet. */
    void describe(DeclarationOutcome.Builder outcome, long revision, String link) {
        outcome.setSite(log.site())
                .setVersion(log.delivered().budget().getRevision() >= revision ? log.budgetVersion() : 0)
                .setBudgetKbps(LinkKbps.allowedBy(dueBudget()).kbps(link))
                .setCommittedKbps(log.delivered().loads().kbps(link));
    }

    /** A site that has yet to report may have a later uplink than ours. */
    private void proposeShares(WriteQueue queue) {
        ClusterView fleet = host.node().fleet();
        if (committed().getDeclarationsCount() > 0
                && fleet.hasSite(log.site())
                && !fleet.originOf(log.site()).hasUnheard()) {
            long normalKbps = Budgets.baseKbps(fleet.entryOf(log.site()).getConfig());
            if (!PlannedBudgets.under(normalKbps, committed()).equals(committed())) {
                queue.addRevision(SiteWrite.newBuilder().setNormalKbps(normalKbps));
            }
        }
    }

    private void proposeSeals(WriteQueue queue) {
        ClusterView fleet = host.node().fleet();
        long keysVersion = fleet.settings().getTicketKeysVersion();
        if (sealedRevision == revision() && sealedKeysVersion == keysVersion) {
            return;
        }
        List<Declaration> copies =
                fleet.seals().resealed(log.site(), committed().getDeclarationsList());
        if (copies.isEmpty()) {
            sealedRevision = revision();
            sealedKeysVersion = keysVersion;
        } else {
            queue.addRevision(
                    SiteWrite.newBuilder().setResealed(TableTerms.newBuilder().addAllDeclarations(copies)));
        }
    }

    private Budget propose(WriteQueue queue, Budget before, List<Declaration> declarations, long unreportedIn) {
        Budget budget = before;
        for (int i = 0; i < declarations.size(); i++) {
            Declaration call = declarations.get(i);
            Budget next = CallClock.take(budget, call, unreportedIn);
            if (!next.equals(budget)) {
                // The seal is for the call as it will stand. If another gets in first, it is sealed again.
                Declaration taken = requireNonNullElse(Budgets.find(next, call.getSource()), call);
                queue.addRevision(SiteWrite.newBuilder()
                        .setGeneration(unreportedIn)
                        .setDeclaration(host.node().fleet().seals().sealedAs(log.site(), call, taken)));
            }
            budget = next;
        }
        return budget;
    }
}
