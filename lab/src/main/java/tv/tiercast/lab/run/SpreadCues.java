package tv.tiercast.lab.run;

import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.conduct.Conductor;
import tv.tiercast.lab.conduct.FaultPlayer;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/**
 * Across machines. If the scenario has faults, the runner keeps a {@link Timekeeper} and each other machine a
 * {@link FaultCue}. If it has none, someone else may fire some, and the runner writes down those that it notices.
 */
final class SpreadCues implements Cues {
    private final Machines machines;
    private final long startAtWallMs;
    private final Scenario scenario;
    private final Platform platform;
    private final Stage stage;
    private final int faults;
    private final @Nullable Timekeeper timekeeper;

    SpreadCues(RunPlan.Spread spread, Scenario scenario, Platform platform, Stage stage) {
        this.machines = spread.machines();
        this.startAtWallMs = spread.startAtWallMs();
        this.scenario = scenario;
        this.platform = platform;
        this.stage = stage;
        this.faults = FaultPlayer.faultsOf(scenario).size();
        this.timekeeper = machines.isRunner() && faults > 0
                ? Timekeeper.listen(platform, machines, new SecureRandom().nextLong(1, Long.MAX_VALUE))
                : null;
    }

    @Override
    public void follow() {
        if (faults > 0) {
            FaultCue.follow(platform, machines, scenario, stage);
        }
    }

    @Override
    public boolean allFollow() {
        return timekeeper == null || timekeeper.laggards(0).isEmpty();
    }

    @Override
    public long waitUs() {
        return (startAtWallMs - System.currentTimeMillis()) * 1000;
    }

    @Override
    public void start(long startUs, Conductor conductor) {
        if (timekeeper == null) {
            conductor.noteOutsideFaults();
        } else {
            timekeeper.start(startUs);
        }
    }

    @Override
    public void checkPlayed() {
        List<String> laggards = timekeeper == null ? List.of() : timekeeper.laggards(faults);
        if (!laggards.isEmpty()) {
            throw new OperationFailedException("not every fault fired on " + laggards);
        }
    }
}
