package tv.tiercast.lab.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.Restart;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.World;

class RestartWatchTest {
    private final World world = new World(1);
    private final List<Restart> written = new ArrayList<>();
    private final Set<Integer> ready = new HashSet<>();
    private final RunLog log = new RunLog(
            world.machine("runner", new Identity(Identity.Role.MONITOR, "lab", SiteSet.ALL))
                    .boot()
                    .newLoop("conductor"),
            event -> written.add(event.getRestart()));
    private final RestartWatch watch =
            new RestartWatch(3, controller -> completedFuture(ready.contains(controller)), log);

    @Test
    void aRestartLastsUntilThatControllerIsReady() {
        restart(1, "controller-1");
        ready.add(0);
        world.runFor(Duration.ofSeconds(3));
        ready.add(1);
        world.runFor(Duration.ofSeconds(3));
        watch.finish();

        assertThat(written)
                .singleElement()
                .satisfies(restart -> assertThat(restart.getReadyUs() - restart.getStartedUs())
                        .isBetween(2_990_000L, 3_100_000L));
    }

    @Test
    void oneThatNeverEndsIsWrittenDownToo() {
        restart(1, "controller-1");
        world.runFor(Duration.ofSeconds(1));
        restart(2, "controller-1");
        world.runFor(Duration.ofSeconds(1));
        watch.finish();

        assertThat(written).hasSize(2).noneMatch(Restart::hasReadyUs);
    }

    private void restart(int id, String node) {
        watch.note(RunEvent.newBuilder()
                .setFault(Fault.newBuilder().setId(id).setKind(Fault.Kind.KILL).addNodes(node))
                .build());
        watch.note(RunEvent.newBuilder()
                .setFaultUndone(FaultUndone.newBuilder().setId(id).setRestartedUs(log.nowUs()))
                .build());
    }
}
