package tv.tiercast.lab.run;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.conduct.Conductor;
import tv.tiercast.lab.conduct.FaultPlayer;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/**
 * Across machines. The runner keeps a {@link Timekeeper} and each other machine a {@link FaultCue}. If the scenario has
 * no faults, someone else may fire some, and the runner writes down those that it notices.
 */
final class SpreadCues implements Cues {
    private final Machines machines;
    private final long startAtWallMs;
    private final Scenario scenario;
    private final Platform platform;
    private final Stage stage;
    private final int faults;
    private final @Nullable Timekeeper timekeeper;
    private @Nullable FaultCue cue;

    SpreadCues(RunPlan.Spread spread, Scenario scenario, Platform platform, Stage stage) {
        this.machines = spread.machines();
        this.startAtWallMs = spread.startAtWallMs();
        this.scenario = scenario;
        this.platform = platform;
        this.stage = stage;
        this.faults = FaultPlayer.faultsOf(scenario).size();
        this.timekeeper = machines.isRunner()
                ? Timekeeper.listen(platform, machines, new SecureRandom().nextLong(1, Long.MAX_VALUE))
                : null;
    }

    @Override
    public void follow() {
        cue = FaultCue.follow(platform, machines, scenario, stage);
    }

    @Override
    public long startUs() {
        return requireNonNull(cue).startUs();
    }

    @Override
    public void report(Usage usage) {
        requireNonNull(cue).report(usage);
    }

    @Override
    public boolean hasAllUsage() {
        return requireNonNull(timekeeper).hasAllUsage();
    }

    @Override
    public Usage usage() {
        return requireNonNull(timekeeper).usage();
    }

    @Override
    public boolean allFollow() {
        return requireNonNull(timekeeper).laggards(0).isEmpty();
    }

    @Override
    public long waitUs() {
        return (startAtWallMs - System.currentTimeMillis()) * 1000;
    }

    @Override
    public void start(long startUs, Conductor conductor) {
        if (faults == 0) {
            conductor.noteOutsideFaults();
        }
        requireNonNull(timekeeper).start(startUs);
    }

    @Override
    public void checkPlayed() {
        List<String> laggards = requireNonNull(timekeeper).laggards(faults);
        if (!laggards.isEmpty()) {
            throw new OperationFailedException("not every fault fired on " + laggards);
        }
    }
}
