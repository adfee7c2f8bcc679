package tv.tiercast.core.plan;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** The CPU time of each kind of record, at a ring of 16 branches and 10,000 viewers. Run it with {@code -Dtest=TreeBenchmark}. */
class TreeBenchmark {
    private static final int VIEWERS = Integer.getInteger("viewers", 10_000);
    private static final int ROUNDS = 100;

    private final Lineup lineup = Lineup.builtIn();
    private final TreeSite tree = TreeSite.ring(lineup, Long.getLong("seed", 1), 16, VIEWERS);
    private final TestSite site = tree.site;

    @Test
    void time() {
        System.out.printf("The ring carries %,d kbit/s, and a branch %,d%n", tree.loadKbps(""), tree.loadKbps("b3"));
        for (int pass = 0; pass < 2; pass++) {
            cut("ring to 30%", tree.reading("", tree.loadKbps("") * 3 / 10));
            cut("ring to 70%", tree.reading("", tree.loadKbps("") * 7 / 10));
            cut("ring to 3%", tree.reading("", tree.loadKbps("") * 3 / 100));
            cut("branch to 30%", tree.reading("b3", tree.loadKbps("b3") * 3 / 10));
            tree.read("", tree.loadKbps(""));
            cut("the same, ring full", tree.reading("b3", tree.loadKbps("b3") * 3 / 10));
            tree.read("", TreeSite.AMPLE_KBPS);
        }
        changeChannels("ample");
        tree.read("", tree.loadKbps("") / 2);
        site.run(10_000);
        changeChannels("half of need");
    }

    private void cut(String name, Budget budget) {
        Timings planning = new Timings();
        Timings applying = new Timings();
        SiteRecord record = null;
        for (int round = 0; round < ROUNDS; round++) {
            planning.start();
            record = FallbackPlanner.plan(site.ledger, lineup, budget);
            planning.stop();
            planning.decided(record);
            applying.start();
            CutRecord.applyTo(new Ledger(site.ledger), record);
            applying.stop();
        }
        planning.print("plan " + name);
        applying.print("  apply %d moves, %d KB".formatted(record.getChangesCount(), record.getSerializedSize() >> 10));
    }

    private void changeChannels(String name) {
        Crowd crowd = new Crowd(lineup, 2);
        Timings changes = new Timings();
        Timings reviews = new Timings();
        for (int round = 0; round < 4 * ROUNDS; round++) {
            SiteRequest zap = crowd.zap(site);
            SiteRequest request = TreeSite.behind("b" + zap.getViewer() % 16, zap);
            changes.start();
            site.settle(Work.of(List.of(request)));
            changes.stop();
            if (round % 20 == 19) {
                reviews.start();
                site.run(5_000);
                reviews.stop();
            }
        }
        changes.print("channel change, " + name);
        reviews.print("review, " + name);
    }
}
