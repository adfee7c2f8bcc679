package tv.tiercast.lab.simulation;

import static tv.tiercast.lab.simulation.PlantedBugTest.assertCaught;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;

/** The checker catches a breach of each of the fallback's rules, once a node is given that bug. */
class PlantedFallbackBugTest {
    private static final String LINK_CUT = """
            agents_per_site: 1
            zaps_per_hour: 0
            events:
              - {at_s: 2, do: budget, sites: 0, by: link, to_share_of_need: 0.5}
            """;

    /** For a moment the agent's messages take 2 s, so its fallback reaches the forwarder long after the lease. */
    private static final String SLOW_AND_CUT_OFF = LINK_CUT + """
    - {at_s: 1.9, do: cut_off, sites: 0, for_s: 6}
    - {at_s: 1.99, do: degrade, node: agent-of-site-0, delay_ms: 2000, for_s: 0.05}
    """.indent(2);

    @Test
    void oneThatPassesAViewerOver() {
        assertCaught(Promise.PRIORITY, "a fallback lowered it", LINK_CUT, PlantedBugTest::turnPrioritiesRound);
    }

    @Test
    void oneThatNoReadingCalledFor() {
        assertCaught(
                Promise.DURABLE,
                "no link reading",
                LINK_CUT,
                bug -> bug.frames(
                        "forwarder",
                        "agent",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().stream()
                                .filter(event -> event.getCapacity().hasKbps())
                                .forEach(event -> event.getCapacityBuilder()
                                        .setKbps(event.getCapacity().getKbps() / 2))));
    }

    @Test
    void oneThatRaises() {
        assertCaught(
                Promise.DURABLE,
                "may only lower",
                LINK_CUT,
                bug -> bug.frames(
                        "forwarder",
                        "audience",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().stream()
                                .filter(event -> event.getDelivery().getFallbackNumber() != 0
                                        && event.getDelivery().getHoldingsCount() > 0)
                                .forEach(event -> event.getDeliveryBuilder()
                                        .getHoldingsBuilder(0)
                                        .setKbps(18_000))));
    }

    @Test
    void oneThatIsNeverTakenIntoTheLedger() {
        assertCaught(
                Promise.DURABLE,
                "not taken into the ledger",
                LINK_CUT,
                bug -> bug.frames(
                        "agent",
                        "controller",
                        AgentFrame::newBuilder,
                        frame -> frame.getMessagesBuilderList().forEach(FromSite.Builder::clearMend)));
    }

    @Test
    void oneThatIsMadeAfterTheLease() {
        assertCaught(
                Promise.CUT_OFF, "after it was cut off", SLOW_AND_CUT_OFF, bug -> liftDeadlines(bug, fallback -> {}));
    }

    @Test
    void oneThatIsToldBeforeItIsSaved() {
        assertCaught(Promise.DURABLE, "before that fallback was saved", SLOW_AND_CUT_OFF, bug -> {
            List<Fallback> underWay = new ArrayList<>();
            liftDeadlines(bug, underWay::add);
            bug.frames("forwarder-0", "agent", FromForwarder::newBuilder, frame -> {
                underWay.forEach(fallback -> frame.addEvents(ForwarderEvent.newBuilder()
                        .setInstalled(Installed.newBuilder()
                                .setVersion(fallback.getTableVersion())
                                .setFallbackNumber(fallback.getTableVersion() + 1))));
                underWay.clear();
            });
        });
    }

    private static void liftDeadlines(Tampering bug, Consumer<Fallback> onSent) {
        bug.frames(
                "agent",
                "forwarder-0",
                ToForwarder::newBuilder,
                frame -> frame.getCallsBuilderList().stream()
                        .filter(call -> call.getInstall().hasFallback())
                        .forEach(call -> onSent.accept(
                                call.getInstallBuilder().clearDeadlineUs().getFallback())));
    }
}
