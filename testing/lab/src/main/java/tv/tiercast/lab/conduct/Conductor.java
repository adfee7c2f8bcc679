package tv.tiercast.lab.conduct;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.RunHeader;
import tv.tiercast.checker.history.Window;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.NetworkConfig;

/**
 * The runner's part in a scenario: the operator's declarations and the faults, and then the wait for
 * the system to settle. It writes the run's own history. Create it and use it on the log's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Conductor {
    /** Time for a node that came back at the very end to reach its sites again. */
    private static final long LEAST_SETTLING_US = 1_500_000;

    private static final long SETTLING_US = 30_000_000;
    /** An overloaded cluster is given the time that it needs, for as long as its backlog shrinks. */
    private static final long MOST_DRAINING_US = 240_000_000;

    private static final long LOOK_MS = 100;

    /** Whether every declaration got an answer, and for how many sites the controllers gave no ledger. */
    public record Ending(boolean allDeclared, int unreadLedgers) {}

    private final Scenario scenario;
    private final Stage stage;
    private final OperatorSeat seat;
    private final RunLog log;
    private final LeaderWatch watch;

    public Conductor(Scenario scenario, NetworkConfig network, int shards, Stage stage, OperatorSeat seat, RunLog log) {

        this.scenario = scenario;
        this.stage = stage;
        this.seat = seat;
        this.log = log;
        log.write(RunEvent.newBuilder()
                .setHeader(RunHeader.newBuilder()
                        .setName(scenario.name())
                        .setSeed(scenario.seed())
                        .setNetwork(network)
                        .setControllers(scenario.controllers())
                        .setAgentsPerSite(scenario.agentsPerSite())
                        .setExpectedFaults(FaultPlayer.faultsOf(scenario).size())
                        .setRoundTripMs(scenario.roundTripMs())));
        this.watch = new LeaderWatch(scenario, shards, seat, log);
    }

    /** For a run whose receipts cannot be seen. */
    public void sampleLedgers(long startUs) {
        LedgerSampler.start(scenario, seat, log, startUs);
    }

    /** For a run whose faults someone else fires: a controller that stops answering is written down as one. */
    public void noteOutsideFaults() {
        watch.noteOutsideFaults();
    }

    /**
     * Plays the scenario from {@code startUs}.
     *
     * @param quiet whether no viewer's request is still unsettled
     * @param draining whether to wait past the usual limit, because the unsettled requests are getting fewer
     * @return completes on the loop, once the history is whole
     */
    public CompletableFuture<Ending> play(
            long startUs, Map<Integer, Long> needKbps, BooleanSupplier quiet, BooleanSupplier draining) {
        long endUs = startUs + Math.round(scenario.durationS() * 1e6);
        log.write(RunEvent.newBuilder()
                .setWindow(Window.newBuilder().setStartUs(startUs).setEndUs(endUs)));
        DeclarationPlayer declarations = new DeclarationPlayer(scenario, needKbps, seat, log);
        declarations.play(startUs);
        FaultPlayer faults = new FaultPlayer(scenario, stage, watch.leaderOfSite(), log);
        faults.play(startUs);

        CompletableFuture<Void> settled = new CompletableFuture<>();
        log.at(
                endUs + LEAST_SETTLING_US,
                () -> await(
                        () -> (faults.healed() && declarations.settled() && quiet.getAsBoolean())
                                || log.nowUs() >= endUs + (draining.getAsBoolean() ? MOST_DRAINING_US : SETTLING_US),
                        settled));
        return settled.thenCompose(none -> LedgerReader.readAll(scenario.allSites(), seat, log))
                .thenApply(unread -> new Ending(declarations.settled(), unread))
                .whenComplete((ending, failure) -> watch.stop());
    }

    private void await(BooleanSupplier condition, CompletableFuture<Void> then) {
        if (condition.getAsBoolean()) {
            then.complete(null);
        } else {
            log.loop().schedule(LOOK_MS, TimeUnit.MILLISECONDS, () -> await(condition, then));
        }
    }
}
