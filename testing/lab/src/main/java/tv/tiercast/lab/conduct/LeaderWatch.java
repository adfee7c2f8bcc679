package tv.tiercast.lab.conduct;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.Loop;

/**
 * Keeps asking each controller who leads. Where faults come from outside the lab, it also writes down
 * a controller that stops answering, from its last answer on.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LeaderWatch {
    private static final long PERIOD_MS = 50;
    private static final long SILENT_US = 500_000;

    private final Scenario scenario;
    private final OperatorSeat seat;
    private final RunLog log;
    private final Leaders leaders;
    private final Loop.Timer timer;
    private final boolean[] asking;
    private final long[] answeredUs;
    private final int[] outsideFaultId;
    private final int[][] ledSitesAtAnswer;
    private int outsideFaults;
    private boolean noteSilence;

    LeaderWatch(Scenario scenario, int shards, OperatorSeat seat, RunLog log) {
        int controllers = scenario.controllers();
        this.scenario = scenario;
        this.seat = seat;
        this.log = log;
        this.leaders = new Leaders(
                controllers,
                shards,
                scenario.sites().count(),
                change -> log.write(RunEvent.newBuilder().setLeaderChange(change)));
        this.asking = new boolean[controllers];
        this.answeredUs = new long[controllers];
        this.outsideFaultId = new int[controllers];
        this.ledSitesAtAnswer = new int[controllers][0];
        this.timer = log.loop()
                .every(
                        PERIOD_MS,
                        TimeUnit.MILLISECONDS,
                        () -> IntStream.range(0, controllers).forEach(this::ask));
    }

    IntUnaryOperator leaderOfSite() {
        return leaders::ofSite;
    }

    void noteOutsideFaults() {
        noteSilence = true;
        Arrays.fill(answeredUs, log.nowUs());
    }

    void stop() {
        timer.cancel();
    }

    private void ask(int controller) {
        if (noteSilence && outsideFaultId[controller] == 0 && log.nowUs() - answeredUs[controller] > SILENT_US) {
            outsideFaultId[controller] = ++outsideFaults;
            Fault.Builder fault = Fault.newBuilder()
                    .setId(outsideFaults)
                    .setTarget(Fault.Target.CONTROLLER)
                    .addNodes(Node.controller(controller).toString())
                    .setMajority(
                            IntStream.of(outsideFaultId).filter(id -> id != 0).count() > 1)
                    .setDetail("from outside the lab: it stopped answering");
            IntStream.of(ledSitesAtAnswer[controller]).forEach(fault::addSites);
            log.write(answeredUs[controller], RunEvent.newBuilder().setFault(fault));
        }
        if (!asking[controller]) {
            asking[controller] = true;
            seat.leaders(controller)
                    .exceptionally(down -> new int[0])
                    .thenAcceptAsync(view -> answered(controller, view), log.loop());
        }
    }

    private void answered(int controller, int[] view) {
        asking[controller] = false;
        leaders.observe(controller, view, log.loop().nowMs());
        if (view.length == 0) {
            return;
        }
        answeredUs[controller] = log.nowUs();
        if (noteSilence) {
            ledSitesAtAnswer[controller] = scenario.allSites().stream()
                    .filter(site -> leaders.ofSite(site) == controller)
                    .toArray();
        }
        if (outsideFaultId[controller] != 0) {
            log.write(RunEvent.newBuilder()
                    .setFaultUndone(FaultUndone.newBuilder().setId(outsideFaultId[controller])));
            outsideFaultId[controller] = 0;
        }
    }
}
