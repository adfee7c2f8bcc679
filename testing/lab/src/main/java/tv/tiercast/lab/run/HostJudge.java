package tv.tiercast.lab.run;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.lab.summary.wire.FromJudge;
import tv.tiercast.lab.summary.wire.PartFigures;
import tv.tiercast.lab.summary.wire.PartResults;
import tv.tiercast.lab.summary.wire.ToJudge;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;

/**
 * Judges and measures the parts of a history on the site host that recorded them, so that a large run's checking is spread
 * over all its machines. The runner's {@link ResultCollector} sends the events that concern this host's sites.
 */
final class HostJudge implements LinkHandler {
    private static final long ANSWER_WITHIN_S = 120;
    private static final long RUNNER_SILENCE_MS = 1_000L * ResultCollector.LIMIT_S;

    private final String host;
    private final HistoryStore store;
    private final HistoryWriter<RunEvent> runEvents;
    private final CompletableFuture<Void> delivered = new CompletableFuture<>();
    private boolean judged;

    private HostJudge(String host, HistoryStore store) {
        this.host = host;
        this.store = store;
        this.runEvents = HistoryWriter.forRun(store);
    }

    /** Call it once this machine's parts are whole. It completes when the runner has the results. */
    static CompletableFuture<Void> start(Platform platform, Address runner, String host, HistoryStore store) {
        HostJudge judge = new HostJudge(host, store);
        Loop loop = platform.newLoop("judge");
        Redialer dialer = new Redialer(platform.network(), runner, loop, RUNNER_SILENCE_MS, judge);
        loop.schedule(ANSWER_WITHIN_S, TimeUnit.SECONDS, () -> {
            if (dialer.link() == null && !judge.judged) {
                judge.delivered.completeExceptionally(
                        new OperationFailedException("the runner at " + runner + " does not answer"));
            }
        });
        return judge.delivered.whenComplete((none, failure) -> loop.execute(dialer::close));
    }

    @Override
    public void onOpen(Link link) {
        if (link.peer().role() == Identity.Role.MONITOR) {
            link.send(FromJudge.newBuilder().setHost(host).build().toByteArray());
        } else {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            ToJudge message = ToJudge.parseFrom(frame);
            message.getEventsList().forEach(runEvents::write);
            if (message.getLast()) {
                runEvents.close();
                link.send(FromJudge.newBuilder().setResults(judge()).build().toByteArray());
                judged = true;
            }
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("the runner sent a malformed frame", e);
        }
    }

    /** The runner closes the link when it has the results. */
    @Override
    public void onClose(Link link) {
        if (judged) {
            delivered.complete(null);
        } else {
            delivered.completeExceptionally(
                    new OperationFailedException("the runner closed its link before it had sent the run's events"));
        }
    }

    private PartResults judge() {
        History history = History.open(store);
        CompletableFuture<List<PartFigures>> figures =
                CompletableFuture.supplyAsync(() -> Summary.measureParts(history));
        return PartResults.newBuilder()
                .addAllVerdicts(Checker.checkParts(history))
                .addAllFigures(figures.join())
                .build();
    }
}
