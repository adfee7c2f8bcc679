package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ControllerPort;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.link.Pulse;
import tv.tiercast.agent.link.SiteClock;
import tv.tiercast.agent.site.AgentSite;
import tv.tiercast.agent.site.CutRounds;
import tv.tiercast.agent.site.CutsFirst;
import tv.tiercast.agent.site.GuardedSite;
import tv.tiercast.agent.site.LaneServices;
import tv.tiercast.agent.site.PlanningTurns;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.agent.viewer.Ladders;
import tv.tiercast.agent.viewer.ViewerLane;
import tv.tiercast.agent.viewer.ViewerMessageHandler;
import tv.tiercast.agent.viewer.ViewerUdpPort;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Crew;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteLogLines;
import tv.tiercast.runtime.SiteSet;

/** One loop, with its sites, its UDP port and its links. It passes events to the sites and batches what they send. */
final class AgentLane implements Entrance, ForwarderLink.Listener {
    private static final long TICK_MS = 10;

    private static final long VIEWERS_TAKEN_OVER_PER_S = 5_000;

    /** A site plans only if it has just heard the controllers, so a lane that is behind must look at its sockets between sites. */
    private static final long WOKEN_SLICE_NANOS = 10_000_000;

    private final Platform platform;
    private final Loop loop;
    private final SiteClock clock;
    private final List<LinkGroup> groups = new ArrayList<>();
    private final ForwarderLink forwarder;
    private final Ladders ladders = new Ladders();
    private final Int2ObjectLinkedOpenHashMap<GuardedSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    private final ViewerUdpPort door;
    private final long id;
    private final Pulse pulse;
    private final CutsFirst cuts;
    private final CutRounds rounds;
    private final PlanningTurns turns;
    private final Consumer<Topology> topologies;
    private final Queue<GuardedSite> woken = new ArrayDeque<>();

    AgentLane(
            Platform platform,
            Loop loop,
            Loop pulses,
            Loop counting,
            Loop catalogs,
            LaneSettings settings,
            AgentSettings agent,
            Consumer<Topology> topologies) {
        this.topologies = topologies;
        this.platform = platform;
        this.loop = loop;
        clock = new SiteClock(platform, loop);
        cuts = new CutsFirst(loop);
        turns = new PlanningTurns(loop, cuts, site -> advance(sites.get(site)), () -> flush(clock.nowMs()));
        ControllerPort port = new ControllerPort(platform.network(), loop);
        settings.linkGroups().forEach(members -> groups.add(new LinkGroup(members, settings, port, catalogs)));
        forwarder = new ForwarderLink(clock, this);
        rounds = new CutRounds(
                settings.sites().size() > 1 ? platform.crew() : Crew.NONE,
                sites::get,
                () -> forwarder.sendNow(clock.nowMs()));
        door = new ViewerUdpPort(platform.network(), settings.listen(), this, platform::randomLong);
        id = platform.randomLong() | 1;
        pulse = new Pulse(platform.network(), settings.route(settings.forwarder()), pulses, id, () -> {
            platform.hurry();
            cuts.onWarned();
        });
        loop.execute(() -> start(counting, settings, agent));
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Address address() {
        return door.address();
    }

    @Override
    public long sleptUntilMs() {
        return clock.sleptUntilMs();
    }

    @Override
    public Ladders ladders() {
        return ladders;
    }

    @Override
    public long wallMs() {
        return clock.wallMs();
    }

    @Override
    public long siteTimeUs() {
        return clock.nowUs();
    }

    @Override
    public @Nullable ViewerMessageHandler reception(int number) {
        AgentSite site = site(number);
        return site == null ? null : site.reception();
    }

    @Override
    public void onFailure(int number, RuntimeException error) {
        GuardedSite guarded = sites.get(number);
        if (guarded != null) {
            guarded.startAfresh(error);
        } else {
            platform.survive("a message for site " + number + ", which is not served here, has failed", error);
        }
    }

    @Override
    public boolean serves(int number) {
        AgentSite site = site(number);
        return site != null
                && !isIsolated(number)
                && !hasOldCopy(number)
                && site.reception().canAnswer()
                && (site.whereabouts().toUs() != null || site.whereabouts().standsIn(clock.nowMs()));
    }

    @Override
    public boolean isIsolated(int number) {
        AgentSite site = site(number);
        long nowMs = clock.nowMs();
        return site != null
                && ((site.obstacle(nowMs) == Reason.CUT_OFF && forwarder.down(nowMs))
                        || (site.mayHaveASuccessor()
                                && forwarder.isOverdue(nowMs)
                                && nowMs - site.controllersLastWordMs() > ForwarderLink.OVERDUE_MS));
    }

    @Override
    public long runningForMs() {
        long nowMs = clock.nowMs();
        return nowMs - clock.runningSinceMs(nowMs);
    }

    @Override
    public boolean hasOldCopy(int number) {
        AgentSite site = site(number);
        return site != null
                && !site.caughtUp()
                && site.whereabouts().toOwner() == null
                && (forwarder.isOverdue(clock.nowMs()) || site.knowsOnlyOfALaterEpoch());
    }

    @Override
    public boolean mayHaveSleptThroughATakeover(int number) {
        AgentSite site = site(number);
        return site != null && site.mayHaveASuccessor() && clock.catchingUp(clock.nowMs());
    }

    /** Completes when the lane may stop. */
    CompletableFuture<Void> handOver() {
        return ShutdownHandover.begin(loop, clock, pulse, Collections2.transform(sites.values(), GuardedSite::site));
    }

    @Override
    public void onSavedCatalog(SealedCatalogs catalog) {
        groups.forEach(group -> group.controllers.onSavedCatalog(catalog));
    }

    @Override
    public void onForwarderLink(boolean up) {
        sites.values().forEach(site -> site.onForwarderLink(up));
    }

    @Override
    public void onForwarderLinkRenewed() {
        sites.values().forEach(GuardedSite::onForwarderLinkRenewed);
    }

    @Override
    public void onForwarderEvent(ForwarderEvent event) {
        if (event.hasInstalled()) {
            rounds.run();
        }
        GuardedSite guarded = sites.get(event.getSite());
        if (guarded != null) {
            guarded.onForwarderEvent(event);
        }
    }

    private @Nullable AgentSite site(int number) {
        GuardedSite guarded = sites.get(number);
        return guarded == null ? null : guarded.site();
    }

    private void start(Loop counting, LaneSettings settings, AgentSettings agent) {
        Address advertised = settings.advertise() != null ? settings.advertise() : door.address();
        ViewerLane viewers = new ViewerLane(
                ladders, door, cuts.holdingFor(platform.network().bursts()), platform::crew, clock::sleptUntilMs);
        Allowance takeovers = new Allowance(VIEWERS_TAKEN_OVER_PER_S, 0);
        SiteLogLines log = new SiteLogLines(LoggerFactory.getLogger(AgentSite.class), loop);
        double count = settings.sites().size();
        for (LinkGroup group : groups) {
            LaneServices services = new LaneServices(
                    platform,
                    loop,
                    counting,
                    clock,
                    group.controllers,
                    forwarder,
                    viewers,
                    id,
                    advertised.toString(),
                    agent.role(),
                    takeovers,
                    log,
                    this::wake,
                    cuts,
                    rounds,
                    turns);
            group.members.stream().forEach(site -> {
                group.guarded.add(new GuardedSite(site, sites.size() / count, services));
                sites.put(site, Iterables.getLast(group.guarded));
            });
        }
        door.open();
        groups.forEach(group -> group.controllers.start(agent.controllers()));
        forwarder.start(platform.network(), settings.route(settings.forwarder()), loop);
        List<Runnable> chores = new ArrayList<>();
        sites.values().forEach(site -> chores.add(() -> advance(site)));
        chores.add(() -> flush(clock.nowMs()));
        SiteSweep sweep = new SiteSweep(loop, chores, cuts::holdsLane);
        loop.every(TICK_MS, MILLISECONDS, () -> tick(viewers, sweep));
    }

    private void wake(AgentSite site) {
        if (woken.isEmpty()) {
            loop.execute(this::advanceWoken);
        }
        woken.add(sites.get(site.id()));
    }

    /** A cut goes by no report, and does not wait for those that a stall has left unread. */
    private void advance(GuardedSite site) {
        rounds.run();
        if (!cuts.holdsLane()) {
            door.catchUp();
        }
        site.advance(clock.nowMs());
    }

    private void advanceWoken() {
        rounds.run();
        if (turns.isBehind()) {
            forwarder.sendNow(clock.nowMs()); // the records that have just been stored
        }
        // A site that wakes itself again waits for the next turn.
        long endNanos = loop.nowNanos() + WOKEN_SLICE_NANOS;
        for (int due = woken.size();
                due > 0 && ((loop.nowNanos() - endNanos < 0 && !loop.isHurried()) || cuts.holdsLane());
                due--) {
            advance(woken.element());
            woken.remove();
        }
        flush(clock.nowMs());
        if (!woken.isEmpty()) {
            loop.execute(this::advanceWoken);
        }
    }

    private void tick(ViewerLane viewers, SiteSweep sweep) {
        viewers.calls().onTick(turns.isBehind());
        pulse.onLaneTick();
        long nowMs = clock.tick();
        groups.forEach(group -> group.controllers.ask(nowMs));
        sweep.onTick();
        door.readWaiting();
    }

    private void flush(long nowMs) {
        forwarder.flush(nowMs);
        for (LinkGroup group : groups) {
            group.controllers.flush(nowMs);
        }
    }

    /** Sites that share their links to the controllers. Outside the lab, those are all the sites of a lane. */
    private final class LinkGroup implements Controllers.Listener {
        final SiteSet members;
        final List<GuardedSite> guarded = new ArrayList<>();
        final Controllers controllers;

        /** The lane has one forwarder and one keys folder, so its first group alone says what they are to keep. */
        private final boolean first = groups.isEmpty();

        private long configVersion;

        LinkGroup(SiteSet members, LaneSettings settings, ControllerPort port, Loop catalogs) {
            this.members = members;
            controllers = new Controllers(port, catalogs, clock, members, settings::route, this);
        }

        @Override
        public void onSiteMessage(ControllerLink from, ToSite message) {
            if (members.contains(message.getSite())) {
                sites.get(message.getSite()).run(site -> site.onControllerMessage(from, message));
            }
        }

        @Override
        public void prepare(NetworkConfig config) {
            ladders.prepare(config);
        }

        @Override
        public void onConfig(NetworkConfig config) {
            configVersion = config.getVersion();
            if (groups.stream().allMatch(group -> group.configVersion <= configVersion)) {
                ladders.set(config);
            }
        }

        @Override
        public Stream<OptionalLong> foundings() {
            return guarded.stream().map(each -> each.site().founding());
        }

        @Override
        public void onKeptCatalog(SealedCatalogs catalog) {
            if (first) {
                forwarder.keep(catalog);
            }
        }

        @Override
        public void onRoutesChanged() {
            guarded.forEach(each -> each.run(AgentSite::wake));
        }

        @Override
        public boolean onlyStandsBy() {
            return guarded.stream().allMatch(each -> each.site().standsByALivingOwner());
        }

        @Override
        public boolean mayRest() {
            return guarded.stream().allMatch(each -> each.site().standsByAWellOwner());
        }

        @Override
        public void onTopology(Topology topology) {
            if (first) {
                topologies.accept(topology);
            }
        }
    }
}
