package tv.tiercast.lab.run;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.lab.summary.wire.FromJudge;
import tv.tiercast.lab.summary.wire.PartResults;
import tv.tiercast.lab.summary.wire.ToJudge;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/**
 * On the runner of a run across machines: gives each {@link HostJudge} the run's events, and saves the results that come
 * back beside the runner's own history, where the checker and the summary add them up.
 */
final class ResultCollector implements LinkHandler {
    /** For all the hosts to answer. */
    static final int LIMIT_S = 900;

    private static final int FRAME_BYTES = 1 << 20;

    private final Map<String, SiteSet> sitesByHost;
    private final List<RunEvent> events;
    private final HistoryStore store;
    private final Map<Link, String> working = new HashMap<>();
    private final Map<String, PartResults> resultsByHost = new TreeMap<>();
    private final CompletableFuture<Void> saved = new CompletableFuture<>();

    private ResultCollector(Map<String, SiteSet> sitesByHost, List<RunEvent> events, HistoryStore store) {
        this.sitesByHost = sitesByHost;
        this.events = events;
        this.store = store;
    }

    /** Completes when every host's results are in the store, and fails if one goes away. */
    static CompletableFuture<Void> start(
            Platform platform,
            Address listen,
            Map<String, SiteSet> sitesByHost,
            List<RunEvent> events,
            HistoryStore store) {
        ResultCollector collector = new ResultCollector(sitesByHost, events, store);
        Loop loop = platform.newLoop("results");
        platform.network().listen(listen, () -> loop, collector);
        return collector.saved;
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] frame) {
        FromJudge message = parse(frame);
        SiteSet sites = sitesByHost.get(message.getHost());
        if (link.peer().role() == Identity.Role.MONITOR && sites != null) {
            working.put(link, message.getHost());
            sendEvents(link, sites);
            return;
        }
        if (message.hasResults() && working.containsKey(link)) {
            resultsByHost.put(working.remove(link), message.getResults());
            if (resultsByHost.size() == sitesByHost.size()) {
                save(Checker.VERDICTS_FILE, PartResults::getVerdictsList);
                save(Summary.FIGURES_FILE, PartResults::getFiguresList);
                saved.complete(null);
            }
        }
        link.close();
    }

    @Override
    public void onClose(Link link) {
        String host = working.remove(link);
        if (host != null) {
            saved.completeExceptionally(new OperationFailedException(
                    "lost touch with " + host + " while it judged its sites; see its output"));
        }
    }

    private void sendEvents(Link link, SiteSet sites) {
        ToJudge.Builder frame = ToJudge.newBuilder();
        int bytes = 0;
        for (RunEvent event : events) {
            if (concerns(event, sites)) {
                if (bytes > FRAME_BYTES) {
                    link.send(frame.build().toByteArray());
                    frame.clear();
                    bytes = 0;
                }
                frame.addEvents(event);
                bytes += event.getSerializedSize();
            }
        }
        link.send(frame.setLast(true).build().toByteArray());
    }

    /** Nearly all of the bytes are in the ledgers. */
    private static boolean concerns(RunEvent event, SiteSet sites) {
        return switch (event.getBodyCase()) {
            case LEDGER -> sites.contains(event.getLedger().getSite());
            case LEDGER_SAMPLE -> sites.contains(event.getLedgerSample().getSite());
            case USAGE -> false;
            default -> true;
        };
    }

    private <T extends MessageLite> void save(String file, Function<PartResults, List<T>> kind) {
        try (HistoryWriter<T> writer = HistoryWriter.create(store, file)) {
            resultsByHost.values().forEach(results -> kind.apply(results).forEach(writer::write));
        }
    }

    private static FromJudge parse(byte[] frame) {
        try {
            return FromJudge.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a machine of the run sent a malformed frame", e);
        }
    }
}
