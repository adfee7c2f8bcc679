package tv.tiercast.protocol;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogAnswer;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.EarlierCatalog;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Loop;

/**
 * Controllers only name their catalogs, since sending each to every agent would hold up cuts. This fetches those that an agent
 * lacks, each from one controller and as a difference from the last. It keeps a site's entry back until the catalogs that it
 * names have come, and lets all other news pass. Use it on the links' loop.
 *
 * @param <L> a link to a controller
 */
public final class CatalogFetcher<L> {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFetcher.class);

    /** Room for all that a grant can name, so that its repeat finds them. */
    private static final int MOST_KEPT = 6;

    /** Another controller is asked too, once the first has been silent for so long, and for half as long as it had answered, */
    private static final long SILENCE_MS = SiteProtocol.LEASE_MS;

    /** or has owed its answer for so long. */
    private static final long PATIENCE_MS = 5_000;

    /** Carries the requests, and hears what has come. */
    public interface Listener<L> {
        void ask(L link, CatalogRequest request);

        /** Runs on the worker before {@link #onCatalog}, for whatever takes long. */
        default void prepare(NetworkConfig catalog) {}

        /** The catalog that this link has last named. */
        void onCatalog(L link, CatalogNotice notice, NetworkConfig catalog);

        /** Its earlier catalogs are filled in. */
        void onMessage(L link, ToSite message);
    }

    /** What one link has named, and has been asked for. */
    private static final class Source {
        /** By site: messages with only an entry and earlier catalogs. */
        final Map<Integer, ToSite> held = new LinkedHashMap<>();

        final Map<ByteString, Long> askedMs = new HashMap<>();

        /** Those that it has said it no longer keeps. */
        final Set<ByteString> lost = new HashSet<>();

        @Nullable
        CatalogNotice awaited;

        long heardMs;
    }

    private record Prepared(ByteString digest, NetworkConfig catalog) {}

    private final Loop loop;
    private final Executor worker;
    private final Listener<L> listener;
    private final Map<L, Source> sources = new LinkedHashMap<>();

    /** By digest, the least recently used first. */
    private final Map<ByteString, CatalogContents> kept = new LinkedHashMap<>(MOST_KEPT, 0.75f, true);

    private Document base = Document.EMPTY;
    private @Nullable Prepared prepared;
    private boolean preparing;

    /** The worker unpacks and prepares catalogs, which no cut should wait for. */
    public CatalogFetcher(Loop loop, Executor worker, Listener<L> listener) {
        this.loop = loop;
        this.worker = worker;
        this.listener = listener;
    }

    /** Takes the catalog that an earlier agent has left behind, which spares fetching it, or most of it. */
    public void inherit(Document contents) {
        base = base.equals(Document.EMPTY) ? contents : base;
        keep(CatalogContents.of(contents));
    }

    /** Whether the link has named a catalog that has yet to be passed on. */
    public boolean awaitsCatalogOf(L link) {
        Source source = sources.get(link);
        return source != null && source.awaited != null;
    }

    /** Whether the link owes a catalog. Its controller must then be heard often, or another is asked too. */
    public boolean owesCatalog(L link) {
        Source source = sources.get(link);
        return source != null && !source.askedMs.isEmpty();
    }

    /** Call it for every frame, before {@link #onMessage} for its messages. */
    public void onFrame(L link, ControllerFrame frame) {
        Source source = sources.computeIfAbsent(link, unused -> new Source());
        source.heardMs = loop.nowMs();
        if (frame.hasCatalog()) {
            source.awaited = frame.getCatalog();
            source.lost.clear();
        }
        if (frame.hasCatalogAnswer()) {
            take(source, frame.getCatalogAnswer());
        }
        advance(link, source);
    }

    /** A grant that comes before its catalogs is dropped, since it vouches for a budget only as it comes. The claim is repeated. */
    public void onMessage(L link, ToSite message) {
        Source source = sources.get(link);
        if (source == null || !message.hasEntry()) {
            listener.onMessage(link, message);
        } else if (!source.held.containsKey(message.getSite()) && isComplete(source, message)) {
            listener.onMessage(link, filledIn(message));
        } else {
            hold(source, message);
            ToSite.Builder rest = message.toBuilder().clearEntry().clearEarlierCatalogs();
            listener.onMessage(
                    link, (message.getGrant().hasDeclared() ? rest.clearGrant().clearGranted() : rest).build());
            advance(link, source);
        }
    }

    public void onClose(L link) {
        sources.remove(link);
    }

    private static void hold(Source source, ToSite message) {
        Set<EarlierCatalog> earlier = new LinkedHashSet<>(message.getEarlierCatalogsList());
        earlier.addAll(source.held.getOrDefault(message.getSite(), message).getEarlierCatalogsList());
        source.held.put(
                message.getSite(),
                ToSite.newBuilder()
                        .setSite(message.getSite())
                        .setEntry(message.getEntry())
                        .addAllEarlierCatalogs(earlier)
                        .build());
    }

    private void advance(L link, Source source) {
        if (source.awaited == null && source.held.isEmpty()) {
            return;
        }
        passOnCatalog(link, source);
        for (ToSite message : List.copyOf(source.held.values())) {
            if (isComplete(source, message)) {
                source.held.remove(message.getSite());
                listener.onMessage(link, filledIn(message));
            }
        }
        for (ByteString digest : namedBy(source)) {
            if (lacks(source, digest) && !source.askedMs.containsKey(digest) && !isOnItsWay(digest)) {
                source.askedMs.put(digest, loop.nowMs());
                listener.ask(
                        link,
                        CatalogRequest.newBuilder()
                                .setDigest(digest)
                                .setBase(base.digest())
                                .build());
            }
        }
    }

    /** Call it now and then while a link owes a catalog, since the others may say nothing. */
    public void advanceAll() {
        for (L link : List.copyOf(sources.keySet())) {
            Source source = sources.get(link);
            if (source != null) {
                advance(link, source);
            }
        }
    }

    private void passOnCatalog(L link, Source source) {
        CatalogNotice notice = source.awaited;
        CatalogContents contents = notice == null ? null : kept.get(notice.getDigest());
        if (notice == null || contents == null) {
            return;
        }
        if (prepared != null
                && prepared.digest.equals(notice.getDigest())
                && prepared.catalog.getVersion() == notice.getVersion()) {
            source.awaited = null;
            listener.onCatalog(link, notice, prepared.catalog);
        } else if (!preparing) {
            preparing = true;
            base = contents.document();
            worker.execute(() -> prepare(contents, notice.getVersion()));
        }
    }

    /** Runs on the worker. */
    private void prepare(CatalogContents contents, long version) {
        NetworkConfig catalog = contents.toBuilder().setVersion(version).build();
        listener.prepare(catalog);
        loop.execute(() -> {
            prepared = new Prepared(contents.digest(), catalog);
            preparing = false;
            advanceAll();
        });
    }

    private boolean isOnItsWay(ByteString digest) {
        long nowMs = loop.nowMs();
        return sources.values().stream()
                .anyMatch(source -> source.askedMs.containsKey(digest)
                        && nowMs - source.askedMs.get(digest) < PATIENCE_MS
                        && nowMs - source.heardMs
                                < Math.max(SILENCE_MS, (source.heardMs - source.askedMs.get(digest)) / 2));
    }

    private void take(Source source, CatalogAnswer answer) {
        ByteString digest = answer.getDigest();
        if (answer.getDifference().isEmpty()) {
            source.askedMs.remove(digest);
            // If it is the one that the link has last named, a later notice is on its way.
            if (source.awaited == null || !source.awaited.getDigest().equals(digest)) {
                source.lost.add(digest);
            }
            return;
        }
        CatalogContents known = kept.get(Document.baseOf(answer.getDifference()));
        Document from = known == null ? Document.EMPTY : known.document();
        worker.execute(() -> {
            Optional<CatalogContents> unpacked = from.apply(answer.getDifference())
                    .filter(document -> document.digest().equals(digest))
                    .map(CatalogContents::of);
            unpacked.ifPresent(CatalogContents::toBuilder);
            loop.execute(() -> onUnpacked(source, answer, unpacked));
        });
    }

    /** A difference that does not fit is followed by a request for the whole. A link that sends a bad whole is not asked again. */
    private void onUnpacked(Source source, CatalogAnswer answer, Optional<CatalogContents> unpacked) {
        if (unpacked.isPresent()) {
            source.askedMs.remove(answer.getDigest());
            keep(unpacked.get());
        } else if (Document.baseOf(answer.getDifference()).equals(Document.EMPTY.digest())) {
            LOG.error("A controller has sent a catalog that does not have the digest which it named");
        } else {
            source.askedMs.remove(answer.getDigest());
            base = Document.EMPTY;
            advanceAll();
        }
    }

    private void keep(CatalogContents contents) {
        kept.put(contents.digest(), contents);
        List<ByteString> spare = new ArrayList<>(kept.keySet());
        spare.remove(base.digest());
        sources.values().forEach(source -> spare.removeAll(namedBy(source)));
        spare.stream().limit(Math.max(0, kept.size() - MOST_KEPT)).forEach(kept::remove);
        advanceAll();
    }

    private static Set<ByteString> namedBy(Source source) {
        Set<ByteString> named = new LinkedHashSet<>();
        if (source.awaited != null) {
            named.add(source.awaited.getDigest());
        }
        source.held
                .values()
                .forEach(message -> message.getEarlierCatalogsList().forEach(one -> named.add(one.getDigest())));
        return named;
    }

    private boolean lacks(Source source, ByteString digest) {
        return !kept.containsKey(digest) && !source.lost.contains(digest);
    }

    private boolean isComplete(Source source, ToSite message) {
        return source.awaited == null
                && message.getEarlierCatalogsList().stream().noneMatch(one -> lacks(source, one.getDigest()));
    }

    private ToSite filledIn(ToSite message) {
        ToSite.Builder filled = message.toBuilder().clearEarlierCatalogs();
        for (EarlierCatalog earlier : message.getEarlierCatalogsList()) {
            CatalogContents contents = kept.get(earlier.getDigest());
            if (contents != null) {
                filled.addEarlierCatalogs(
                        earlier.toBuilder().setConfig(contents.toBuilder().mergeFrom(earlier.getConfig())));
            }
        }
        return filled.build();
    }
}
