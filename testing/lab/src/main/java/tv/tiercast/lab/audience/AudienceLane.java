package tv.tiercast.lab.audience;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.SiteEventOrBuilder;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.lab.audience.wire.Drops;
import tv.tiercast.lab.audience.wire.Progress;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** One thread's part of the audience: some sites, their sockets, and one part of the history. */
final class AudienceLane {
    final Population population;
    final AudienceInbox inbox;
    final Pacer pacer;
    final SplittableRandom random;
    final Counts counts = new Counts();
    final Gauges gauges = new Gauges();
    final byte[] buffer = new byte[Datagrams.MAX_BYTES];
    final ColdStart coldStart;
    final ReportBeat beat;

    private final Loop loop;
    private final Recorder recorder;
    private final Consumer<SiteEventOrBuilder> witness;
    private final List<Event> events;
    private final Int2ObjectMap<SimSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    private final List<ForwarderWatch> watches;
    private final List<AgentPort> ports = new ArrayList<>();
    private final UplinkScript uplinks;
    private volatile Progress progress = Progress.getDefaultInstance();
    private Consumer<Map<Integer, Long>> onReady = needs -> {};
    private Counts atLastSecond = new Counts();
    private Counts lastSecond = new Counts();
    private Counts atStart = new Counts();
    private Counts measured = new Counts();
    private long nonce;
    private boolean joined;
    private long quietFromUs = Long.MAX_VALUE;

    AudienceLane(
            Platform platform,
            Population population,
            TicketKey masterKey,
            List<SiteRoute> routes,
            LabClock clock,
            Loop monitors,
            SocketDrops drops,
            Recorder recorder,
            Consumer<SiteEventOrBuilder> witness) {
        this.witness = witness;
        this.population = population;
        this.recorder = recorder;
        this.events = population.scenario().events();
        this.loop = platform.newLoop("audience");
        platform.prefer(loop);
        this.inbox = new AudienceInbox(loop, clock);
        this.nonce = platform.randomLong();
        int firstSite = routes.stream()
                .flatMapToInt(route -> route.sites().stream())
                .findFirst()
                .orElse(0);
        this.random = population.random("lane", firstSite);
        this.beat = new ReportBeat(
                routes.stream()
                        .flatMapToInt(route -> route.sites().stream())
                        .mapToLong(population::viewerCount)
                        .sum(),
                random);
        this.pacer = new Pacer(loop, inbox, beat.periodMs());
        this.coldStart = new ColdStart(pacer, this::onJoined);
        this.uplinks = new UplinkScript(loop, inbox);
        Map<Address, ForwarderWatch> byForwarder = new LinkedHashMap<>();
        for (SiteRoute route : routes) {
            AgentPort port = new AgentPort(platform.network(), loop, this, route, drops);
            ports.add(port);
            ForwarderWatch watch = byForwarder.computeIfAbsent(
                    route.forwarder(),
                    address -> new ForwarderWatch(platform.network(), monitors, clock, inbox, address, uplinks));
            route.sites().stream().forEach(number -> {
                SimSite site = new SimSite(this, number, SiteKey.derive(masterKey, number), port, watch);
                sites.put(number, site);
                port.add(site);
                watch.add(site);
                if (number == 0 && !population.boxes().isEmpty()) {
                    site.witnessBoxes(platform.network(), loop);
                }
            });
        }
        this.watches = List.copyOf(byForwarder.values());
    }

    /** Any thread may call it. The task runs after all that has arrived so far. */
    void execute(Runnable task) {
        loop.execute(() -> inbox.add(task));
    }

    /** Any thread may ask. */
    Progress progress() {
        return progress;
    }

    /** Joins the first audience, then hands over the needs of the sites that a budget event names. */
    void begin(Consumer<Map<Integer, Long>> whenReady) {
        onReady = whenReady;
        sites.values().forEach(site -> uplinks.prepare(site, population, events));
        loop.execute(this::joinFirstAudience);
    }

    private void joinFirstAudience() {
        pacer.begin();
        sites.values().forEach(SimSite::begin);
        watches.forEach(ForwarderWatch::begin);
        publishProgress(0);
        coldStart.begin(new ArrayList<>(sites.values()));
    }

    void start(long startUs) {
        quietFromUs = startUs + BudgetSchedule.micros(population.scenario().durationS());
        pacer.measureLag(startUs, quietFromUs);
        pacer.at(startUs, () -> atStart = counts.copy());
        pacer.at(quietFromUs, () -> measured = counts.since(atStart));
        uplinks.start(startUs);
        watches.forEach(watch -> watch.start(startUs));
        sites.values().forEach(site -> new SiteScript(this, site, events, startUs).schedule());
    }

    /** See {@link UnreadLog#onDrops}. */
    void onDrops(Map<Integer, Long> byPort, long fromUs, long untilUs) {
        ports.forEach(port -> port.onDrops(byPort, fromUs, untilUs));
    }

    void onDropsElsewhere(Drops drops) {
        ports.forEach(port -> port.onDropsElsewhere(drops));
    }

    /** Closes the history. */
    void finish(boolean keepPlaying) {
        sites.values().forEach(site -> site.viewers().forEach(SimViewer::recordUnsent));
        // A lane that is still behind the window's end reports what it did play.
        Counts played = measured.seconds() == 0 ? counts.since(atStart) : measured;
        Tally.Builder tally = pacer.addLagTo(played.toTally());
        ports.forEach(port -> port.finish(tally));
        record(SiteEvent.newBuilder()
                .setTally(tally.setFirstWelcomeUs(coldStart.firstWelcomeUs()).setAllJoinedUs(coldStart.allJoinedUs())));
        recorder.close();
        if (keepPlaying) {
            quietFromUs = Long.MAX_VALUE;
        } else {
            pacer.stop();
        }
    }

    /** Whether viewers change channel and come and go by their own habits. */
    boolean habitsRun() {
        return joined;
    }

    /** Whether viewers may make a request that is due at this time. */
    boolean mayAsk(long dueUs) {
        return dueUs < quietFromUs;
    }

    long nonce() {
        nonce += 0x9E3779B97F4A7C15L;
        return nonce;
    }

    /** Dates the event and writes it down. */
    void record(SiteEvent.Builder event) {
        witness.accept(event);
        if (event.hasAnswer() || event.hasAssignment() || event.hasDelivery()) {
            event.setWaitedUs((int) Math.min(Integer.MAX_VALUE, inbox.waitedUs()));
        }
        inbox.inOrder(atUs -> recorder.record(event.setAtUs(atUs).build()));
    }

    private void onJoined() {
        joined = true;
        progress = gauges.toProgress(lastSecond);
        onReady.accept(uplinks.needKbpsBySite());
    }

    private void publishProgress(long round) {
        long everyUs = AudienceCoordinator.PROGRESS_EVERY_MS * 1_000;
        if (round * everyUs % Pacer.US_PER_SECOND == 0) {
            lastSecond = counts.since(atLastSecond);
            atLastSecond = counts.copy();
        }
        progress = gauges.toProgress(lastSecond);
        pacer.at(pacer.dueUs() + everyUs, () -> publishProgress(round + 1));
    }
}
