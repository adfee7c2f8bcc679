package tv.tiercast.controller.query;

import java.util.Collections;
import java.util.List;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.vitals.NodeVitals;

/**
 * A first query would load its classes on a shard's loop, and hold it for some 20 ms. This runs every
 * query on a made-up shard first. Call it on a thread that nothing waits for.
 */
public final class QueryWarmUp {
    private static final int ROUNDS = 60;
    private static final int SITES = 100;
    private static final int VIEWERS = 500;

    private QueryWarmUp() {}

    public static void run() {
        ShardView shard = new MadeUpShard(Lineup.of(BuiltIn.network(1)), new MadeUpSite(new ChainKeeper(ledger())));
        Page page = Page.getDefaultInstance();
        FindViewer.Builder find = FindViewer.newBuilder().setViewer(1);
        List<Query.Builder> queries = List.of(
                Query.newBuilder().setOverview(page),
                Query.newBuilder().setCopy(0).setWithSeries(true),
                Query.newBuilder().setViewer(find.setMembers(page)),
                Query.newBuilder().setDeclarations(page),
                Query.newBuilder().setDeclared(page));
        Queries handler = new Queries();
        for (int round = 0; round < ROUNDS; round++) {
            queries.forEach(query -> handler.answer(shard, query.build().toByteArray()));
        }
    }

    private static Ledger ledger() {
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(1).setBudget(Budgets.withdraw(Budgets.of(1000), "warm-up", 1));
        for (int viewer = 1; viewer <= VIEWERS; viewer++) {
            record.addChangesBuilder()
                    .setViewer(viewer)
                    .setChannel(1)
                    .setKbps(400)
                    .setAddress(BuiltIn.address(1, 0))
                    .setPriority(Priority.STANDARD)
                    .setDevice("tv")
                    .setRequestKey(viewer)
                    .setReason(Reason.REQUESTED);
        }
        Ledger ledger = new Ledger(0);
        ledger.apply(record.build());
        return ledger;
    }

    private record MadeUpShard(Lineup lineup, SiteView only) implements ShardView {
        @Override
        public int shard() {
            return 0;
        }

        @Override
        public List<SiteView> sites() {
            return Collections.nCopies(SITES, only);
        }

        @Override
        public SiteView site(int site) {
            return only;
        }
    }

    private record MadeUpSite(ChainKeeper keeper) implements SiteView {
        @Override
        public SiteFacts facts() {
            return keeper.delivered();
        }

        @Override
        public StoredChain stored() {
            return keeper.stored();
        }

        @Override
        public long siteNowMs() {
            return 0;
        }

        @Override
        public Contact contact() {
            return new Contact(true, 0, 1, false, false, 1, 1);
        }

        @Override
        public List<Declaration> declared() {
            return facts().budget().getDeclarationsList();
        }

        @Override
        public List<NodeVitals> vitals() {
            return List.of(NodeVitals.newBuilder().setRole("agent").build());
        }

        @Override
        public List<LoadSample> series() {
            return List.of(LoadSample.newBuilder().setWallMs(1).build());
        }
    }
}
