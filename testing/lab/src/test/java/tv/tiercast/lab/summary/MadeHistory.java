package tv.tiercast.lab.summary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.RunHeader;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.checker.history.Window;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/**
 * The history of site 0, written by hand. Times are milliseconds; the window is 0 to 100 s. At first the uplink is
 * 100 Mbit/s, and viewers 1, 2 and 3 are TVs on channels 1, 2 and 3, at 9,000 kbit/s.
 */
final class MadeHistory {
    private final HistoryStore store = HistoryStore.inMemory();
    private final HistoryWriter<RunEvent> run = HistoryWriter.forRun(store);
    private final HistoryWriter<SiteEvent> part = HistoryWriter.forPart(store, "a");

    MadeHistory() {
        run(
                0,
                RunEvent.newBuilder()
                        .setHeader(RunHeader.newBuilder()
                                .setName("made")
                                .setControllers(3)
                                .setNetwork(BuiltIn.network(9))));
        run(0, RunEvent.newBuilder().setWindow(Window.newBuilder().setEndUs(100_000_000)));
        uplink(-9, 100_000).site(-9, SiteEvent.newBuilder().setForwarderUp(true));
        for (int viewer = 1; viewer <= 3; viewer++) {
            request(-9, viewer, 1, -9).answer(-9, viewer, 1, Answer.Outcome.ADMITTED, Reason.REQUESTED);
            deliver(-9, holding(viewer, 1, 9_000, Reason.REQUESTED));
        }
    }

    static Holding holding(int viewer, long number, int kbps, Reason reason) {
        return Holding.newBuilder()
                .setViewer(viewer)
                .setChannel(viewer)
                .setNumber(number)
                .setKbps(kbps)
                .setPriority(Priority.STANDARD)
                .setReason(reason)
                .build();
    }

    MadeHistory uplink(long ms, long kbps) {
        return site(
                ms,
                SiteEvent.newBuilder()
                        .setUplink(Uplink.newBuilder().setKbps(kbps).setDueUs(ms * 1_000)));
    }

    MadeHistory deliver(long ms, Holding... holdings) {
        return site(ms, SiteEvent.newBuilder().setDelivery(Delivery.newBuilder().addAllHoldings(List.of(holdings))));
    }

    MadeHistory hear(long ms, int viewer, long number) {
        return site(
                ms,
                SiteEvent.newBuilder()
                        .setViewer(viewer)
                        .setAssignment(Assignment.newBuilder().setNumber(number)));
    }

    MadeHistory request(long ms, int viewer, long id, long dueMs) {
        return site(
                ms,
                SiteEvent.newBuilder()
                        .setViewer(viewer)
                        .setRequest(RequestSent.newBuilder()
                                .setId(id)
                                .setChannel(viewer)
                                .setDueUs(dueMs * 1_000)
                                .setPriority(Priority.STANDARD)
                                .setDevice("tv")
                                .setJoin(id == 1)));
    }

    MadeHistory answer(long ms, int viewer, long id, Answer.Outcome outcome, Reason reason) {
        return site(
                ms,
                SiteEvent.newBuilder()
                        .setViewer(viewer)
                        .setAnswer(Answer.newBuilder()
                                .setId(id)
                                .setOutcome(outcome)
                                .setReason(reason)));
    }

    MadeHistory fault(long ms, Fault.Kind kind, Fault.Target target, String node, int site) {
        return run(
                ms,
                RunEvent.newBuilder()
                        .setFault(Fault.newBuilder()
                                .setKind(kind)
                                .setTarget(target)
                                .addNodes(node)
                                .addSites(site)));
    }

    MadeHistory site(long ms, SiteEvent.Builder event) {
        part.write(event.setAtUs(ms * 1_000).build());
        return this;
    }

    MadeHistory run(long ms, RunEvent.Builder event) {
        run.write(event.setAtUs(ms * 1_000).build());
        return this;
    }

    Summary summary() {
        run.close();
        part.close();
        return Summary.of(History.open(store), Map.of("budget", 2L));
    }

    JsonNode json() {
        return summary().toJson();
    }
}
