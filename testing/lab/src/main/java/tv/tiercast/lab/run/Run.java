package tv.tiercast.lab.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.audience.AudienceCoordinator;
import tv.tiercast.lab.audience.AudienceNews;
import tv.tiercast.lab.audience.AudienceProgress;
import tv.tiercast.lab.conduct.Conductor;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.lab.fleet.Child;
import tv.tiercast.lab.fleet.CpuTimeline;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.fleet.UsageMeter;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.video.VideoNetwork;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;

/** A scenario on real processes: start the cluster, seat the audience, play, settle, judge. */
public final class Run implements AutoCloseable {
    private static final Duration LOOK = Duration.ofMillis(100);
    private static final long PROGRESS_EVERY_US = 5_000_000;
    private static final long LEAD_US = 500_000;
    private static final long USAGE_WITHIN_US = 3_000_000;
    private static final long LINKS_WITHIN_US = 60_000_000;
    private static final int START_LIMIT_S = 300;

    private final RunPlan plan;
    private final Scenario scenario;
    private final Narrator narrator;
    private final NetworkConfig network;
    private final @Nullable VideoNetwork video;
    private final HistoryStore store;
    private final Testbed bed;
    private final Loop loop;
    private final AudienceNews audience = new AudienceNews();
    private final Cues cues;
    private @Nullable UsageMeter usage;
    private boolean passed;
    private boolean stopped;
    private volatile boolean signalled;
    private long nextProgressUs;
    private long nextSampleUs;

    public Run(RunPlan plan, Narrator narrator) {
        this.plan = plan;
        this.scenario = plan.scenario();
        this.narrator = narrator;
        this.network = new Population(scenario).network();
        this.video = scenario.video() == null
                ? null
                : new VideoNetwork(scenario, plan.folder().path());
        if (video != null) {
            narrator.say("Building a head-end, shaped uplinks and bridges, and encoding test pictures");
            video.build();
        }
        this.store = HistoryStore.inRunFolder(plan.folder().path());
        this.bed = new Testbed(plan);
        this.loop = bed.platform.newLoop("conductor");
        RunPlan.Spread spread = plan.spread();
        this.cues = spread == null ? Cues.ONE_MACHINE : new SpreadCues(spread, scenario, bed.platform, bed.stage);
        Runtime.getRuntime().addShutdownHook(new Thread(this::onSignal));
    }

    public ClientProfile profile() {
        return bed.profile();
    }

    public Path profileFile() {
        return bed.profileFile();
    }

    /** The controllers, forwarders and agents on this machine. */
    public List<Child> nodes() {
        return List.copyOf(bed.nodes());
    }

    /** On a machine that is not the runner: serves until its viewers have finished, and judges their sites. With none, it serves until stopped. */
    public void serve() {
        bed.startNodes(network);
        List<Child> viewers = bed.startViewers();
        cues.follow();
        UsageMeter meter = new UsageMeter(bed.children, plan.folder().path());
        usage = meter;
        narrator.say("Running %s", bed.children.all().stream().map(Child::name).toList());
        BooleanSupplier over = () -> !viewers.isEmpty() && viewers.stream().noneMatch(Child::isUp);
        await("the runner", Integer.MAX_VALUE, () -> over.getAsBoolean() || cues.startUs() != Long.MAX_VALUE);
        bed.probe.alignTo(over.getAsBoolean() ? nowUs() : cues.startUs());
        await("the start", Integer.MAX_VALUE, () -> over.getAsBoolean() || nowUs() >= cues.startUs());
        meter.countFromNow();
        await("the end", Integer.MAX_VALUE, () -> over.getAsBoolean() || nowUs() - cues.startUs() >= durationUs());
        meter.finish();
        cues.report(bed.withMachine(meter.usage()));
        await("the run", Integer.MAX_VALUE, over);
        bed.children.close();
        narrator.say("Checking the promises at this machine's sites");
        Machines machines = requireNonNull(plan.spread()).machines();
        awaitResults("the runner", HostJudge.start(bed.platform, machines.resultsAddress(), machines.self(), store));
    }

    /**
     * Plays the scenario, on the runner's machine.
     *
     * @param onServing called once the cluster answers
     * @param keepPlaying leaves the cluster and its viewers running afterwards, until this is closed. A node
     *     that someone kills is then started again
     */
    public RunOutcome play(Runnable onServing, boolean keepPlaying) {
        narrator.say(
                "Starting %s, %s and %s, for %s",
                Narrator.count(scenario.controllers(), "controller"),
                Narrator.count((long) (long) bed.stage.hostedSites().size() * scenario.agentsPerSite(), "agent"),
                Narrator.count(bed.stage.hostedSites().size(), "forwarder"),
                Narrator.count(scenario.sites().count(), "site"));
        bed.startNodes(network);
        AudienceCoordinator coordinator = new AudienceCoordinator(
                bed.platform, loop, bed.runnerAddress, scenario, bed.shares().size(), store, audience);
        try (OperatorClient observer = new OperatorClient(bed.profile());
                OperatorClient operator = new OperatorClient(bed.wiredProfile());
                HistoryWriter<RunEvent> history = HistoryWriter.forRun(store)) {
            await("the controllers to be ready", START_LIMIT_S, observer::ready);
            operator.keepWarm();
            if (keepPlaying) {
                bed.children.revive(bed.nodes(), news -> narrator.say("%s", news));
            }
            onServing.run();
            RestartWatch restarts =
                    new RestartWatch(scenario.controllers(), observer::ready, new RunLog(loop, history::write));
            RunLog log = new RunLog(loop, event -> {
                history.write(event);
                restarts.note(event);
                narrator.note(event);
            });
            HttpSeat seat = new HttpSeat(operator, observer);
            Conductor conductor =
                    onLoop(() -> new Conductor(scenario, network, plan.sizing().shards(), bed.stage, seat, log));
            seatAudience();
            countLinks(observer, log);
            conduct(conductor, coordinator, log);
            loop.execute(restarts::finish);
            loop.execute(() -> coordinator.finish(keepPlaying));
            await("the viewers' histories", START_LIMIT_S, audience::finished);
        }
        if (!keepPlaying) {
            bed.children.close();
        }
        narrator.say("Checking the promises");
        History history = History.open(store);
        collectResults(history);
        return RunOutcome.of(history, plan.folder().path(), scenario, video);
    }

    private void collectResults(History history) {
        RunPlan.Spread spread = plan.spread();
        Map<String, SiteSet> hosts = spread == null ? Map.of() : bed.sitesElsewhere(spread.machines());
        if (spread != null && !hosts.isEmpty()) {
            Address listen = spread.machines().resultsAddress();
            awaitResults(
                    "the site hosts' verdicts",
                    ResultCollector.start(bed.platform, listen, hosts, history.runEvents(), store));
        }
    }

    private void awaitResults(String what, CompletableFuture<Void> results) {
        nextProgressUs = Long.MAX_VALUE;
        await(what, ResultCollector.LIMIT_S, results::isDone);
        OperatorClient.await(results);
    }

    private void seatAudience() {
        narrator.say("Admitting about %,d viewers", plan.sizing().viewers());
        bed.startViewers();
        nextProgressUs = nowUs() + PROGRESS_EVERY_US;
        await("the first audience to join", START_LIMIT_S, audience::ready);
        await("every machine to follow this run", START_LIMIT_S, cues::allFollow);
        if (bed.stage.copyOldDisks(scenario)) {
            awaitTime(nowUs() + PROGRESS_EVERY_US);
        }
    }

    /** Standbys may connect later than the owners. Controllers that cannot hold all the links are measured all the same. */
    private void countLinks(OperatorClient observer, RunLog log) {
        LinkCensus census = new LinkCensus(scenario.controllers(), bed.linksToAController(), observer::metrics);
        long lastCallUs = nowUs() + LINKS_WITHIN_US;
        await("the agents' links", START_LIMIT_S, () -> census.countAll() || nowUs() > lastCallUs);
        RunEvent.Builder counted = RunEvent.newBuilder().setAgentLinks(census.lastCount());
        loop.execute(() -> log.write(counted));
    }

    private void conduct(Conductor conductor, AudienceCoordinator coordinator, RunLog log) {
        long startUs = nowUs() + Math.max(LEAD_US, cues.waitUs());
        bed.probe.alignTo(startUs);
        narrator.say("Playing %s for %.0f s", scenario.name(), scenario.durationS());
        CompletableFuture<Conductor.Ending> played = onLoop(() -> {
            cues.start(startUs, conductor);
            coordinator.start(startUs);
            conductor.sampleLedgers(startUs);
            return conductor.play(startUs, audience.needKbpsBySite(), audience::quiet, audience::draining);
        });
        awaitTime(startUs);
        nextProgressUs = startUs + PROGRESS_EVERY_US;
        UsageMeter meter = new UsageMeter(bed.children, plan.folder().path());
        usage = meter;
        nextSampleUs = startUs + 1_000_000;
        awaitTime(startUs + durationUs());
        meter.finish();
        usage = null;
        Usage own = bed.withMachine(meter.usage());
        // A machine that someone has switched off, or started again, never reports.
        long lastCallUs = nowUs() + USAGE_WITHIN_US;
        await("the machines' usage", START_LIMIT_S, () -> cues.hasAllUsage() || nowUs() > lastCallUs);
        boolean partial = !cues.hasAllUsage();
        Usage used = CpuTimeline.sum(own, cues.usage()).toBuilder()
                .setPartial(partial)
                .build();
        loop.execute(() -> log.write(RunEvent.newBuilder().setUsage(used)));
        await("the system to settle", START_LIMIT_S, played::isDone);
        Conductor.Ending ending = played.join();
        if (!ending.allDeclared()) {
            throw new OperationFailedException("no controller answered some of the operator's declarations");
        }
        cues.checkPlayed();
        if (ending.unreadLedgers() > 0) {
            narrator.say("The controllers gave no ledger for %s", Narrator.count(ending.unreadLedgers(), "site"));
        }
    }

    /** After {@link #play} has kept things running: blocks until the viewers' process dies, and returns why. */
    public OperationFailedException awaitDeath() {
        return new OperationFailedException(bed.children.death().join());
    }

    private void awaitTime(long labUs) {
        await("the clock", Integer.MAX_VALUE, () -> nowUs() >= labUs);
    }

    /** Waits, while telling what happens and watching for a failure of the lab or the death of a node. */
    private void await(String what, int limitS, BooleanSupplier done) {
        long deadlineUs = nowUs() + limitS * 1_000_000L;
        while (!done.getAsBoolean()) {
            Uninterruptibles.sleepUninterruptibly(LOOK.toMillis(), MILLISECONDS);
            narrator.catchUp();
            if (bed.platform.failure().isDone()) {
                throw bed.platform.failure().join();
            }
            if (bed.children.death().isDone()) {
                throw awaitDeath();
            }
            if (audience.lostShare() != null) {
                throw new OperationFailedException("lost touch with " + audience.lostShare() + "; see its log");
            }
            if (nowUs() > deadlineUs) {
                throw new OperationFailedException("waited " + limitS + " s for " + what);
            }
            if (usage != null && nowUs() >= nextSampleUs) {
                usage.sample();
                nextSampleUs = nowUs() + 1_000_000;
            }
            AudienceProgress progress = audience.progress();
            if (progress != null && nowUs() >= nextProgressUs) {
                narrator.progress(nowUs(), progress);
                nextProgressUs += PROGRESS_EVERY_US * (1 + (nowUs() - nextProgressUs) / PROGRESS_EVERY_US);
            }
        }
    }

    private <T> T onLoop(Supplier<T> task) {
        return OperatorClient.await(CompletableFuture.supplyAsync(task, loop));
    }

    private long durationUs() {
        return Math.round(scenario.durationS() * 1e6);
    }

    private long nowUs() {
        return loop.nowNanos() / 1000;
    }

    /** Unless a run is said to have passed, its history and logs are kept when it is closed. */
    public void conclude(boolean hasPassed) {
        passed = hasPassed;
    }

    @Override
    public void close() {
        stop(!passed);
        // Ctrl-C reaches the nodes too. The JVM is about to end, and their deaths are no failure to report.
        while (signalled) {
            LockSupport.park();
        }
    }

    private void onSignal() {
        signalled = true;
        stop(false);
    }

    private synchronized void stop(boolean keepEvidence) {
        if (!stopped) {
            stopped = true;
            bed.close();
            plan.folder().tidy(keepEvidence);
            if (keepEvidence) {
                narrator.say("The history and logs are in %s", plan.folder().path());
            }
        }
    }
}
