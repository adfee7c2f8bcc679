package tv.tiercast.lab.audience;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.RunHeader;
import tv.tiercast.checker.history.Window;
import tv.tiercast.lab.audience.wire.Enter;
import tv.tiercast.lab.audience.wire.FromShare;
import tv.tiercast.lab.audience.wire.Ready;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** A coordinator, one share on a machine with another clock, and a {@link ToySite}, in the simulator. */
final class ToyRun implements AudienceCoordinator.Listener {
    private static final TicketKey MASTER = MasterKeys.generate(1, () -> 5);
    private static final Address RUNNER = Address.loopback(7000);

    final World world = new World(1);
    final Machine siteMachine = machine("site", Identity.Role.FORWARDER);
    final Machine shareMachine = machine("share", Identity.Role.MONITOR);
    final Machine runnerMachine = machine("runner", Identity.Role.MONITOR);
    final ToySite site = siteMachine.start(platform -> new ToySite(platform, MASTER));
    final ShareNode share;
    final List<String> lost = new ArrayList<>();

    private final Scenario scenario;
    private final HistoryStore store = HistoryStore.inMemory();
    private final Loop loop;
    private final AudienceCoordinator coordinator;
    private Link neighbour;
    private boolean ready;
    private boolean finished;
    private long startUs;

    /** Returns as measuring begins. */
    ToyRun(String yaml) {
        this(yaml, false);
    }

    /** @param withNeighbour a second share, which has no viewers and says only what {@link #neighbourSays} */
    ToyRun(String yaml, boolean withNeighbour) {
        scenario = Scenario.parse(yaml);
        Platform runner = runnerMachine.boot();
        loop = runner.newLoop("runner");
        coordinator = new AudienceCoordinator(runner, loop, RUNNER, scenario, withNeighbour ? 2 : 1, store, this);
        if (withNeighbour) {
            startNeighbour();
        }
        SiteRoute route = new SiteRoute(SiteSet.ALL, ToySite.AGENT, ToySite.FORWARDER);
        share = shareMachine.start(platform ->
                new ShareNode(platform, new ShareSettings("a", scenario, List.of(route), MASTER, RUNNER, 2), null));
        world.runUntil("the first audience has joined", Duration.ofSeconds(10), () -> ready);
        loop.execute(() -> {
            startUs = LabClock.localUs(loop) + 2_000_000;
            coordinator.start(startUs);
        });
        world.runFor(Duration.ofSeconds(2));
        site.reports.clear();
    }

    private void startNeighbour() {
        Platform platform = machine("neighbour", Identity.Role.MONITOR).boot();
        platform.network().dial(RUNNER, platform.newLoop("share"), new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                neighbour = link;
                neighbourSays(FromShare.newBuilder()
                        .setEnter(Enter.newBuilder()
                                .setVersion(AudienceCoordinator.VERSION)
                                .setScenario(scenario.fingerprint())
                                .setName("b")));
                neighbourSays(FromShare.newBuilder().setReady(Ready.getDefaultInstance()));
                neighbourSays(FromShare.newBuilder().setFinished(true));
            }

            @Override
            public void onFrame(Link link, byte[] frame) {}

            @Override
            public void onClose(Link link) {}
        });
    }

    void neighbourSays(FromShare.Builder message) {
        neighbour.send(message.build().toByteArray());
    }

    long nowUs() {
        return LabClock.localUs(loop);
    }

    void pass(double seconds) {
        world.runFor(Duration.ofMillis(Math.round(seconds * 1_000)));
    }

    /** Plays for that much longer, ends the run and sums it up. */
    JsonNode finishAfter(double seconds) {
        pass(seconds);
        loop.execute(() -> coordinator.finish(false));
        world.runUntil(
                "the end",
                Duration.ofSeconds(5),
                () -> finished && share.finished().isDone());
        try (HistoryWriter<RunEvent> run = HistoryWriter.forRun(store)) {
            run.write(RunEvent.newBuilder()
                    .setHeader(RunHeader.newBuilder().setNetwork(new Population(scenario).network()))
                    .build());
            run.write(RunEvent.newBuilder()
                    .setWindow(Window.newBuilder()
                            .setStartUs(startUs)
                            .setEndUs(startUs + BudgetSchedule.micros(scenario.durationS())))
                    .build());
        }
        return Summary.of(history(), Map.of()).toJson();
    }

    History history() {
        return History.open(store);
    }

    @Override
    public void onProgress(AudienceProgress progress) {}

    @Override
    public void onReady(Map<Integer, Long> needKbpsBySite) {
        ready = true;
    }

    @Override
    public void onFinished() {
        finished = true;
    }

    @Override
    public void onLost(String name) {
        lost.add(name);
    }

    private Machine machine(String name, Identity.Role role) {
        return world.machine(name, new Identity(role, name, SiteSet.ALL));
    }
}
