package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Priority;

class GatheringTest extends ScriptedChain {
    private static final int JOINS = 30;

    @Test
    void behindSlowControllersRequestsShareTheirRecords() {
        site.tripMs = 100;

        assertThat(recordsForJoins()).isLessThan(JOINS / 2);
    }

    @Test
    void behindPromptOnesNoneWaitsForAnother() {
        site.tripMs = 10;

        assertThat(recordsForJoins()).isGreaterThanOrEqualTo(JOINS);
    }

    @Test
    void aRequestThatACutHasVoidedDoesNotGatherAgain() {
        site.tripMs = 100;
        recordsForJoins();
        ModelViewer.Request join = site.ask(newcomer, 2);
        await(() -> holds(planned(), join));
        run(10);

        site.readLink(5_000);
        await(() -> forwarder.table.loadKbps() <= 5_000);
        run(10);

        assertThat(holds(forwarder.table, join)).isFalse();
        assertThat(holds(planned(), join)).isTrue();
    }

    private long recordsForJoins() {
        IntStream.of(2, 3, 1).forEach(channel -> watch(tv, channel)); // the owner learns how long receipts take
        long before = planned().version();
        List<ModelViewer> viewers = new ArrayList<>();
        for (int i = 0; i < JOINS; i++) {
            viewers.add(site.addViewer("tv", Priority.STANDARD));
            site.ask(viewers.get(i), 1);
            run(15);
        }
        await(() -> viewers.stream().allMatch(viewer -> viewer.admitted != null));
        return planned().version() - before;
    }
}
