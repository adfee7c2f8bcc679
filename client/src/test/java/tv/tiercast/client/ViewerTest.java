package tv.tiercast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.ViewerSessionTest.TICKET;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork.DatagramFaults;
import tv.tiercast.simulator.World;

class ViewerTest {
    private static final Address AGENT = Address.loopback(7500);
    private static final long EPOCH = 1;

    private final World world = new World(3);
    private final Platform agent = world.machine("agent").boot();
    private final DatagramPort port = agent.network().bind(AGENT, agent.newLoop("agent"), this::admitAnything);
    private final List<Integer> channelsHeard = new ArrayList<>();
    private final Machine device = world.machine("viewer");
    private final List<FromViewer> heard = new ArrayList<>();
    private final Viewer viewer =
            new Viewer(device.boot(), AGENT, TICKET, "tv", place -> channelsHeard.add(place.getChannel()));
    private final Map<Address, InetSocketAddress> names = new HashMap<>();
    private int reports;
    private int lookUpsBelowTheSession;
    private InetSocketAddress joiner;
    private Address standby;

    @Test
    void aSleeperFindsAnAgentWhoseNameHasMoved() {
        InetSocketAddress[] named = {Address.loopback(7499).resolve()};
        Machine box = world.machine("box");
        Viewer sleeper = new Viewer(
                box.boot(),
                new Address("agent.example", 7500),
                null,
                TICKET,
                "tv",
                place -> {},
                name -> List.of(named));
        box.sleep();
        world.runFor(Duration.ofSeconds(40));
        named[0] = AGENT.resolve();
        box.wake();
        CompletableFuture<Answer> joined = sleeper.tune(5);
        world.runFor(Duration.ofSeconds(4));
        assertThat(joined).isCompleted();
    }

    @Test
    void aViewerThatOnlyReportsFollowsItsAgentsNameToANewAddress() {
        InetSocketAddress[] named = {AGENT.resolve()};
        watcherByName(named);
        List<InetSocketAddress> senders = new ArrayList<>();
        Address next = Address.loopback(7501);
        agent.network().bind(next, agent.newLoop("next"), (from, data, length) -> senders.add(from));
        named[0] = next.resolve();
        port.close();
        world.runFor(Duration.ofSeconds(12));

        assertThat(senders).isNotEmpty();
    }

    @Test
    void aViewerKeepsAnAgentThatAnswersWhileItsNamePointsElsewhere() {
        InetSocketAddress[] named = {AGENT.resolve()};
        Viewer watcher = watcherByName(named);
        named[0] = Address.loopback(7501).resolve();
        world.runFor(Duration.ofMillis(30_500));

        assertThat(reports).isEqualTo(30);
        world.runUntil("the leave", Duration.ofSeconds(1), watcher.leave()::isDone);
    }

    @Test
    void aViewerDoesNotFollowTheNameToTheStandbyWhenItsAgentIsSlow() {
        InetSocketAddress[] named = {AGENT.resolve()};
        standby = Address.loopback(7501);
        Viewer watcher = watcherByName(named);
        named[0] = standby.resolve();
        world.network().setDatagramFaults(new DatagramFaults(1, 0, 0, Duration.ZERO));
        CompletableFuture<Answer> left = watcher.leave();
        world.runFor(Duration.ofSeconds(5));
        world.network().setDatagramFaults(new DatagramFaults(0, 0, 0, Duration.ZERO));
        world.runFor(Duration.ofSeconds(4));

        assertThat(left).isCompleted();
    }

    @Test
    void aViewerThatFollowedTheNameAwayFromTheOwnerFollowsTheRedirectBack() {
        InetSocketAddress[] named = {AGENT.resolve()};
        Viewer watcher = watcherByName(named);
        Address other = Address.loopback(7501);
        ToViewer.Builder back = ToViewer.newBuilder();
        back.getRedirectBuilder().setAddress(AGENT.toString()).setEpoch(EPOCH);
        agent.network().bind(other, agent.newLoop("other"), (from, data, length) -> send(from, back));
        named[0] = other.resolve();
        world.network().setDatagramFaults(new DatagramFaults(1, 0, 0, Duration.ZERO));
        world.runFor(Duration.ofSeconds(10));
        world.network().setDatagramFaults(new DatagramFaults(0, 0, 0, Duration.ZERO));

        world.runUntil("the change", Duration.ofSeconds(10), watcher.tune(6)::isDone);
    }

    @Test
    void aViewerKeepsItsAgentWhileTheNameStillHasItsAddress() {
        InetSocketAddress[] named = {AGENT.resolve(), Address.loopback(7501).resolve()};
        Viewer watcher = watcherByName(named);
        Collections.reverse(Arrays.asList(named));
        world.runFor(Duration.ofMillis(30_500));
        assertThat(reports).isEqualTo(30);

        world.network().setDatagramFaults(new DatagramFaults(1, 0, 0, Duration.ZERO));
        CompletableFuture<Answer> left = watcher.leave();
        world.runFor(Duration.ofSeconds(5));
        world.network().setDatagramFaults(new DatagramFaults(0, 0, 0, Duration.ZERO));
        world.runFor(Duration.ofSeconds(4));
        assertThat(left).isCompleted();
    }

    @Test
    void aRedirectWhoseLookUpFailsIsFollowedOnceTheNameIsKnown() {
        standby = new Address("next.example", 7501);
        names.put(standby, Address.loopback(7501).resolve());
        watcherByName(AGENT.resolve());
        names.clear();
        Address alias = new Address("alias.example", 7501);
        redirectTo(alias);
        heard.clear();
        world.runFor(Duration.ofMillis(1_990));
        assertThat(heard).noneMatch(FromViewer::hasHello);
        port.close();
        world.runFor(Duration.ofSeconds(2));

        names.put(alias, Address.loopback(7501).resolve());
        List<FromViewer> atStandby = listenAt(7501);
        world.runFor(Duration.ofSeconds(6));
        assertThat(atStandby).anyMatch(FromViewer::hasHello);
    }

    @Test
    void aRedirectWhoseNameIsNeverKnownDoesNotKeepAViewerFromItsOldAgent() {
        Viewer watcher = watcherByName(AGENT.resolve());
        redirectTo(new Address("unknown.example", 7501));
        world.runFor(Duration.ofSeconds(5));

        world.runUntil("the change", Duration.ofSeconds(1), watcher.tune(6)::isDone);
    }

    @Test
    void aTakeoverByAKnownStandbyNeedsNoNameServer() {
        standby = new Address("next.example", 7501);
        names.put(standby, Address.loopback(7501).resolve());
        watcherByName(AGENT.resolve());
        world.runFor(Duration.ofSeconds(1));
        names.clear();
        List<FromViewer> atNext = listenAt(7501);
        redirectTo(standby);
        world.runFor(Duration.ofMillis(20));

        assertThat(atNext).anyMatch(FromViewer::hasHello);
    }

    @Test
    void aStandbyWhoseLookUpFailedIsCheckedInWithOnceTheNameIsKnown() {
        standby = new Address("next.example", 7501);
        watcherByName(AGENT.resolve());
        List<FromViewer> atNext = listenAt(7501);
        world.runFor(Duration.ofSeconds(3));
        names.put(standby, Address.loopback(7501).resolve());
        world.runFor(Duration.ofSeconds(8));

        assertThat(atNext).anyMatch(FromViewer::hasCheckIn);
    }

    @Test
    void noNameIsLookedUpWhileADatagramIsHandled() {
        standby = new Address("next.example", 7501);
        watcherByName(AGENT.resolve());
        redirectTo(standby);
        world.runFor(Duration.ofSeconds(6));

        assertThat(lookUpsBelowTheSession).isZero();
    }

    @Test
    void aSurferCostsTwoRequestsAndEndsOnItsLastChannelDespiteLoss() {
        world.network().setDatagramFaults(new DatagramFaults(0.3, 0.2, 0.2, Duration.ofMillis(200)));
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (int channel = 1; channel <= 50; channel++) {
            answers.add(viewer.tune(channel));
        }
        world.runUntil("every answer", Duration.ofSeconds(30), answers.get(49)::isDone);

        assertThat(channelsHeard).containsExactly(1, 50);
        assertThat(answers.subList(1, 49)).allMatch(answer -> answer.join().getReason() == Reason.SUPERSEDED);
    }

    @Test
    void reportsOnceASecondAndLeaves() {
        CompletableFuture<Answer> joined = viewer.tune(5);
        world.runFor(Duration.ofMillis(10_500));
        CompletableFuture<Answer> left = viewer.leave();
        world.runFor(Duration.ofMillis(100));

        assertThat(joined).isCompleted();
        assertThat(left).isCompleted();
        assertThat(reports).isEqualTo(10);
        assertThat(channelsHeard).containsExactly(5, 0);
    }

    @Test
    void afterASleepItReadsTheClockBeforeItAsksAndForgetsWhatItMeasured() {
        world.runUntil("the join", Duration.ofSeconds(1), viewer.tune(5)::isDone);
        world.runFor(Duration.ofMillis(1_500));
        device.sleep();
        world.runFor(Duration.ofSeconds(40));
        device.wake();
        heard.clear();
        world.runUntil("the change", Duration.ofSeconds(1), viewer.tune(6)::isDone);

        assertThat(heard.get(0).hasHello()).isTrue();
        assertThat(heard)
                .filteredOn(FromViewer::hasRequest)
                .noneMatch(sent -> sent.getRequest().hasReport());
    }

    @Test
    void aListenerThatThrowsHarmsNoViewer() {
        Viewer clumsy = new Viewer(world.machine("box").boot(), AGENT, TICKET, "tv", new ViewerListener() {
            @Override
            public void onAssignment(Assignment assignment) {
                throw new IllegalStateException("the decoder is busy");
            }

            @Override
            public Measurement measure() {
                throw new IllegalStateException("the meter is broken");
            }
        });

        world.runUntil("the join", Duration.ofSeconds(1), clumsy.tune(5)::isDone);
        world.runUntil("the change", Duration.ofSeconds(1), clumsy.tune(6)::isDone);
        assertThat(heard).anyMatch(sent -> sent.getRequest().getChannel() == 6);
    }

    @Test
    void everyFutureFailsOnceItsPlatformHasStopped() throws IOException {
        try (DatagramSocket mute = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            RealPlatform platform = RealPlatform.withoutLinks();
            Viewer real = new Viewer(platform, Address.loopback(mute.getLocalPort()), TICKET, "tv", place -> {});
            CompletableFuture<Answer> open = real.tune(5);
            platform.close();

            assertThat(open).isCompletedExceptionally();
            assertThat(real.leave()).isCompletedExceptionally();
        }
    }

    @Test
    void aSharedPortRemembersTheStandbyOfAViewerThatOnlyGreeted() {
        standby = Address.loopback(7501);
        ViewerPort shared = sharedPort(AGENT);
        Viewer first = new Viewer(shared, TICKET, "tv", place -> {});
        first.greet();
        world.runFor(Duration.ofSeconds(1));
        first.close();
        port.close();
        List<FromViewer> atStandby = listenAt(7501);

        CompletableFuture<Answer> unused = new Viewer(shared, TICKET, "tv", place -> {}).tune(5);
        world.runFor(Duration.ofSeconds(1));

        assertThat(atStandby).anyMatch(FromViewer::hasCheckIn);
    }

    @Test
    void anUnansweredViewerTurnsToWhereAnotherOfItsPortWasAnswered() {
        ViewerPort shared = sharedPort(Address.loopback(7499));
        CompletableFuture<Answer> joined = new Viewer(shared, TICKET, "tv", place -> {}).tune(5);
        world.runFor(Duration.ofSeconds(5));

        shared.whereabouts = new ViewerPort.Whereabouts(AGENT, List.of(), new KnownAgents(AGENT.resolve()));
        world.runFor(Duration.ofSeconds(5));

        assertThat(joined).isCompleted();
    }

    private ViewerPort sharedPort(Address first) {
        Platform relay = world.machine("relay").boot();
        return new ViewerPort(relay, relay.newLoop("relay"), first, null);
    }

    /** A viewer that has joined through a name with these addresses, which may change. */
    private Viewer watcherByName(InetSocketAddress... named) {
        Viewer watcher = new Viewer(
                world.machine("box").boot(),
                new Address("agent.example", 7500),
                null,
                TICKET,
                "tv",
                place -> {},
                name -> name.host().equals("agent.example") ? List.of(named) : lookUp(name));
        world.runUntil("the join", Duration.ofSeconds(1), watcher.tune(5)::isDone);
        return watcher;
    }

    private List<InetSocketAddress> lookUp(Address name) {
        if (!name.host().endsWith(".example")) {
            return List.of(name.resolve());
        }
        if (StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(ViewerSession.class.getName())))) {
            lookUpsBelowTheSession++;
        }
        return Stream.ofNullable(names.get(name)).toList();
    }

    private List<FromViewer> listenAt(int number) {
        List<FromViewer> got = new ArrayList<>();
        agent.network()
                .bind(
                        Address.loopback(number),
                        agent.newLoop("other"),
                        (from, data, length) -> got.add(Datagrams.readFromViewer(data, length)));
        return got;
    }

    private void redirectTo(Address name) {
        ToViewer.Builder call = ToViewer.newBuilder();
        call.getRedirectBuilder().setAddress(name.toString()).setEpoch(2);
        send(joiner, call);
    }

    private void send(InetSocketAddress to, ToViewer.Builder message) {
        byte[] out = new byte[Datagrams.MAX_BYTES];
        port.send(to, out, Datagrams.write(out, TICKET.site(), TICKET.viewer(), message.build(), TICKET.key()));
    }

    private void admitAnything(InetSocketAddress from, byte[] data, int length) {
        FromViewer message = Datagrams.readFromViewer(data, length);
        heard.add(message);
        ToViewer.Builder reply = ToViewer.newBuilder();
        if (message.hasHello()) {
            reply.setWelcome(Welcome.newBuilder()
                    .setNonce(message.getHello().getNonce())
                    .setClockId(1)
                    .setEpoch(EPOCH)
                    .setNowMs(1_000));
            if (standby != null) {
                reply.getStandbyBuilder().setId(1).setAddress(standby.toString());
            }
        } else if (message.hasRequest()) {
            joiner = from;
            reply.setAnswer(Answer.newBuilder()
                            .setMadeUnder(1)
                            .setId(message.getRequest().getId())
                            .setOutcome(Answer.Outcome.ADMITTED))
                    .setAssignment(Assignment.newBuilder()
                            .setNumber(message.getRequest().getId())
                            .setChannel(message.getRequest().getChannel()));
        } else {
            reports += message.hasReport() ? 1 : 0;
            return;
        }
        send(from, reply);
    }
}
