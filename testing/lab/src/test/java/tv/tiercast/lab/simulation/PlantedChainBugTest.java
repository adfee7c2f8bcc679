package tv.tiercast.lab.simulation;

import static tv.tiercast.lab.simulation.PlantedBug.assertCaught;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.viewer.Answer;

/** The checker catches the wrong answers that the chain's rules are there to prevent, once a node is given that bug. */
class PlantedChainBugTest {
    /** The owner dies just after a cut has ended, while its viewers are still held low. */
    private static final String TAKEOVER = """
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 2, do: budget, sites: 0, by: link, to_share_of_need: 0.5, for_s: 2}
              - {at_s: 4.5, do: kill, node: agent-of-site-0}
            """;

    private static final String DECLARED = "events: [{at_s: 2, do: budget, to_share_of_need: 0.5}]\n";

    @Test
    void anOpeningThatKeepsTheOldNumbers() {
        assertCaughtInOpening(Promise.DURABLE, "an opening left it", opening -> opening.setNumber(0, 1_025));
    }

    @Test
    void anOpeningThatForgetsAnAdmission() {
        assertCaughtInOpening(Promise.NEVER_DROPPED, "lost its group", opening -> opening.setViewer(0, 999));
    }

    @Test
    void anOpeningThatParksWithRoomToSpare() {
        assertCaughtInOpening(
                Promise.PRIORITY,
                "it was lowered",
                opening -> opening.setKbps(0, 0).setAddress(0, 0));
    }

    @Test
    void anOpeningThatUndoesAnEarlyCut() {
        assertCaught(Promise.FRESH, "an opening, which has no measurements", TAKEOVER, bug -> {
            Map<Long, Change> joins = new HashMap<>();
            bug.installs(install -> {
                install.getRecordsList()
                        .forEach(record -> record.getChangesList()
                                .forEach(change -> joins.putIfAbsent(change.getViewer(), change)));
                for (int row = 0; row < install.getSnapshot().getViewerCount(); row++) {
                    Change join = joins.get(install.getSnapshot().getViewer(row));
                    install.getSnapshotBuilder().setKbps(row, join.getKbps()).setAddress(row, join.getAddress());
                }
            });
        });
    }

    @Test
    void aRecordThatWasPlannedOnAnotherThanTheDeliveredOne() {
        assertCaught(
                Promise.DURABLE,
                "was planned on version",
                DECLARED,
                bug -> bug.installs(install -> install.getRecordsBuilderList().stream()
                        .filter(record -> record.getEarly())
                        .forEach(cut -> cut.setParent(cut.getParent() - 1))));
    }

    @Test
    void anOwnerThatDoesNotWaitForItsReceipts() {
        String events = """
                zaps_per_hour: 400
                events: [{at_s: 1, do: degrade, node: all-controllers, fsync_ms: 300, for_s: 5}]
                """;
        assertCaught(Promise.DURABLE, "delivered before it was stored", events, PlantedChainBugTest::forgeReceipts);
    }

    @Test
    void aRequestThatIsRefusedWhileItIsInTheTail() {
        String events = """
                events:
                  - {at_s: 2, do: cut_off, for_s: 4}
                  - {at_s: 2, do: tune, share: 0.3, over_s: 0}
                """;
        assertCaught(
                Promise.NEVER_DROPPED,
                "a refused request took effect",
                events,
                bug -> bug.datagrams(toAgent -> {}, toViewer -> {
                    if (toViewer.hasAnswer() && toViewer.getAnswer().getOutcome() == Answer.Outcome.PENDING) {
                        toViewer.getAnswerBuilder()
                                .setOutcome(Answer.Outcome.REFUSED)
                                .setReason(Reason.CUT_OFF);
                    }
                }));
    }

    @Test
    void aSiteThatGoesOnAdmittingUnderAPendingDeclaration() {
        assertCaught(
                Promise.BUDGET,
                "planned after the controllers had committed",
                "zaps_per_hour: 400\n" + DECLARED,
                bug -> {
                    toSites(bug, message -> message.clearDeclared().clearReceipt());
                    forgeReceipts(bug);
                    // A standby that heard of it would make the cut.
                    bug.frames(
                            "controller",
                            "agent",
                            ControllerFrame::newBuilder,
                            frame -> frame.getMessagesBuilderList().forEach(ToSite.Builder::clearDeclared));
                });
    }

    @Test
    void aCutThatWasNeverCommitted() {
        assertCaught(
                Promise.DURABLE,
                "no link reading or declaration",
                DECLARED,
                bug -> toSites(bug, message -> {
                    if (message.hasDeclared()) {
                        message.getDeclaredBuilder()
                                .getDeclarationsBuilderList()
                                .forEach(cut -> cut.setKbps(cut.getKbps() / 2));
                    }
                }));
    }

    @Test
    void aCutThatNeverEnds() {
        String events = "events: [{at_s: 2, do: budget, by: link, to_share_of_need: 0.5, for_s: 2}]\n";
        assertCaught(
                Promise.BUDGET,
                "it still keeps to",
                events,
                bug -> bug.frames(
                        "forwarder",
                        "agent",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().stream()
                                .filter(event -> event.hasCapacity()
                                        && !event.getCapacity().hasKbps())
                                .forEach(event -> event.clearCapacity())));
    }

    /** Each frame from a controller acknowledges all that its sites have sent. */
    private static void forgeReceipts(Tampering bug) {
        List<ToSite> receipts = new ArrayList<>();
        bug.frames(
                "agent-0",
                "controller",
                AgentFrame::newBuilder,
                frame -> frame.getMessagesList()
                        .forEach(message -> Steps.parsed(message.getAppend().getStepsList())
                                .forEach(step -> receipts.add(ToSite.newBuilder()
                                        .setSite(message.getSite())
                                        .setReceipt(SiteReceipt.newBuilder()
                                                .setAsker(message.getAppend().getClockId())
                                                .setStoredVersion(Steps.versionOf(step))
                                                .setBaseVersion(Steps.versionOf(step)))
                                        .build()))));
        bug.frames("controller", "agent-0", ControllerFrame::newBuilder, frame -> {
            frame.addAllMessages(receipts);
            receipts.clear();
        });
    }

    private static void toSites(Tampering bug, Consumer<ToSite.Builder> edit) {
        bug.frames(
                "controller",
                "agent-0",
                ControllerFrame::newBuilder,
                frame -> frame.getMessagesBuilderList().forEach(edit));
    }

    private static void assertCaughtInOpening(Promise promise, String words, Consumer<SiteSnapshot.Builder> edit) {
        assertCaught(
                promise,
                words,
                TAKEOVER,
                bug -> bug.installs(install -> {
                    if (install.getSnapshot().getViewerCount() > 0) {
                        edit.accept(install.getSnapshotBuilder());
                    }
                }));
    }
}
