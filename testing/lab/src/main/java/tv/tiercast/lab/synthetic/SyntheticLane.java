package tv.tiercast.lab.synthetic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.population.Population;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/** Synthetic sites that share one loop and one link to each controller, as an agent's lane does. It wakes only
 * when something is due, since one process may play thousands. */
final class SyntheticLane implements ControllerLinks.Listener {
    /** Keeps site time positive, whatever the loop's clock starts from. */
    private static final long CLOCK_START_MS = 100_000;

    private static final long BEAT_NANOS = MILLISECONDS.toNanos(500);
    private static final long LEAST_BEAT_GAP_NANOS = MILLISECONDS.toNanos(10);
    private static final long LEAST_ZAP_GAP_NANOS = MILLISECONDS.toNanos(1);

    /** Channel changes at random moments, open loop: each is timed from when it was due. */
    private final class Zaps {
        final List<SyntheticSite> byViewer = new ArrayList<>();
        final int channel;
        final long endNanos;
        double gapNanos;
        long nextNanos = nowNanos();

        Zaps(int channel, long endNanos) {
            this.channel = channel;
            this.endNanos = endNanos;
        }

        boolean playAndIsOver(long nowNanos) {
            while (nextNanos <= Math.min(nowNanos, endNanos)) {
                byViewer.get(random.nextInt(byViewer.size())).zap(channel, nextNanos);
                nextNanos += 1 + (long) (gapNanos * random.nextExponential());
            }
            return nextNanos > endNanos;
        }
    }

    /** It greets the controllers for each site, and so is sent the sites' keys and settings. */
    private final class Standby implements ControllerLinks.Listener {
        final ControllerLinks links = new ControllerLinks(loop, this);

        @Override
        public void onNewLink(int controller) {
            inTurn.forEach(site -> links.toReplica(controller, site.standbysHello()));
        }
    }

    private final Platform platform;
    private final Loop loop;
    private final long originMs;
    private final Map<Long, Lineup> catalogs;
    private final SplittableRandom random;
    private final Map<Integer, SyntheticSite> sites = new TreeMap<>();
    private final List<SyntheticSite> inTurn;
    private final ControllerLinks links;
    private final List<ControllerLinks> standing = new ArrayList<>();
    private Tally tally = new Tally(Long.MAX_VALUE);
    private long nextBeatNanos;
    private int beats;

    /** @param catalogs by version, for all the lanes of that loop */
    SyntheticLane(Platform platform, Loop loop, Map<Long, Lineup> catalogs, Population population, int[] ids) {
        this.platform = platform;
        this.loop = loop;
        this.links = new ControllerLinks(loop, this);
        this.originMs = loop.nowMs() - CLOCK_START_MS;
        this.catalogs = catalogs;
        this.random = population.random("synthetic-lane", ids[0]);
        for (int id : ids) {
            sites.put(id, new SyntheticSite(id, new SyntheticAudience(population, id), this));
        }
        this.inTurn = List.copyOf(sites.values());
    }

    void start(List<Address> controllers, int standbys) {
        links.dial(platform.network(), loop, controllers);
        for (int i = 0; i < standbys; i++) {
            Standby standby = new Standby();
            standing.add(standby.links);
            standby.links.dial(platform.network(), loop, controllers);
        }
        nextBeatNanos = nowNanos() + random.nextLong(BEAT_NANOS / inTurn.size());
        loop.execute(this::beat);
    }

    /** Any thread may call it. */
    <T> CompletableFuture<T> ask(Function<List<SyntheticSite>, T> question) {
        return CompletableFuture.supplyAsync(() -> question.apply(inTurn), loop);
    }

    /** Any thread may call it. */
    void atSites(SiteSet chosen, Consumer<SyntheticSite> action) {
        loop.execute(() -> {
            inTurn.stream().filter(site -> chosen.contains(site.id)).forEach(action);
            links.flush();
        });
    }

    /** Any thread may call it. */
    void startZaps(SiteSet chosen, double perViewer, double overS, int channel) {
        loop.execute(() -> {
            Zaps added = new Zaps(channel, nowNanos() + (long) (Math.max(overS, 0.001) * 1e9));
            for (SyntheticSite site : inTurn) {
                for (int viewer = 0; chosen.contains(site.id) && viewer < site.audience.size(); viewer++) {
                    added.byViewer.add(site);
                }
            }
            if (!added.byViewer.isEmpty() && perViewer > 0) {
                added.gapNanos = (added.endNanos - added.nextNanos) / (perViewer * added.byViewer.size());
                added.nextNanos += (long) (added.gapNanos * random.nextExponential());
                zap(added);
            }
        });
    }

    /** Hands over what has been counted, and starts again. */
    Tally takeTally(long nowNanos) {
        Tally taken = tally;
        tally = new Tally(nowNanos);
        return taken;
    }

    Tally tally() {
        return tally;
    }

    long nowNanos() {
        return loop.nowNanos();
    }

    long siteNowMs() {
        return loop.nowMs() - originMs;
    }

    Platform platform() {
        return platform;
    }

    ControllerLinks links() {
        return links;
    }

    /** A standby's hello leaves with its next heartbeat. */
    void sayHello(SyntheticSite site) {
        links.toReplicas(site.hello());
        standing.forEach(standby -> standby.toReplicas(site.standbysHello()));
    }

    /** The open links, to all controllers together. */
    int linkCount() {
        return links.count()
                + standing.stream().mapToInt(ControllerLinks::count).sum();
    }

    @Nullable
    Lineup catalog(long version) {
        return catalogs.get(version);
    }

    void at(long siteMs, Runnable action) {
        loop.schedule(Math.max(1, siteMs - siteNowMs()), MILLISECONDS, () -> {
            action.run();
            links.flush();
        });
    }

    private void beat() {
        long nowNanos = nowNanos();
        nextBeatNanos = Math.max(nextBeatNanos, nowNanos - BEAT_NANOS);
        for (; nextBeatNanos <= nowNanos; nextBeatNanos += BEAT_NANOS / inTurn.size()) {
            inTurn.get(beats).beat();
            beats = (beats + 1) % inTurn.size();
        }
        links.flush();
        loop.schedule(Math.max(LEAST_BEAT_GAP_NANOS, nextBeatNanos - nowNanos), NANOSECONDS, this::beat);
    }

    private void zap(Zaps stream) {
        long nowNanos = nowNanos();
        if (!stream.playAndIsOver(nowNanos)) {
            loop.schedule(Math.max(LEAST_ZAP_GAP_NANOS, stream.nextNanos - nowNanos), NANOSECONDS, () -> zap(stream));
        }
        links.flush();
    }

    @Override
    public void onCatalog(NetworkConfig config) {
        catalogs.computeIfAbsent(config.getVersion(), version -> Lineup.of(config));
    }

    @Override
    public void onNewLink(int controller) {
        inTurn.forEach(site -> links.toReplica(controller, site.hello()));
    }

    @Override
    public void onMessage(ToSite message) {
        if (!message.getError().isEmpty()) {
            throw new OperationFailedException("a controller says: " + message.getError());
        }
        SyntheticSite site = sites.get(message.getSite());
        if (site != null) {
            site.onMessage(message);
        }
    }

    @Override
    public void onNewLeader(int shard) {
        inTurn.stream().filter(site -> links.shardOf(site.id) == shard).forEach(SyntheticSite::onNewLeader);
    }
}
