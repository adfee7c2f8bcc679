package tv.tiercast.controller.sharing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.site.LinkMember;
import tv.tiercast.core.sharing.GrantSteps;
import tv.tiercast.core.sharing.LinkAudience;
import tv.tiercast.core.sharing.LinkHoldings;
import tv.tiercast.core.sharing.LinkPlan;
import tv.tiercast.core.sharing.LinkPlanner;
import tv.tiercast.protocol.sharing.GrantTerms;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.SiteOnLink;

/** Reads a link's sites, plans it, and takes the steps to that plan. It keeps nothing that a later round needs. */
final class LinkRound {
    /** A step to free idle groups, one to open and withdraw, one to open the rest, and one for new lowest tiers. */
    private static final int MAX_STEPS = 4;

    enum Outcome {
        FITTED,
        /** A site must return or report first. */
        PENDING,
        /** Another round may get further at once. */
        UPSET
    }

    private final ClusterView fleet;
    private final LinkCalls calls;
    private final LongUnaryOperator lastingKbps;
    private final LongSupplier newId;
    private final Runnable onFitted;
    private boolean abandoned;

    LinkRound(
            ClusterView fleet, LinkCalls calls, LongUnaryOperator lastingKbps, LongSupplier newId, Runnable onFitted) {
        this.onFitted = onFitted;
        this.fleet = fleet;
        this.calls = calls;
        this.lastingKbps = lastingKbps;
        this.newId = newId;
    }

    /** It takes no further step. */
    void abandon() {
        abandoned = true;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the next round spreads the declarations again if need be
    CompletableFuture<Outcome> run(boolean askOwners) {
        return calls.read(askOwners).thenCompose(reply -> {
            if (abandoned || reply.getSitesCount() == 0) {
                return CompletableFuture.completedFuture(Outcome.PENDING);
            }
            LinkAudience audience = new LinkAudience(fleet.lineup(), reply.getCensus());
            LinkHoldings present = new LinkHoldings(calls.link(), reply.getSitesList());
            if (!present.agreeOnDeclarations()) {
                calls.spread(present.declarations());
            }
            long budgetKbps = present.budgetKbps();
            LinkPlan plan = LinkPlanner.plan(audience, present, budgetKbps, lastingKbps.applyAsLong(budgetKbps));
            return step(0, plan, audience, present);
        });
    }

    private CompletableFuture<Outcome> step(int taken, LinkPlan plan, LinkAudience audience, LinkHoldings present) {
        if (present.isFitted(audience)) {
            onFitted.run();
        }
        GrantTerms stamp = LinkMember.stamp(newId.getAsLong(), fleet);
        GrantSteps steps = new GrantSteps(plan, audience, present);
        List<GrantWrite> writes = taken == 0
                ? steps.first(stamp)
                : taken < MAX_STEPS && present.knowsAll() ? steps.next(stamp) : List.of();
        if (writes.isEmpty()) {
            boolean allHeard = present.knowsAll() && present.sites().stream().allMatch(SiteOnLink::getConfirmed);
            return CompletableFuture.completedFuture(
                    present.isFitted(audience) ? Outcome.FITTED : allHeard ? Outcome.UPSET : Outcome.PENDING);
        }
        return calls.write(writes).thenCompose(reply -> {
            boolean tookEffect = reply.getSitesCount() == writes.size()
                    && reply.getSitesList().stream()
                            .allMatch(site -> site.getTerms().getId() == stamp.getId());
            return tookEffect && !abandoned
                    ? step(taken + 1, plan, audience, new LinkHoldings(calls.link(), reply.getSitesList()))
                    : CompletableFuture.completedFuture(Outcome.UPSET);
        });
    }
}
