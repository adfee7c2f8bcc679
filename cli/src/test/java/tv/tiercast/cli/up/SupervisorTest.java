package tv.tiercast.cli.up;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SupervisorTest implements NodeProcesses {
    private static final List<String> ALL = List.of("forwarder", "agent", "relay-a", "relay-b");
    private static final long START_MS = 1_000;

    private final List<Fake> started = new ArrayList<>();
    private final List<String> stopped = new ArrayList<>();
    private final Set<String> failing = new HashSet<>();
    private List<String> flags = List.of();
    private NodeLaunch lastLaunch;
    private int build;
    private int site;
    private long nowMs;
    private Supervisor supervisor = supervise(NodeKind.FORWARDER, NodeKind.AGENT, NodeKind.RELAY);

    @Test
    void newControllersStopNothingAndAreGivenAtTheNextStart() {
        pass(20_000);
        flags = List.of("--controller=new:7101");
        assertThat(pass(20_000)).isTrue();
        assertThat(stopped).isEmpty();

        running("agent").alive = false;
        pass(50);

        assertThat(lastLaunch).isEqualTo(new NodeLaunch("agent", NodeKind.AGENT, flags, ""));
    }

    @Test
    void nodesAreReplacedWhenTheirMachineIsEnrolledForAnotherSite() {
        assertThat(pass(20_000)).isTrue();
        site++;

        assertThat(pass(50)).isFalse();
        assertThat(pass(60_000)).isTrue();
        assertThat(stopped).isEqualTo(ALL);
    }

    @Test
    void aNodeThatDiesStartsAgainAtOnceAndAlone() {
        assertThat(pass(500)).isFalse();
        assertThat(pass(1_000)).isTrue();
        running("agent").alive = false;
        assertThat(pass(50)).isFalse();
        assertThat(names().skip(4)).containsExactly("agent");
        assertThat(stopped).isEmpty();
    }

    @Test
    void aForwarderThatKeepsFailingIsTriedLessOftenAndItsJoinsAreRepeated() {
        failing.add("forwarder");
        pass(130_000);
        assertThat(names().filter("forwarder"::equals)).hasSizeBetween(10, 14);
        assertThat(names().filter("rejoin"::equals)).hasSize(2);
        failing.clear();
        assertThat(pass(18_000)).isTrue();
    }

    @Test
    void theNextSupervisorAdoptsTheNodes() {
        pass(5_000);
        supervisor = supervise(NodeKind.FORWARDER, NodeKind.AGENT, NodeKind.RELAY);
        assertThat(pass(20_000)).isTrue();
        assertThat(names()).isEqualTo(ALL);
        assertThat(stopped).isEmpty();
    }

    @Test
    void aNewBuildReplacesOneNodeAtATime() {
        upgrade();
        while (!pass(50)) {
            assertThat(left().values().stream().filter(Running::isReady)).hasSizeGreaterThanOrEqualTo(3);
            assertThat(nowMs).isLessThan(60_000);
        }
        assertThat(stopped).isEqualTo(ALL);
    }

    @Test
    void aNewRelayThatFailsLeavesTheOtherServing() {
        upgrade();
        failing.add("relay-a");
        assertThat(pass(120_000)).isFalse();
        assertThat(stopped).containsExactly("forwarder", "agent", "relay-a");
    }

    @Test
    void theOnlyRelayThatRunsIsNotReplaced() {
        failing.add("relay-b");
        upgrade();
        pass(120_000);
        assertThat(stopped).containsExactly("forwarder", "agent");
    }

    @Test
    void nodesThatHaveLeftTheFileAreStopped() {
        pass(5_000);
        supervisor = supervise(NodeKind.FORWARDER, NodeKind.AGENT);
        pass(1_000);
        assertThat(left()).containsOnlyKeys("forwarder", "agent");
    }

    @Test
    void theForwarderStopsLastAndANodeThatHangsIsKilled() {
        pass(5_000);
        running("agent").hangs = true;
        assertThat(supervisor.stop(nowMs)).isFalse();
        pass(7_000);
        assertThat(supervisor.stop(nowMs)).isFalse();
        assertThat(left()).containsOnlyKeys("forwarder", "agent");
        while (!supervisor.stop(nowMs)) {
            pass(50);
            assertThat(nowMs).isLessThan(15_000);
        }
        assertThat(left()).isEmpty();
    }

    @Test
    void aStopBeforeTheNodesAreAdoptedStopsThemAllTheSame() {
        pass(5_000);
        Supervisor enrolling = new Supervisor(this);
        assertThat(enrolling.stop(nowMs)).isFalse();
        assertThat(left()).containsOnlyKeys("forwarder");
        assertThat(enrolling.stop(nowMs)).isFalse();
        assertThat(enrolling.stop(nowMs)).isTrue();
        assertThat(left()).isEmpty();
    }

    private void upgrade() {
        pass(5_000);
        build++;
        supervisor = supervise(NodeKind.FORWARDER, NodeKind.AGENT, NodeKind.RELAY);
    }

    private Supervisor supervise(NodeKind... kinds) {
        Supervisor next = new Supervisor(this);
        next.adopt(
                () -> Stream.of(kinds)
                        .flatMap(
                                kind -> kind.processNames().stream().map(name -> new NodeLaunch(name, kind, flags, "")))
                        .toList(),
                nowMs);
        return next;
    }

    private boolean pass(long ms) {
        boolean ready = false;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 50) {
            ready = supervisor.tend(nowMs);
        }
        return ready;
    }

    private Stream<String> names() {
        return started.stream().map(Fake::describe);
    }

    private Fake running(String name) {
        return started.stream()
                .filter(fake -> fake.alive && fake.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public Map<String, Running> left() {
        return started.stream().filter(Fake::isAlive).collect(Collectors.toMap(Fake::describe, fake -> fake));
    }

    @Override
    public Running start(NodeLaunch launch) {
        lastLaunch = launch;
        Fake fake = new Fake(launch.name());
        started.add(fake);
        return fake;
    }

    private final class Fake implements Running {
        final String name;
        final int builtFrom = build;
        final int startedFor = site;
        final long readyMs = nowMs + START_MS;
        boolean alive;
        boolean hangs;

        Fake(String name) {
            this.name = name;
            this.alive = !failing.contains(name);
        }

        @Override
        public boolean isAlive() {
            return alive;
        }

        @Override
        public boolean isReady() {
            return alive && nowMs >= readyMs;
        }

        @Override
        public boolean matches(NodeLaunch launch) {
            return builtFrom == build;
        }

        @Override
        public boolean servesAnotherSite() {
            return startedFor != site;
        }

        @Override
        public void stop(boolean forcibly) {
            stopped.add(name);
            alive = hangs && !forcibly;
        }

        @Override
        public String describe() {
            return name;
        }
    }
}
