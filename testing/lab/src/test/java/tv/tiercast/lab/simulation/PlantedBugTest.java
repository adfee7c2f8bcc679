package tv.tiercast.lab.simulation;

import static tv.tiercast.lab.simulation.PlantedBug.assertCaught;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.World;

/** The checker can fail: each scenario passes as it is, and breaks one promise once a node is given a bug. */
class PlantedBugTest {
    private static final String ZAPPING = "zaps_per_hour: 400\n";
    private static final String DIP = "events: [{at_s: 2, do: budget, to_share_of_need: 0.7, for_s: 4}]\n";

    @Test
    void aForwarderThatForgetsWhatItSavedBreaksDurable() {
        // A restarted forwarder delivers its disk unconfirmed only at a cut-off site, whose agents must know no better.
        String events = ZAPPING + """
                events:
                  - {at_s: 8, do: kill, node: forwarder-of-site-0, for_s: 1}
                  - {at_s: 8, do: kill, node: standby-of-site-0, for_s: 1}
                  - {at_s: 8, do: kill, node: agent-of-site-0, for_s: 1}
                  - {at_s: 8, do: isolate, node: agent-of-site-0, from: controllers, for_s: 5}
                  - {at_s: 8, do: isolate, node: standby-of-site-0, from: controllers, for_s: 5}
                """;
        assertCaught(Promise.DURABLE, "went back from version", events, bug -> {
            World world = bug.simulation().world();
            world.after(Duration.ofSeconds(4), () -> {
                Machine forwarder = world.machines().stream()
                        .filter(machine -> machine.name().equals("forwarder-0"))
                        .findFirst()
                        .orElseThrow();
                restoreOnceDown(world, forwarder, forwarder.disk().copy());
            });
        });
    }

    @Test
    void anAgentThatKeepsMovesToItselfBreaksDurable() {
        assertCaught(
                Promise.DURABLE,
                "never told",
                DIP,
                bug -> bug.datagrams(toAgent -> {}, toViewer -> {
                    if (!toViewer.hasAnswer()) {
                        toViewer.clearAssignment();
                    }
                }));
    }

    /** The forwarder refuses a cut that lacks its declaration, and the opening that follows must lack it too. */
    @ParameterizedTest
    @ValueSource(strings = {DIP, "events: [{at_s: 2, do: budget, to_share_of_need: 1.1}]\n"})
    void anAgentThatLeavesDeclarationsOutOfItsInstallsBreaksBudget(String events) {
        assertCaught(
                Promise.BUDGET,
                "answered in_force",
                events,
                bug -> bug.installs(install -> {
                    install.getRecordsBuilderList().stream()
                            .filter(record -> record.hasBudget())
                            .forEach(record -> record.getBudgetBuilder().clearDeclarations());
                    if (install.hasSnapshot()) {
                        install.getSnapshotBuilder().getBudgetBuilder().clearDeclarations();
                    }
                }));
    }

    @Test
    void aForwarderThatNeverEndsAHandoffBreaksHandoff() {
        assertCaught(
                Promise.HANDOFF,
                "held two groups",
                DIP,
                bug -> bug.frames(
                        "forwarder",
                        "audience",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().stream()
                                .filter(event -> event.hasDelivery()
                                        && !event.getDelivery().getWhole())
                                .filter(event -> event.getDelivery().getSavingUs() == 0)
                                .forEach(event -> event.getDeliveryBuilder().clearHoldings())));
    }

    @Test
    void anAgentThatEvictsInPlaceOfLoweringBreaksNeverDropped() {
        assertCaught(
                Promise.NEVER_DROPPED,
                "lost its group",
                "zaps_per_hour: 0\nevents: [{at_s: 2, do: last_mile, scale: 0.002}]\n",
                bug -> bug.frames(
                        "agent",
                        "forwarder",
                        ToForwarder::newBuilder,
                        frame -> frame.getCallsBuilderList().stream()
                                .filter(call -> call.hasInstall())
                                .flatMap(call -> call.getInstallBuilder().getRecordsBuilderList().stream())
                                .flatMap(record -> record.getChangesBuilderList().stream())
                                .filter(change -> change.getReason() == Reason.OWN_LINK)
                                .forEach(change -> change.setGone(true))));
    }

    @Test
    void anAgentThatTurnsPrioritiesRoundBreaksPriority() {
        assertCaught(Promise.PRIORITY, "was lowered", DIP, Tampering::turnPrioritiesRound);
    }

    @Test
    void refusingTheWrongPriorityBreaksPriority() {
        String events = """
                events:
                  - {at_s: 1, do: budget, to_share_of_need: 0.5}
                  - {at_s: 3, do: arrive, share: 0.5, priority: critical, over_s: 10}
                """;
        assertCaught(Promise.PRIORITY, "was refused", events, Tampering::turnPrioritiesRound);
    }

    @Test
    void anAgentThatTakesLateReportsForNewBreaksFresh() {
        String events = """
                events:
                  - {at_s: 0, do: delay_reports, by_s: 6}
                  - {at_s: 1, do: last_mile, scale: 0.002}
                """;
        assertCaught(
                Promise.FRESH,
                "no report of the last 5 s",
                events,
                bug -> bug.datagrams(
                        toAgent -> {
                            if (toAgent.hasReport() && bug.simulation().world().nowMs() > 6_000) {
                                toAgent.getReportBuilder()
                                        .setMeasuredMs(toAgent.getReport().getMeasuredMs() + 5_900)
                                        .setNotBeforeMs(toAgent.getReport().getNotBeforeMs() + 5_900);
                            }
                        },
                        toViewer -> {}));
    }

    @Test
    void anAgentThatNeverNoticesBreaksCutOff() {
        String events = """
                events:
                  - {at_s: 1, do: cut_off, for_s: 12}
                  - {at_s: 5, do: arrive, share: 0.2}
                """;
        assertCaught(
                Promise.CUT_OFF,
                "was not refused",
                events,
                bug -> bug.datagrams(toAgent -> {}, toViewer -> {
                    if (toViewer.getAnswer().getReason() == Reason.CUT_OFF) {
                        toViewer.getAnswerBuilder().setOutcome(Answer.Outcome.PENDING);
                    }
                }));
    }

    private static void restoreOnceDown(World world, Machine machine, SimDisk.Copy copy) {
        if (machine.isRunning()) {
            world.after(Duration.ofMillis(100), () -> restoreOnceDown(world, machine, copy));
        } else {
            machine.disk().restore(copy);
        }
    }
}
