package tv.tiercast.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.Usage;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.conduct.Stage;
import tv.tiercast.lab.fleet.Machines;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** A host and its runners, in simulated time. */
class FaultCueTest implements Stage {
    private static final String HOST = "127.0.0.2";
    private static final String RUNNER = "127.0.0.3";
    private static final Scenario ONE_FAULT = Scenario.parse("events: [{at_s: 1, do: pause, node: controller-0}]");

    private final World world = new World(1);
    private final Machine runner = machine(RUNNER);
    private final List<Long> struckMs = new ArrayList<>();
    private long runnerAheadUs;

    @Test
    void aHostWaitsOutAnEarlierRunsRunner() {
        start(newRunner(1));
        follow();
        assertThat(struckMs).isEmpty();

        playsOnTime(newRunner(2));
    }

    @Test
    void aHostLeavesARunnerThatEndedBeforeItsStart() {
        newRunner(1);
        follow();

        playsOnTime(newRunner(2));
    }

    @Test
    void aHostLeftOverFromAnEarlierRunDoesNotCount() {
        follow();
        playsOnTime(newRunner(1));

        Timekeeper next = newRunner(2);
        assertThat(next.laggards(0)).containsExactly(HOST);
        assertThat(next.laggards(1)).containsExactly(HOST);
    }

    @Test
    void theRunnerLearnsWhatAHostUsed() {
        Timekeeper keeper = newRunner(1);
        FaultCue cue = FaultCue.follow(machine(HOST).boot(), machines(HOST), ONE_FAULT, this);
        world.runFor(Duration.ofSeconds(1));
        assertThat(keeper.hasAllUsage()).isFalse();

        cue.report(Usage.newBuilder().setAgentCores(1.5).build());
        world.runFor(Duration.ofSeconds(1));

        assertThat(keeper.hasAllUsage()).isTrue();
        assertThat(keeper.usage().getAgentCores()).isEqualTo(1.5);
    }

    private void playsOnTime(Timekeeper keeper) {
        assertThat(keeper.laggards(0)).isEmpty();
        long dueMs = world.nowMs() + 1_000;
        start(keeper);
        world.runFor(Duration.ofSeconds(3));
        assertThat(struckMs).singleElement().satisfies(atMs -> assertThat(atMs).isBetween(dueMs - 5, dueMs + 5));
        assertThat(keeper.laggards(1)).isEmpty();
    }

    private void follow() {
        FaultCue.follow(machine(HOST).boot(), machines(HOST), ONE_FAULT, this);
        world.runFor(Duration.ofSeconds(3));
    }

    private Timekeeper newRunner(long runId) {
        runner.kill();
        Timekeeper keeper = runner.start(platform -> {
            runnerAheadUs = (platform.newLoop("clock").nowNanos() - world.nowNanos()) / 1_000;
            return Timekeeper.listen(platform, machines(RUNNER), runId);
        });
        world.runFor(Duration.ofSeconds(3));
        return keeper;
    }

    private void start(Timekeeper keeper) {
        keeper.start(world.nowNanos() / 1_000 + runnerAheadUs);
    }

    private Machine machine(String name) {
        return world.machine(name, new Identity(Identity.Role.MONITOR, "lab", SiteSet.ALL));
    }

    private static Machines machines(String self) {
        return new Machines(self, RUNNER, List.of(HOST, HOST, HOST), List.of(RUNNER), 7_000);
    }

    @Override
    public List<SiteSet> hostedSites() {
        return List.of();
    }

    @Override
    public Optional<Runnable> strike(Action fault, List<Node> nodes) {
        struckMs.add(world.nowMs());
        return Optional.of(() -> {});
    }
}
