package tv.tiercast.lab.simulation;

import static tv.tiercast.lab.simulation.PlantedBug.assertCaught;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.AgentFrame;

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
        assertCaught(Promise.PRIORITY, "it was lowered", LINK_CUT, Tampering::turnPrioritiesRound);
    }

    @Test
    void aStandbysThatDoes() {
        String events = """
                zaps_per_hour: 0
                events:
                  - {at_s: 3.9, do: pause, node: agent-of-site-0, for_s: 2}
                  - {at_s: 3.9, do: cut_off, sites: 0, for_s: 2}
                  - {at_s: 4, do: budget, sites: 0, by: link, to_share_of_need: 0.5}
                """;
        assertCaught(Promise.PRIORITY, "a fallback lowered it", events, Tampering::turnPrioritiesRound);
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
                                .filter(event -> event.getDelivery().getDecisionsList().stream()
                                                .anyMatch(decision -> decision.hasFallback()
                                                        || decision.getRecord().getEarly())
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
                        frame -> frame.getMessagesBuilderList().forEach(message -> {
                            if (Steps.parsed(message.getAppend().getStepsList()).stream()
                                    .anyMatch(step -> step.getRecord().getEarly())) {
                                message.getAppendBuilder().clearSteps();
                            }
                        })));
    }

    @Test
    void oneThatIsMadeAfterTheLease() {
        assertCaught(
                Promise.CUT_OFF, "after it was cut off", SLOW_AND_CUT_OFF, bug -> liftDeadlines(bug, answer -> {}));
    }

    @Test
    void oneThatIsToldBeforeItIsSaved() {
        assertCaught(Promise.DURABLE, "before that fallback was saved", SLOW_AND_CUT_OFF, bug -> {
            List<Installed> underWay = new ArrayList<>();
            liftDeadlines(bug, underWay::add);
            bug.frames("forwarder-0", "agent", FromForwarder::newBuilder, frame -> {
                underWay.forEach(
                        answer -> frame.addEvents(ForwarderEvent.newBuilder().setInstalled(answer)));
                underWay.clear();
            });
        });
    }

    /** @param onSent gets what the forwarder will answer */
    private static void liftDeadlines(Tampering bug, Consumer<Installed> onSent) {
        bug.installs(install -> {
            if (install.hasFallback()) {
                long version = install.clearDeadlineUs().getFallback().getTableVersion();
                onSent.accept(Installed.newBuilder()
                        .setVersion(version)
                        .setFallbackNumber(version + 1)
                        .build());
            }
            install.getRecordsList().stream().filter(SiteRecord::getEarly).forEach(cut -> {
                install.clearDeadlineUs();
                onSent.accept(
                        Installed.newBuilder().setVersion(cut.getVersion()).build());
            });
        });
    }
}
