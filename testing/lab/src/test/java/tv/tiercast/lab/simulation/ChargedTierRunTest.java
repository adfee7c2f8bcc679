package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.ledger.SiteTiers;

/** In a shortage, the streams of one rate bring more than they declare. */
class ChargedTierRunTest {
    private static final String EVENTS = """
            events:
              - {at_s: 1, do: budget, to_share_of_need: 0.4}
              - {at_s: 3, do: overrun_tier, kbps: 1500, to_kbps: 2000}
            """;

    @Test
    void theSiteFitsWhatTheyBringAndKeepsPriority() {
        SimulatedRun run = SimulatedRun.of(1, "duration_s: 16\nsites: {count: 2, viewers: 60}\n" + EVENTS);

        assertThat(Checker.check(run.history()).judged(Check.CHARGED_LOAD)).isPositive();
    }

    @Test
    void theCheckerCatchesASiteThatChargesOnlyTheDeclaredRate() {
        assertCaught(Promise.BUDGET, "really bring", SiteTiers.Builder::clearCharges);
    }

    @Test
    void andOneThatChargesTooMuch() {
        assertCaught(
                Promise.PRIORITY,
                "never brought",
                tiers -> tiers.getChargesBuilderList().forEach(tier -> tier.setChargedKbps(2_400)));
    }

    private static void assertCaught(Promise promise, String words, Consumer<SiteTiers.Builder> edit) {
        PlantedBug.assertCaught(
                promise,
                words,
                EVENTS,
                bug -> bug.frames(
                        "forwarder",
                        "agent",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().forEach(event -> {
                            if (event.hasTiers()) {
                                edit.accept(event.getTiersBuilder());
                            }
                            if (event.getCounters().hasTiers()) {
                                edit.accept(event.getCountersBuilder().getTiersBuilder());
                            }
                        })));
    }
}
