package tv.tiercast.lab.simulation;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.ControllerSettings;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.lab.audience.AudienceCoordinator;
import tv.tiercast.lab.audience.AudienceNews;
import tv.tiercast.lab.audience.AudienceProgress;
import tv.tiercast.lab.audience.ShareNode;
import tv.tiercast.lab.audience.ShareSettings;
import tv.tiercast.lab.conduct.Conductor;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.World;

/**
 * One run of the real controllers, agents, forwarders and viewers in a simulated world, with the lab's
 * own audience, conductor and checker. Safety is checked under the faults, and progress after them.
 */
public final class Simulation {
    /** The machine of the viewers. */
    static final String AUDIENCE = "audience";

    private static final Address RUNNER = Address.loopback(7900);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** A little longer than the checker waits before it expects a healthy site to have caught up. */
    private static final long CALM_US = ReplayedSite.SETTLE_US + 1_200_000;

    private final Plot plot;

    private final Scenario scenario;
    private final HistoryStore store;
    private final World world;
    private final TicketKey masterKey;
    private final SimFleet fleet;
    private final AudienceNews audience = new AudienceNews();
    private final List<String> problems = new ArrayList<>();
    private final List<String> unfinished = new ArrayList<>();
    private boolean recovered;

    public Simulation(Plot plot, HistoryStore store) {

        this.plot = plot;
        this.scenario = Scenario.parse(plot.scenario());
        this.store = store;
        this.world = new World(plot.seed());
        world.network().setSealedFaults(plot.posts());
        this.masterKey = MasterKeys.generate(1, world.random()::nextLong);
        this.fleet = new SimFleet(world, scenario, plot.shards());
    }

    public static SeedOutcome run(long seed, Mix mix) {
        return new Simulation(Plotter.draw(seed, mix), HistoryStore.inMemory()).run();
    }

    /** For watching, or tampering with, the traffic. */
    public World world() {
        return world;
    }

    /** Call it before {@link #run}. */
    void startControllersWith(BiFunction<Platform, ControllerSettings, ControllerNode> starter) {
        fleet.newController = starter;
    }

    TicketKey masterKey() {
        return masterKey;
    }

    public SeedOutcome run() {
        try {
            NetworkConfig network = play();
            History history = History.open(store);
            Verdict verdict = Checker.checkOnThisThread(history);
            verdict.violations().forEach(violation -> problems.add(Verdict.headline(violation)));
            problems.addAll(verdict.doubts());
            problems.addAll(EndState.flaws(history, verdict, network, scenario.messagesLost() == 0));
            int faults = (int)
                    history.runEvents().stream().filter(RunEvent::hasFault).count();
            return new SeedOutcome(plot, verdict, problems, faults, world.nowMs(), fingerprint(), null);
        } catch (RuntimeException | AssertionError e) {
            return new SeedOutcome(plot, null, List.of(e.toString()), 0, world.nowMs(), "", e);
        }
    }

    private NetworkConfig play() {
        Population population = new Population(scenario);
        NetworkConfig network = plot.ladders().applyTo(population.network());
        Settings first = SettingsEdits.first(network, masterKey, ByteString.EMPTY);
        fleet.start(first);
        Platform runner = monitor("runner");
        Loop loop = runner.newLoop("conductor");
        try (HistoryWriter<RunEvent> writer = HistoryWriter.forRun(store)) {
            RunLog log = new RunLog(loop, writer::write);
            SimSeat seat = new SimSeat(world, fleet, plot.shards());
            Conductor conductor =
                    new Conductor(scenario, network, plot.shards(), new SimStage(world, fleet, plot), seat, log);
            world.network().watchFrames(new ChainWatch(fleet, log, problems));
            AudienceCoordinator coordinator =
                    new AudienceCoordinator(runner, loop, RUNNER, scenario, 1, store, audience);
            await("the new cluster is ready", () -> fleet.ailments().isEmpty());
            new ShareNode(
                    monitor(AUDIENCE), new ShareSettings("all", scenario, fleet.routes(), masterKey, RUNNER, 1), null);
            await("the first audience has joined", audience::ready);
            Chores chores = new Chores(fleet, seat, log, first, plot.losesHistory());
            SettingsWatch settings = new SettingsWatch(fleet, log, first, problems);
            Losses losses = new Losses(world, fleet, seat, chores, log, settings);
            if (plot.losesHistory()) {
                settings.start();
            }
            for (Twist twist : plot.twists()) {
                if (twist.kind() == Twist.Kind.EARLY_BACKUP) {
                    losses.prepare(twist.pick());
                    await("the early backup is taken", losses::isPrepared);
                }
            }
            fleet.keepCopiesOfDisks();

            long startUs = log.nowUs() + 100_000;
            long endUs = startUs + Math.round(scenario.durationS() * 1e6);
            coordinator.start(startUs);
            new TwistPlayer(world, fleet, chores, losses, log, runner::wallMs).play(plot.twists(), startUs);
            log.at(endUs + 1_000, chores::onFaultsEnded);
            CompletableFuture<Conductor.Ending> played = conductor.play(
                    startUs,
                    audience.needKbpsBySite(),
                    () -> log.nowUs() > endUs + CALM_US && hasRecovered(chores),
                    () -> false);
            world.runFor(Duration.ofNanos((endUs - log.nowUs()) * 1_000));
            world.runUntil("the run has ended", PATIENCE.multipliedBy(4), played::isDone);
            if (!recovered && !hasRecovered(chores)) {
                unfinished.forEach(what -> problems.add("no progress after the faults: " + what));
            }

            coordinator.finish(false);
            await("the history is whole", audience::finished);
            problems.addAll(losses.flaws());
            return plot.has(Twist.Kind.EARLY_BACKUP) ? settings.newest().getConfig() : chores.network();
        }
    }

    private boolean hasRecovered(Chores chores) {
        unfinished.clear();
        unfinished.addAll(fleet.ailments());
        unfinished.addAll(chores.unfinished());
        AudienceProgress progress = audience.progress();
        if (progress != null && progress.pending() > 0) {
            unfinished.add(progress.pending() + " requests are unsettled");
        }
        recovered = unfinished.isEmpty();
        return recovered;
    }

    private void await(String what, BooleanSupplier condition) {
        for (long untilMs = world.nowMs() + PATIENCE.toMillis(); !condition.getAsBoolean(); ) {
            if (audience.lostShare() != null) {
                throw new IllegalStateException("the audience was lost");
            }
            if (world.nowMs() > untilMs) {
                throw new IllegalStateException("waited in vain until " + what + "; " + fleet.ailments());
            }
            world.runFor(Duration.ofMillis(20));
        }
    }

    private Platform monitor(String name) {
        return world.machine(name, new Identity(Identity.Role.MONITOR, name, SiteSet.ALL))
                .boot();
    }

    private String fingerprint() {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(world.steps());
        try {
            for (String name : store.names()) {
                try (InputStream file = store.open(name)) {
                    hasher.putBytes(file.readAllBytes());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return hasher.hash().toString().substring(0, 16);
    }
}
