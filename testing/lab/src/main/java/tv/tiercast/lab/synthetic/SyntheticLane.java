package tv.tiercast.lab.synthetic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ControllerPort;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.population.Population;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/** Synthetic sites that share one loop and an agent's own links to the controllers. It wakes only
 * when something is due, since one process may play thousands. */
final class SyntheticLane {
    private static final long LONGEST_TICK_MS = 100;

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

    private final class Hearer implements Controllers.Listener {
        private final boolean owns;

        Hearer(boolean owns) {
            this.owns = owns;
        }

        @Override
        public void onSiteMessage(ControllerLink from, ToSite message) {
            if (!message.getError().isEmpty()) {
                throw new OperationFailedException("a controller says: " + message.getError());
            }
            SyntheticSite site = sites.get(message.getSite());
            if (owns && site != null) {
                site.onMessage(from, message);
                flush();
            }
        }

        @Override
        public void onConfig(NetworkConfig config) {
            catalogs.computeIfAbsent(config.getVersion(), version -> Lineup.of(config));
        }

        @Override
        public void onRoutesChanged() {
            if (owns) {
                inTurn.forEach(SyntheticSite::followRoute);
                flush();
            }
        }

        @Override
        public boolean onlyStandsBy() {
            return !owns;
        }

        @Override
        public boolean mayRest() {
            return !owns;
        }

        @Override
        public Stream<OptionalLong> foundings() {
            return Stream.empty();
        }
    }

    private final Platform platform;
    private final Loop loop;
    private final ControllerPort port;
    private final SiteClock clock;
    private final Map<Long, Lineup> catalogs;
    private final SplittableRandom random;
    private final Map<Integer, SyntheticSite> sites = new TreeMap<>();
    private final List<SyntheticSite> inTurn;
    private final SiteSet members;
    private final Controllers links;

    /** The owner's, and then those of each standby, which only greets the controllers and stays in touch. */
    private final List<Controllers> agents = new ArrayList<>();

    private Tally tally = new Tally(Long.MAX_VALUE);
    private long nextBeatNanos;
    private int beats;

    /** @param catalogs by version, for all the lanes of that loop */
    SyntheticLane(
            Platform platform,
            Loop loop,
            ControllerPort port,
            Map<Long, Lineup> catalogs,
            Population population,
            int[] ids) {
        this.platform = platform;
        this.loop = loop;
        this.port = port;
        this.clock = new SiteClock(platform, loop);
        this.members = SiteSet.of(IntStream.of(ids));
        this.links = newAgent(true);
        this.catalogs = catalogs;
        this.random = population.random("synthetic-lane", ids[0]);
        for (int id : ids) {
            sites.put(id, new SyntheticSite(id, new SyntheticAudience(population, id), this));
        }
        this.inTurn = List.copyOf(sites.values());
    }

    void start(List<Address> controllers, int standbys) {
        for (int i = 0; i < standbys; i++) {
            newAgent(false);
        }
        loop.execute(() -> {
            agents.forEach(agent -> agent.start(controllers));
            tick();
        });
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
            flush();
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
        return clock.nowMs();
    }

    Platform platform() {
        return platform;
    }

    /** The owner's way to a site's shard. */
    ShardRoute shardOf(int site) {
        return links.shardOf(site);
    }

    /** The owner comes first. */
    List<Controllers> agents() {
        return agents;
    }

    /** The open links, to all controllers together. */
    int linkCount() {
        return agents.stream().mapToInt(Controllers::linkCount).sum();
    }

    @Nullable
    Lineup catalog(long version) {
        return catalogs.get(version);
    }

    void at(long siteMs, Runnable action) {
        loop.schedule(Math.max(1, siteMs - siteNowMs()), MILLISECONDS, () -> {
            action.run();
            flush();
        });
    }

    private void beat() {
        long nowNanos = nowNanos();
        nextBeatNanos = Math.max(nextBeatNanos, nowNanos - BEAT_NANOS);
        for (; nextBeatNanos <= nowNanos; nextBeatNanos += BEAT_NANOS / inTurn.size()) {
            inTurn.get(beats).beat();
            beats = (beats + 1) % inTurn.size();
        }
        flush();
        loop.schedule(Math.max(LEAST_BEAT_GAP_NANOS, nextBeatNanos - nowNanos), NANOSECONDS, this::beat);
    }

    private void zap(Zaps stream) {
        long nowNanos = nowNanos();
        if (!stream.playAndIsOver(nowNanos)) {
            loop.schedule(Math.max(LEAST_ZAP_GAP_NANOS, stream.nextNanos - nowNanos), NANOSECONDS, () -> zap(stream));
        }
        flush();
    }

    private Controllers newAgent(boolean owns) {
        Controllers agent = new Controllers(port, loop, clock, members, address -> address, new Hearer(owns));
        agents.add(agent);
        return agent;
    }

    private void tick() {
        long nowMs = clock.tick();
        long dueMs = nowMs + LONGEST_TICK_MS;
        for (Controllers agent : agents) {
            dueMs = Math.min(dueMs, agent.ask(nowMs));
        }
        flush();
        loop.schedule(Math.max(1, dueMs - nowMs), MILLISECONDS, this::tick);
    }

    private void flush() {
        long nowMs = clock.nowMs();
        agents.forEach(agent -> agent.flush(nowMs));
    }
}
