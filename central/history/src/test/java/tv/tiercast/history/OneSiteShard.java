package tv.tiercast.history;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.vitals.NodeVitals;

/** A shard with one site of the same number. It has only what the history reads. */
record OneSiteShard(
        Lineup lineup,
        Ledger ledger,
        boolean connected,
        boolean isUnreported,
        @Nullable Budget fittedEarly) implements ShardView, SiteView {
    @Override
    public Budget dueBudget() {
        return fittedEarly == null ? ledger.budget() : fittedEarly;
    }

    @Override
    public @Nullable StandingFallback fallback() {
        return fittedEarly == null
                ? null
                : StandingFallback.newBuilder()
                        .setBudgetKbps(Budgets.effectiveKbps(fittedEarly))
                        .setParked(1)
                        .build();
    }

    @Override
    public int shard() {
        return ledger.site();
    }

    @Override
    public List<SiteView> sites() {
        return List.of(this);
    }

    @Override
    public SiteView site(int site) {
        return this;
    }

    @Override
    public Contact contact() {
        return new Contact(connected, 0, ledger.version(), false, false, 0, 0);
    }

    @Override
    public List<NodeVitals> vitals() {
        return List.of();
    }

    @Override
    public SiteFacts facts() {
        return SiteFacts.of(ledger);
    }

    @Override
    public long siteNowMs() {
        throw new UnsupportedOperationException();
    }

    @Override
    public StoredChain stored() {
        return new ChainKeeper(ledger).stored();
    }

    @Override
    public Collection<Declaration> declared() {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<LoadSample> series() {
        throw new UnsupportedOperationException();
    }
}
