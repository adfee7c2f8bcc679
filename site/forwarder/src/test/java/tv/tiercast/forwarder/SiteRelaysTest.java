package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.relay.BoxRow;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Loop;

class SiteRelaysTest {
    private static final ByteString NOTES = ByteString.copyFromUtf8("notes");

    private List<BoxScreen> boxes = List.of(new BoxScreen(7, "p1", "tv", Priority.PREMIUM, 9_000, 0));
    private final ForwarderRig rig = new ForwarderRig(1, this::planeOf);
    private final ForwarderRig.Peer agent = rig.connect(Role.AGENT, "agent", "0");
    private ForwarderRig.Peer first = rig.connect(Role.RELAY, "first", "0");
    private ForwarderRig.Peer second = rig.connect(Role.RELAY, "second", "0");

    @Test
    void aRelayGetsATicketForEachRowUnderTheNewestKey() {
        assertThat(beat(first, false).hasBoxes()).isFalse();
        leaveKeys(1);
        BoxRow row = beat(first, false).getBoxes().getRows(0);
        Ticket ticket = Ticket.parse(row.getTicket());

        assertThat(ticket)
                .isEqualTo(new SiteKey(0, key(1)).issue(7, Priority.PREMIUM, TicketTerm.getDefaultInstance(), "p1"));
        assertThat(row.getLineKbps()).isEqualTo(9_000);
        assertThat(beat(first, false).hasBoxes()).isFalse();

        leaveKeys(2, 1);
        assertThat(Ticket.parse(beat(first, false).getBoxes().getRows(0).getTicket())
                        .claims()
                        .getKeyId())
                .isEqualTo(2);
        boxes = List.of();
        assertThat(beat(first, false))
                .matches(orders -> orders.hasBoxes() && orders.getBoxes().getRowsCount() == 0);
    }

    @Test
    void aRelayIsToldWhereTheAgentsAre() {
        agent.call(
                0, ForwarderCall.newBuilder().setAttend(Attendance.newBuilder().setViewerAddress("a1:7500")));

        assertThat(beat(second, false).getAgentsList()).containsExactly("a1:7500");
    }

    @Test
    void aRelayMayReadNoTableAndNobodyElseGetsTickets() {
        leaveKeys(1);
        first.call(0, ForwarderCall.newBuilder().setOpen(Open.getDefaultInstance()));
        second.call(1, ForwarderCall.newBuilder().setRelayBeat(RelayBeat.getDefaultInstance()));
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "0");
        monitor.call(0, ForwarderCall.newBuilder().setRelayBeat(RelayBeat.getDefaultInstance()));

        for (ForwarderRig.Peer peer : List.of(first, second, monitor)) {
            assertThat(peer.events)
                    .singleElement()
                    .matches(event -> event.getRejected().getCause() == Rejected.Cause.NOT_ALLOWED);
        }
    }

    @Test
    void theStandbyGetsTheNotesAsSoonAsTheServingRelaysLinkCloses() {
        beatBothFor(15);
        assertThat(beat(second, false).getServe()).isFalse();
        first.link.close();
        rig.world.runFor(ofMillis(10));

        assertThat(ordersOf(second))
                .isEqualTo(
                        RelayOrders.newBuilder().setServe(true).setNotes(NOTES).build());
    }

    @Test
    void furtherNotesAreAppendedAndTheLastingOnesOutliveARestart() {
        ByteString more = ByteString.copyFromUtf8("more");
        ByteString lasting = ByteString.copyFromUtf8("lasting");
        beatBothFor(15);
        first.call(
                0,
                ForwarderCall.newBuilder()
                        .setRelayBeat(RelayBeat.newBuilder()
                                .setRun(1)
                                .setServing(true)
                                .setMoreNotes(more)
                                .setLastingNotes(lasting)));
        first.link.close();
        rig.world.runFor(ofMillis(100));
        assertThat(ordersOf(second).getNotes()).isEqualTo(NOTES.concat(more));

        rig.restart();
        first = rig.connect(Role.RELAY, "again", "0");
        beat(first, false);
        rig.world.runFor(ofMillis(1_100));
        assertThat(beat(first, false).getNotes()).isEqualTo(lasting);
    }

    @Test
    void aRelayHearsThatItsRequestsAreSavedOnlyOnceAPowerCutWouldLeaveThem() {
        beatBothFor(15);
        rig.forwarder.disk().setSyncTime(ofMillis(100));
        assertThat(noteRequests(5)).isZero();
        for (int waitedMs = 0; noteRequests(5) != 5; waitedMs++) {
            assertThat(waitedMs).isLessThan(5_000);
            rig.world.runFor(ofMillis(1));
        }
        rig.forwarder.powerLoss();
        rig.forwarder.disk().setSyncTime(ofMillis(1));
        rig.restart();
        first = rig.connect(Role.RELAY, "again", "0");
        beat(first, false);
        rig.world.runFor(ofMillis(1_100));

        assertThat(beat(first, false).getNotes().toStringUtf8()).isEqualTo("5");
    }

    @Test
    void aDiskThatFailsHoldsUpNoRequest() {
        beatBothFor(15);
        rig.forwarder.disk().failSyncs(true);
        for (int count = 1; count <= 3; count++) {
            noteRequests(count);
            rig.world.runFor(ofMillis(100));
            assertThat(noteRequests(count)).isEqualTo(count);
        }
    }

    @Test
    void aStandbyGetsTheLastingNotesUnaskedAndIsAppointedIfItHasStoodIn() {
        beatBothFor(15);
        second.events.clear();
        noteRequests(5);
        noteRequests(5);
        assertThat(second.events)
                .map(event -> event.getLastingNotes().toStringUtf8())
                .containsExactly("5");

        second.call(
                0,
                ForwarderCall.newBuilder()
                        .setRelayBeat(RelayBeat.newBuilder()
                                .setRun(2)
                                .setServing(true)
                                .setStandsIn(true)));
        assertThat(ordersOf(second).getServe()).isTrue();
        assertThat(beat(first, true).getServe()).isFalse();
    }

    @Test
    void aSilentRelayIsReplacedAndThenStandsBy() {
        beatBothFor(15);
        rig.world.runFor(ofMillis(10));
        for (int silentMs = 110; silentMs < 800; silentMs += 20) {
            assertThat(beat(second, false).getServe()).isEqualTo(silentMs > 600);
        }

        assertThat(beat(first, true).getServe()).isFalse();
    }

    @Test
    void aReplacedRelayThatStaysSilentIsNamedToItsSuccessorOnce() {
        beatBothFor(15);

        assertThat(hungNamedTo(second, 20)).isEmpty();
        assertThat(hungNamedTo(second, 40)).containsExactly(1L);
    }

    @Test
    void soIsOneThatHasHungSinceBeforeTheForwardersRestart() {
        beatBothFor(15);
        RelayBeat.Builder last =
                RelayBeat.newBuilder().setRun(1).setServing(true).setLastingNotes(NOTES);
        last.getProcessBuilder().setId(1);
        first.call(0, ForwarderCall.newBuilder().setRelayBeat(last));
        rig.world.runFor(ofMillis(100));
        rig.restart();
        second = rig.connect(Role.RELAY, "second", "0");
        beat(second, false);

        assertThat(hungNamedTo(second, 20)).isEmpty();
        assertThat(hungNamedTo(second, 40)).containsExactly(1L);
    }

    @Test
    void aSilentStandbyHoldsNoPhoneAndIsLeftAlone() {
        beatBothFor(15);

        assertThat(hungNamedTo(first, 60)).isEmpty();
    }

    @Test
    void theForwardersOwnPauseOrRestartReplacesNoRelay() {
        beatBothFor(15);
        rig.forwarder.pause();
        rig.world.runFor(ofSeconds(2));
        rig.forwarder.resume();
        assertThat(beat(second, false).getServe()).isFalse();

        rig.restart();
        second = rig.connect(Role.RELAY, "second", "0");
        assertThat(beat(second, false).getServe()).isFalse();
        first = rig.connect(Role.RELAY, "first", "0");
        assertThat(beat(first, true).getServe()).isTrue();
    }

    @Test
    void agentsHearOfAMissingStandbyAndOfBoxesThatNobodyServes() {
        agent.open(0);
        beatBothFor(70);
        assertThat(alarms()).isEmpty();
        for (int beats = 0; beats < 350; beats++) {
            beat(first, true);
        }
        assertThat(alarms()).singleElement().matches(Concern::getAdvice);
        rig.world.runFor(ofSeconds(7));
        assertThat(alarms()).singleElement().matches(alarm -> alarm.getCritical() && alarm.getDarkViewers(0) == 7);
    }

    @Test
    void aRelayForPhonesIsToldTheChannelsAndIsMissedOnceItHasServed() {
        boxes = List.of();
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        network.addChannelsBuilder()
                .setNumber(5)
                .setName("News")
                .addTiersBuilder()
                .setKbps(900)
                .setSoundCodec("ac3");
        agent.giveCatalog(network.build());
        agent.open(0);
        ForwarderCall.Builder call = ForwarderCall.newBuilder()
                .setRelayBeat(RelayBeat.newBuilder().setServing(true).setTakesPhones(true));

        first.call(0, call);
        assertThat(ordersOf(first).getGuide().getChannelsOrThrow(5))
                .matches(channel -> channel.getName().equals("News") && channel.getTopKbps() == 900)
                .matches(channel -> channel.getSoundCodec().equals("ac3"));
        first.call(0, call);
        assertThat(ordersOf(first).hasGuide()).isFalse();
        rig.world.runFor(ofSeconds(7));
        assertThat(alarms()).singleElement().matches(alarm -> alarm.getDetail().contains("serves the phones"));
    }

    @Test
    void boxesToWhichTheRelayCannotSendAreDark() {
        agent.open(0);
        for (int beats = 0; beats < 70; beats++) {
            first.call(
                    0,
                    ForwarderCall.newBuilder()
                            .setRelayBeat(RelayBeat.newBuilder()
                                    .setServing(true)
                                    .addFaults("no address")
                                    .addDarkViewers(7)));
            rig.world.runFor(ofMillis(100));
        }

        assertThat(alarms())
                .singleElement()
                .matches(alarm ->
                        alarm.getCritical() && alarm.getDarkViewersList().equals(List.of(7L)));
    }

    private DataPlane planeOf(int site, Loop loop, LongSupplier clockUs) {
        return new MulticastPlane(new FakeSwitch(rig.world), Duration.ZERO, Map::of, loop, clockUs)
                .withBoxes(() -> site == 0 ? boxes : List.of());
    }

    private List<Concern> alarms() {
        return agent
                .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .filter(concern -> concern.getName().equals("relay"))
                .toList();
    }

    private List<Long> hungNamedTo(ForwarderRig.Peer relay, int beats) {
        List<Long> named = new ArrayList<>();
        for (int i = 0; i < beats; i++) {
            beat(relay, ordersOf(relay).getServe()).getHungList().forEach(hung -> named.add(hung.getId()));
            rig.world.runFor(ofMillis(80));
        }
        return named;
    }

    /** Returns how many are saved. */
    private long noteRequests(int count) {
        first.call(
                0,
                ForwarderCall.newBuilder()
                        .setRelayBeat(RelayBeat.newBuilder()
                                .setRun(1)
                                .setServing(true)
                                .setLastingNotes(ByteString.copyFromUtf8(Integer.toString(count)))
                                .setRequestsNoted(count)));
        return ordersOf(first).getRequestsSaved();
    }

    private void beatBothFor(int beats) {
        for (int i = 0; i < beats; i++) {
            beat(first, true);
            beat(second, false);
            rig.world.runFor(ofMillis(60));
        }
    }

    private RelayOrders beat(ForwarderRig.Peer relay, boolean serving) {
        RelayBeat.Builder beat =
                RelayBeat.newBuilder().setRun(relay.equals(first) ? 1 : 2).setServing(serving);
        beat.getProcessBuilder().setId(beat.getRun());
        relay.call(0, ForwarderCall.newBuilder().setRelayBeat(serving ? beat.setNotes(NOTES) : beat));
        return ordersOf(relay);
    }

    private static RelayOrders ordersOf(ForwarderRig.Peer relay) {
        return relay.last(ForwarderEvent::hasRelayOrders, ForwarderEvent::getRelayOrders);
    }

    private void leaveKeys(int... ids) {
        SiteKeys.Builder keys = SiteKeys.newBuilder();
        IntStream.of(ids).forEach(id -> keys.addKeys(key(id)));
        agent.install(ForwarderRig.install(1).setNote(keys.build().toByteString()));
    }

    private static TicketKey key(int id) {
        return MasterKeys.generate(id, () -> id);
    }
}
