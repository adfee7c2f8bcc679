package tv.tiercast.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.relay.phone.PhoneCall.Kind.HLS_PLAYLIST;
import static tv.tiercast.relay.phone.PhoneCall.Kind.HLS_SEGMENT;
import static tv.tiercast.relay.phone.PhoneCall.Kind.HLS_START;
import static tv.tiercast.relay.phone.PhoneCall.Kind.LIST_OF_HLS;
import static tv.tiercast.relay.phone.PhoneCall.Kind.LIST_OF_TS;
import static tv.tiercast.relay.phone.PhoneCall.Kind.TS;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.relay.phone.PhoneConnection;
import tv.tiercast.relay.phone.TcpGauge;
import tv.tiercast.simulator.Machine;

class PhonesTest {
    private static final Ticket TICKET = ticket(7);
    private static final Ticket NEWER = ScriptedAgent.KEY.issue(
            7,
            Priority.STANDARD,
            TicketTerm.newBuilder()
                    .setIssuedUs(TICKET.claims().getIssuedUs() + 1)
                    .build(),
            "");

    private final RelayRig rig = new RelayRig();
    private final Machine first = rig.startRelay("first");

    @Test
    void aPhoneIsAdmittedAndSeesTheSlateWhileItIsParked() {
        Reply stream = call(TS, 2, TICKET);
        assertThat(stream.shownAfter(2_000)).isEqualTo(2);

        rig.agent.move(7, 0);
        assertThat(stream.shownAfter(4_000)).isEqualTo(RelayRig.SLATE);
        rig.agent.move(7, 1_000);
        assertThat(stream.shownAfter(4_000)).isEqualTo(2);
        assertThat(rig.agent.requests).containsExactly("7:2");
        assertUnbroken(stream.body);
    }

    @Test
    void aScrambledChannelComesAsTsAndIsRefusedAsHls() {
        rig.scramble(2);
        rig.run(3_000);
        assertThat(call(TS, 2, TICKET).shownAfter(2_000)).isEqualTo(2);

        Reply playlist = call(HLS_PLAYLIST, 2, ticket(8));
        assertThat(playlist.status).isEqualTo(403);
        assertThat(playlist.text()).contains("scrambled, which HLS cannot carry");
    }

    @Test
    void itKeepsItsPlaceForAWhileAndThenLeaves() {
        call(TS, 2, TICKET).open = false;
        rig.run(10_000);
        rig.agent.refusal = Reason.CUT_OFF;
        Reply again = call(TS, 2, TICKET);
        assertThat(again.shownAfter(2_000)).isEqualTo(2);

        again.open = false;
        rig.run(17_000);
        assertThat(rig.agent.requests).containsExactly("7:2", "7:0");
    }

    @Test
    void aRefusalForBudgetBringsTheSlateUntilThereIsRoom() {
        rig.agent.refusal = Reason.BUDGET;
        Reply stream = call(TS, 2, TICKET);
        assertThat(stream.shownAfter(5_000)).isEqualTo(RelayRig.SLATE);
        assertThat(RelayRig.markIn(stream.body.toByteArray())).isEqualTo(RelayRig.SLATE);

        rig.agent.refusal = null;
        assertThat(stream.shownAfter(7_000)).isEqualTo(2);
    }

    @Test
    void aRefusalThatWillLastIsAnError() {
        rig.addRow(9, "p1", Priority.STANDARD);
        assertThat(call(TS, 999, TICKET).status).isEqualTo(404);
        assertThat(call(TS, 2, ticket(9)).text()).contains("set-top box");
        assertThat(call(TS, 2, new SiteKey(3, ScriptedAgent.KEY.toMessage()).issue(7, Priority.BASIC, 0))
                        .text())
                .contains("for site 3");
        assertThat(rig.agent.requests).isEmpty();

        rig.agent.refusal = Reason.TICKET_EXPIRED;
        assertThat(call(TS, 2, TICKET).status).isEqualTo(403);
        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(403);
    }

    @Test
    void anExpiredTicketLeavesItsViewersStreamAlone() {
        Ticket expired = new SiteKey(0, ScriptedAgent.KEY.toMessage()).issue(TICKET.viewer(), Priority.STANDARD, 1);
        rig.agent.lapsedClaims = expired.claimBytes();
        call(TS, 2, TICKET);

        assertThat(call(TS, 2, expired).status).isEqualTo(403);
        assertThat(call(TS, 3, expired).status).isEqualTo(403);
        assertThat(rig.agent.requests).containsExactly(TICKET.viewer() + ":2");
    }

    @Test
    void aWrongTicketGetsNothingAndLeavesItsViewerAlone() {
        Ticket wrong = new SiteKey(0, MasterKeys.generate(1, () -> 2)).issue(7, Priority.STANDARD, 0);
        Reply stream = call(TS, 2, TICKET);

        for (PhoneCall.Kind kind : PhoneCall.Kind.values()) {
            assertThat(call(kind, 3, wrong).status).isEqualTo(403);
        }
        List<Reply> many =
                IntStream.range(0, 40).mapToObj(each -> send(TS, 3, 0, wrong)).toList();
        assertThat(stream.shownAfter(3_000)).isEqualTo(2);
        assertThat(many).filteredOn(each -> each.status == 429).hasSize(14);
        assertThat(rig.agent.requests).containsExactly("7:2");
    }

    @Test
    void withoutAnAgentOnlyAKnownTicketPlays() {
        call(TS, 2, TICKET);
        rig.agent.machine.kill();
        Reply stranger = call(TS, 2, ticket(8));

        assertThat(call(TS, 2, TICKET).shownAfter(2_000)).isEqualTo(2);
        assertThat(stranger.status).isEqualTo(503);
    }

    @Test
    void aViewerHasOneStreamAndAnOldPlayerCannotTakeItBack() {
        Reply stream = call(TS, 1, TICKET);
        call(HLS_START, 2, TICKET);
        assertThat(stream.open).isFalse();

        Reply newest = call(TS, 3, ScriptedAgent.KEY.issue(7, Priority.PREMIUM, 0));
        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(409);
        assertThat(newest.shownAfter(3_000)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"TS, 3", "HLS_START, 3", "HLS_START, 1"})
    void aChoiceThatMayBeOlderThanTheLastMustBeMadeAgain(PhoneCall.Kind kind, int last) {
        call(HLS_START, 1, TICKET);
        Reply late = new Reply();
        rig.run(100);
        call(HLS_START, last, TICKET);
        callOn(late, kind, 2);
        assertThat(late.status).isEqualTo(307);
        assertThat(rig.agent.channelOf(7)).isEqualTo(last);

        call(kind, 2, TICKET);
        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"TS", "HLS_START", "HLS_PLAYLIST"})
    void soMustOneThatMayBeOlderThanAnotherPlayers(PhoneCall.Kind kind) {
        Reply late = call(LIST_OF_HLS, 0, TICKET);
        rig.run(3_000);
        rig.agent.tune(7, 3);
        callOn(late, kind, 2);

        assertThat(late.status).isEqualTo(307);
        assertThat(rig.agent.requests).isEmpty();
    }

    @Test
    void aStreamThatIsOpenedAgainOnAnotherDeviceIsPlannedForThatOne() {
        call(HLS_START, 2, TICKET);
        rig.agent.refusal = Reason.CUT_OFF;
        rig.door.accept(new PhoneCall(HLS_START, 2, 0, TICKET, "tv", "https://relay", new Reply()));
        rig.run(100);
        rig.agent.move(7, 1_000);
        rig.run(1_000);
        rig.agent.refusal = null;
        rig.run(8_000);

        assertThat(rig.agent.devices).containsEntry(7L, "tv");
        assertThat(rig.agent.requests).containsExactly("7:2", "7:2", "7:2");
    }

    @Test
    void segmentsBeginWithTheTablesAndAKeyFrameAndJoinUp() {
        assertThat(call(HLS_START, 2, TICKET).text()).endsWith("2/live.m3u8?ticket=" + TICKET.toText() + "\n");
        rig.run(5_000);
        rig.agent.move(7, 0);
        rig.run(9_000);
        Reply playlist = call(HLS_PLAYLIST, 2, TICKET);
        List<Long> numbers = segmentsIn(playlist);
        List<ByteString> segments =
                numbers.stream().map(number -> segment(number).body).toList();

        assertThat(playlist.text()).contains("#EXT-X-MEDIA-SEQUENCE:" + numbers.get(0));
        assertThat(segments)
                .hasSizeGreaterThan(3)
                .extracting(ByteString::toByteArray)
                .allSatisfy(bytes -> {
                    assertThat(TsPackets.pid(bytes, 0)).isZero();
                    assertThat(TsPackets.pid(bytes, TsPackets.BYTES)).isEqualTo(PacedPlayer.MAP_PID);
                    assertThat(TsPackets.isRandomAccess(bytes, 2 * TsPackets.BYTES))
                            .isTrue();
                });
        assertUnbroken(ByteString.copyFrom(segments));
        assertThat(segment(numbers.get(0) - 1).status).isEqualTo(200);
        assertThat(segment(numbers.get(0) - 10).status).isEqualTo(404);
    }

    @Test
    void theNextRelayGoesOnWithThePlaylistAndGivesUpWhoeverDoesNotReturn() {
        rig.startRelay("second");
        call(HLS_START, 2, TICKET);
        call(TS, 3, ticket(8));
        rig.run(8_000);
        List<Long> before = segmentsIn(call(HLS_PLAYLIST, 2, TICKET));
        first.kill();
        rig.serving = "second";
        rig.run(4_000);
        long next = segmentsIn(call(HLS_PLAYLIST, 2, TICKET)).get(0);

        assertThat(next - before.get(before.size() - 1)).isBetween(1L, 3L);
        assertThat(RelayRig.markIn(segment(next).body.toByteArray())).isEqualTo(2);
        rig.run(13_000);
        assertThat(rig.agent.requests).containsExactly("7:2", "8:3", "8:0");
    }

    @Test
    void aReaderThatFallsBehindIsSentNothingUntilItHasCaughtUp() {
        Reply slow = call(TS, 2, TICKET);
        Reply other = call(TS, 2, ticket(8));
        slow.backlog = 16;
        rig.run(3_000);
        slow.body = ByteString.EMPTY;

        assertThat(other.shownAfter(20_000)).isEqualTo(2);
        assertThat(slow.body).isEmpty();
        slow.backlog = 0;
        assertThat(slow.shownAfter(3_000)).isEqualTo(2);
        assertThat(TsPackets.isRandomAccess(slow.body.toByteArray(), 2 * TsPackets.BYTES))
                .isTrue();
    }

    @Test
    void aPhoneKeepsItsSessionForAsLongAsItTakesOneSegment() {
        call(HLS_START, 2, TICKET);
        rig.run(8_000);
        Reply slow = segment(segmentsIn(call(HLS_PLAYLIST, 2, TICKET)).get(0));
        slow.taking = true;
        rig.run(40_000);
        assertThat(slow.open).isTrue();
        assertThat(rig.agent.requests).containsExactly("7:2");

        slow.taking = false;
        call(LIST_OF_HLS, 0, TICKET).taking = true;
        rig.run(17_000);
        assertThat(rig.agent.requests).containsExactly("7:2", "7:0");
    }

    @Test
    void theRelaysOwnPauseIsNoSilenceOfItsPhones() {
        call(HLS_START, 2, TICKET);
        first.pause();
        rig.run(20_000);
        first.resume();
        rig.run(10_000);
        assertThat(rig.agent.requests).containsExactly("7:2");

        rig.run(7_000);
        assertThat(rig.agent.requests).containsExactly("7:2", "7:0");
    }

    @Test
    void requestsConnectionsAndMemoryAreBounded() {
        call(LIST_OF_TS, 0, TICKET);
        List<Reply> many = IntStream.range(0, 40)
                .mapToObj(each -> send(LIST_OF_TS, 0, 0, TICKET))
                .toList();
        rig.run(10);
        assertThat(many).filteredOn(each -> each.status == 200).hasSize(31);
        assertThat(many).filteredOn(each -> each.open).hasSize(6);

        assertThat(call(HLS_START, RelayRig.HUGE_CHANNEL, ticket(8)).status).isEqualTo(200);
        assertThat(call(HLS_START, RelayRig.HUGE_CHANNEL, ticket(9)).status).isEqualTo(503);
        rig.run(1_000);
        assertThat(rig.faults).singleElement().asString().contains("turned phones away");
    }

    @Test
    void aHeadHasTheStatusOfItsGetAndLeavesTheStreamAlone() {
        Reply stream = call(TS, 2, TICKET);
        Ticket wrong = new SiteKey(0, MasterKeys.generate(1, () -> 2)).issue(7, Priority.STANDARD, 0);

        assertThat(List.of(
                        head(TS, 3, TICKET), head(TS, 999, TICKET), head(TS, 3, wrong), head(HLS_PLAYLIST, 3, TICKET)))
                .containsExactly(200, 404, 403, 409);
        assertThat(stream.shownAfter(2_000)).isEqualTo(2);
        assertThat(rig.agent.requests).containsExactly("7:2");
    }

    @Test
    void aListHasOnlyTheChannelsOfItsTicketsPackages() {
        rig.guide.putChannels(
                2,
                rig.guide.getChannelsOrThrow(2).toBuilder().addPackages("news").build());
        rig.run(1_000);
        Ticket news =
                ScriptedAgent.KEY.issue(7, Priority.STANDARD, TicketTerm.getDefaultInstance(), "", List.of("news"));

        assertThat(call(LIST_OF_TS, 0, news).text().lines().filter(line -> line.startsWith("https")))
                .containsExactly("https://relay/channels/2.ts?ticket=" + news.toText());
        assertThat(head(TS, 3, news)).isEqualTo(403);
    }

    @Test
    void aFirstPlaylistHasThreeSegmentsAndOneAfterAnOutageSaysThatItsTimesAreNew() {
        Reply first = call(HLS_PLAYLIST, 2, TICKET);
        rig.run(5_000);
        assertThat(segmentsIn(first)).hasSizeGreaterThanOrEqualTo(3);
        rig.run(20_000);
        Reply back = call(HLS_PLAYLIST, 2, TICKET);
        rig.run(5_000);

        assertThat(Long.parseLong(tag(back, "DISCONTINUITY-SEQUENCE")))
                .isGreaterThan(Long.parseLong(tag(first, "DISCONTINUITY-SEQUENCE")));
        assertThat(Duration.between(
                        Instant.parse(tag(first, "PROGRAM-DATE-TIME")), Instant.parse(tag(back, "PROGRAM-DATE-TIME"))))
                .isBetween(Duration.ofSeconds(25), Duration.ofSeconds(26));
    }

    @Test
    void aSegmentOutlastsItsPlaylistByThatPlaylistsLength() {
        call(HLS_START, 2, TICKET);
        rig.run(12_000);
        long oldest = segmentsIn(call(HLS_PLAYLIST, 2, TICKET)).get(0);
        rig.run(11_000);

        assertThat(segment(oldest).status).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void segmentsGoOnWhileThePicturesPauseAndRadioHasNone(boolean radio) {
        rig.guide.putChannels(
                2, rig.guide.getChannelsOrThrow(2).toBuilder().setRadio(radio).build());
        rig.run(1_000);
        call(HLS_START, 2, TICKET);
        rig.run(6_000);
        rig.damage.put(2, (data, at) -> data[at + 1] |= (byte) (TsPackets.pid(data, at) == 0x100 ? 0x80 : 0));
        long before = Iterables.getLast(segmentsIn(call(HLS_PLAYLIST, 2, TICKET)));
        rig.run(4_500);
        long after = Iterables.getLast(segmentsIn(call(HLS_PLAYLIST, 2, TICKET)));
        TierCache decoder = new TierCache(0);
        byte[] bytes = segment(before - 1).body.toByteArray();
        decoder.onDatagram(bytes, bytes.length, 0, 0);

        assertThat(after - before).isGreaterThanOrEqualTo(2);
        assertThat(decoder.program().hasPictures()).isEqualTo(!radio);
    }

    @Test
    void aChannelsNameStaysTextInTheList() {
        assertThat(call(LIST_OF_HLS, 0, TICKET).text().lines().limit(3))
                .containsExactly(
                        "#EXTM3U",
                        "#EXTINF:-1 tvg-chno=\"1\",'Télé' 1",
                        "https://relay/channels/1.m3u8?ticket=" + TICKET.toText());
    }

    @Test
    void aStreamGoesOnUnderTheNewestTicketThatAnyCallHasShown() {
        Reply stream = call(TS, 2, TICKET);
        rig.agent.move(7, 0);
        assertThat(stream.shownAfter(5_000)).isEqualTo(RelayRig.SLATE);
        call(LIST_OF_TS, 0, NEWER);
        rig.agent.move(7, 500);

        assertThat(stream.shownAfter(5_000)).isEqualTo(2);
    }

    @Test
    void aSessionThatAnotherPlayerHasTunedIsLeftToIt() {
        call(HLS_START, 2, TICKET);
        rig.agent.tune(7, 3);
        rig.run(2_000);

        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(409);
        rig.run(30_000);
        assertThat(rig.agent.requests).containsExactly("7:2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatItHasTunedToAChannelThatThePhoneWasRefused(boolean beforeTheRefusal) {
        call(TS, 2, TICKET);
        rig.agent.refusal = Reason.BUDGET;
        rig.agent.machine.pause();
        call(TS, 3, TICKET);
        Reply stream = call(TS, 2, TICKET);
        rig.agent.onRequest = beforeTheRefusal ? () -> rig.agent.tune(7, 3) : () -> {};
        rig.agent.machine.resume();
        rig.run(50);
        rig.agent.onRequest = () -> {};
        rig.agent.refusal = null;
        rig.agent.tune(7, 3);
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(3);
        assertThat(stream.open).isFalse();
    }

    @Test
    void soIsOneThatItHasBegunOnTheChannelOfThePhonesEndedSession() {
        call(TS, 2, TICKET);
        rig.agent.refusal = Reason.BUDGET;
        call(TS, 3, TICKET);
        rig.agent.tune(7, 0);
        rig.run(2_000);
        rig.agent.tune(7, 2);
        rig.agent.refusal = null;
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
    }

    @Test
    void soIsOneThatItHasTunedToTheSameChannel() {
        call(TS, 2, TICKET).open = false;
        rig.agent.tune(7, 2);
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
        assertThat(rig.agent.requests).containsExactly("7:2", "7:0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void soIsOneThatItHasTunedWhileNoRelayServed(int agentsPauseMs) {
        call(TS, 2, TICKET);
        rig.startRelay("second");
        rig.serving = "none";
        rig.run(1_000);
        rig.agent.tune(7, 3);
        rig.agent.machine.pause();
        rig.serving = "second";
        rig.run(agentsPauseMs);
        rig.agent.machine.resume();
        rig.run(30_000);

        assertThat(rig.agent.requests).containsExactly("7:2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStreamEndsOnceTheAgentNoLongerHonoursItsTicket(boolean retired) {
        Reply stream = call(TS, 2, TICKET);
        rig.run(3_000);
        rig.agent.keyRetired = retired;
        rig.agent.shutsOut = !retired;
        rig.run(6_000);

        assertThat(stream.open).isFalse();
    }

    @Test
    void aPhoneWhoseLeaveTheAgentNoLongerTakesIsForgotten() {
        call(TS, 2, TICKET).open = false;
        rig.agent.machine.pause();
        rig.run(17_000);
        rig.agent.keyRetired = true;
        rig.agent.machine.resume();
        rig.run(30_000);

        assertThat(call(LIST_OF_TS, 0, TICKET).status).isEqualTo(403);
    }

    @Test
    void neitherAnExpiredTicketNorARefusedOneEndsAnotherPlayersSession() {
        Ticket expired = ScriptedAgent.KEY.issue(7, Priority.STANDARD, 1);
        rig.agent.lapsedClaims = expired.claimBytes();
        rig.agent.tune(7, 3);
        rig.agent.refusal = Reason.NOT_ENTITLED;

        assertThat(call(TS, 3, expired).status).isEqualTo(403);
        assertThat(call(TS, 2, TICKET).status).isEqualTo(403);
        rig.run(30_000);
        assertThat(rig.agent.channelOf(7)).isEqualTo(3);
    }

    @Test
    void aPhoneThatIsRefusedAChannelKeepsItsLastForAWhile() {
        call(TS, 2, TICKET);
        rig.agent.refusal = Reason.NOT_ENTITLED;
        assertThat(call(TS, 3, TICKET).status).isEqualTo(403);

        rig.run(12_000);
        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
        rig.run(5_000);
        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void aKnownTicketThatTheAgentNoLongerTakesIsAnError() {
        call(LIST_OF_TS, 0, TICKET);
        rig.agent.keyRetired = true;
        Reply stream = call(TS, 2, TICKET);
        rig.run(5_000);

        assertThat(stream.status).isEqualTo(403);
    }

    @Test
    void aPhoneThatGoesOnAtTheNextRelayLeavesThoughTheLastMissedItsAdmission() {
        loseTheRelayDuringAChange();
        call(TS, 3, TICKET).open = false;
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void soDoesOneThatNeverCallsTheNextRelay() {
        loseTheRelayDuringAChange();
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void soDoesOneWhoseRelayDiesBeforeItsFirstRegularNote() {
        rig.startRelay("second");
        call(LIST_OF_TS, 0, TICKET);
        rig.agent.onRequest = () -> rig.world.after(Duration.ZERO, first::kill);
        call(TS, 2, TICKET);
        rig.agent.onRequest = () -> {};
        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
        rig.serving = "second";
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void soDoesOneWhoseChangeIsRefusedAsItsRelayDies() {
        call(TS, 2, TICKET);
        rig.startRelay("second");
        rig.agent.refusal = Reason.BUDGET;
        rig.agent.onRequest = () -> rig.world.after(Duration.ZERO, first::kill);
        call(TS, 3, TICKET);
        rig.agent.onRequest = () -> {};
        rig.serving = "second";
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void soDoesOneWhoseStreamHasEndedBeforeItsRelayDies() {
        call(TS, 2, TICKET);
        rig.startRelay("second");
        rig.agent.refusal = Reason.NOT_ENTITLED;
        assertThat(call(TS, 3, TICKET).status).isEqualTo(403);
        rig.run(2_000);
        first.kill();
        rig.serving = "second";
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void butAnotherPlayersLaterSessionOnThatChannelStays() {
        loseTheRelayDuringAChange();
        rig.agent.tune(7, 3);
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void aPhoneThatWasOnlyRefusedLeavesAnotherPlayersSessionAlone(boolean staysOpen, boolean relayDies) {
        rig.startRelay("second");
        rig.agent.refusal = Reason.BUDGET;
        call(TS, 2, TICKET).open = staysOpen;
        rig.run(2_000);
        rig.agent.tune(7, 1);
        rig.agent.refusal = null;
        if (relayDies) {
            first.kill();
            rig.serving = "second";
        }
        rig.run(40_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(1);
    }

    @Test
    void soDoesOneWhoseLastChannelHasBeenGivenUp() {
        call(TS, 1, TICKET);
        rig.agent.refusal = Reason.BUDGET;
        Reply refused = call(TS, 2, TICKET);
        rig.run(20_000);
        assertThat(rig.agent.channelOf(7)).isZero();
        refused.open = false;
        rig.agent.tune(7, 2);
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isEqualTo(2);
    }

    @Test
    void nothingIsAskedForAPhoneThatHasBeenClosed() {
        rig.agent.refusal = Reason.BUDGET;
        call(TS, 2, TICKET).open = false;
        rig.run(500);
        rig.agent.requests.clear();
        rig.run(30_000);

        assertThat(rig.agent.requests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aPlaylistThatWasOpenedJustBeforeATakeoverPlaysOn(int channel) {
        call(TS, 2, TICKET);
        rig.startRelay("second");
        rig.run(250); // between two regular notes
        send(HLS_START, channel, 0, TICKET);
        rig.run(10);
        first.kill();
        rig.serving = "second";
        rig.run(8_000);

        assertThat(call(HLS_PLAYLIST, channel, TICKET).status).isEqualTo(200);
    }

    @Test
    void aPlaceFromOldNotesEndsWithARefusalThatBringsNone() {
        call(HLS_START, 2, TICKET);
        rig.startRelay("second");
        first.kill();
        rig.agent.forget(7);
        rig.agent.refusal = Reason.STOPPED;
        rig.serving = "second";
        rig.run(8_000);

        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(403);
    }

    @Test
    void aRelayThatStandsInKnowsThePhones() {
        call(HLS_START, 2, TICKET);
        rig.agent.lapsedClaims = TICKET.claimBytes();
        rig.startRelay("second");
        rig.answersBeats = false;
        first.kill();
        rig.run(8_000);
        Reply playlist = call(HLS_PLAYLIST, 2, TICKET);
        rig.run(10_000);

        assertThat(playlist.status).isEqualTo(200);
        assertThat(rig.agent.requests).containsExactly("7:2");
    }

    @Test
    void afterARestartOfTheMachineAnExpiredTicketWatchesOnAndAClosedPhoneLeaves() {
        call(HLS_START, 2, TICKET);
        call(TS, 3, ticket(8)).open = false;
        rig.agent.lapsedClaims = TICKET.claimBytes();
        rig.startRelay("second");
        first.kill();
        rig.forgetNotes();
        rig.serving = "second";
        rig.run(8_000);
        Reply playlist = call(HLS_PLAYLIST, 2, TICKET);
        rig.run(10_000);

        assertThat(playlist.status).isEqualTo(200);
        assertThat(rig.agent.requests).containsExactly("7:2", "8:3", "8:0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRequestOutlivesACrashOfTheMachineThatFollowsAtOnce(boolean changes) {
        call(changes ? HLS_START : LIST_OF_HLS, 2, TICKET);
        rig.startRelay("second");
        rig.run(250); // between two regular notes
        rig.agent.onRequest = () -> rig.world.after(Duration.ZERO, first::kill);
        call(HLS_START, 3, TICKET);
        rig.agent.onRequest = () -> {};
        assertThat(rig.agent.channelOf(7)).isEqualTo(3);
        rig.forgetNotes();
        rig.serving = "second";
        rig.run(2_000);
        if (changes) {
            Reply playlist = call(HLS_PLAYLIST, 3, TICKET);
            rig.run(8_000);
            assertThat(playlist.status).isEqualTo(200);
        }
        rig.run(30_000);

        assertThat(rig.agent.channelOf(7)).isZero();
    }

    @Test
    void aRequestIsNotSentUntilItsNoteIsSavedNorIfThePhoneHasMovedOnByThen() {
        call(TS, 2, TICKET);
        rig.diskHangs = true;
        call(TS, 3, TICKET);
        rig.run(12_000);
        call(TS, 1, TICKET);
        assertThat(rig.agent.requests).containsExactly("7:2");

        rig.diskHangs = false;
        rig.run(500);
        assertThat(rig.agent.requests).containsExactly("7:2", "7:1");
    }

    @Test
    void aStreamsOlderTicketNeedsNoAgentAndWorksUntilItEnds() {
        call(HLS_START, 2, TICKET);
        call(LIST_OF_HLS, 0, NEWER);
        rig.run(8_000);
        rig.agent.machine.pause();
        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(200);

        rig.agent.lapsedClaims = TICKET.claimBytes();
        rig.agent.machine.resume();
        rig.run(100);
        assertThat(call(HLS_PLAYLIST, 2, TICKET).status).isEqualTo(403);
    }

    @Test
    void aStreamGoesBackToItsOwnTicketWhenANewerOneIsShutOut() {
        Reply stream = call(TS, 2, TICKET);
        call(LIST_OF_TS, 0, NEWER);
        rig.agent.lapsedClaims = NEWER.claimBytes();
        rig.agent.shutsOut = true;

        assertThat(stream.shownAfter(8_000)).isEqualTo(2);
        assertThat(stream.open).isTrue();
    }

    @Test
    void callsForTheListKeepNeitherASessionNorAnExpiredTicketAlive() {
        call(TS, 2, TICKET).open = false;
        rig.agent.lapsedClaims = TICKET.claimBytes();
        for (int round = 0; round < 5; round++) {
            rig.run(4_000);
            call(LIST_OF_TS, 0, TICKET);
        }

        assertThat(rig.agent.channelOf(7)).isZero();
        assertThat(call(LIST_OF_TS, 0, TICKET).status).isEqualTo(403);
    }

    private void loseTheRelayDuringAChange() {
        call(TS, 2, TICKET);
        rig.startRelay("second");
        rig.agent.machine.pause();
        call(TS, 3, TICKET);
        rig.run(1_000);
        first.kill();
        rig.agent.machine.resume();
        rig.run(100);
        assertThat(rig.agent.channelOf(7)).isEqualTo(3);
        rig.serving = "second";
        rig.run(3_000);
    }

    private static Ticket ticket(long viewer) {
        return ScriptedAgent.KEY.issue(viewer, Priority.STANDARD, 0);
    }

    private Reply call(PhoneCall.Kind kind, int channel, Ticket ticket) {
        Reply reply = send(kind, channel, 0, ticket);
        rig.run(500);
        return reply;
    }

    private int head(PhoneCall.Kind kind, int channel, Ticket ticket) {
        Reply reply = new Reply();
        reply.head = true;
        rig.door.accept(new PhoneCall(kind, channel, 0, ticket, "phone", "https://relay", reply));
        rig.run(500);
        return reply.status;
    }

    private static String tag(Reply playlist, String name) {
        return playlist.text().replaceFirst("(?s).*?#EXT-X-" + name + ":(\\S+).*", "$1");
    }

    private void callOn(Reply connection, PhoneCall.Kind kind, int channel) {
        connection.calledNanos = nowNanos();
        rig.door.accept(new PhoneCall(kind, channel, 0, TICKET, "phone", "https://relay", connection));
        rig.run(500);
    }

    private long nowNanos() {
        return rig.world.nowMs() * 1_000_000;
    }

    private Reply segment(long number) {
        Reply reply = send(HLS_SEGMENT, 2, number, TICKET);
        rig.run(10);
        return reply;
    }

    private Reply send(PhoneCall.Kind kind, int channel, long segment, Ticket ticket) {
        Reply reply = new Reply();
        rig.door.accept(new PhoneCall(kind, channel, segment, ticket, "phone", "https://relay", reply));
        return reply;
    }

    private static List<Long> segmentsIn(Reply playlist) {
        return Pattern.compile("(?m)^(\\d+)\\.ts")
                .matcher(playlist.text())
                .results()
                .map(found -> Long.parseLong(found.group(1)))
                .toList();
    }

    private static void assertUnbroken(ByteString stream) {
        byte[] bytes = stream.toByteArray();
        Map<Integer, Integer> counts = new HashMap<>();
        for (int at = 0; at < bytes.length; at += TsPackets.BYTES) {
            if (TsPackets.hasContent(bytes, at)) {
                int count = TsPackets.continuity(bytes, at);
                assertThat(counts.put(TsPackets.pid(bytes, at), count)).isIn(null, (count - 1) & 0xF);
            }
        }
    }

    private final class Reply implements PhoneConnection {
        int status;
        ByteString body = ByteString.EMPTY;
        int backlog;
        boolean open = true;
        boolean taking;
        boolean head;
        final long openedNanos = nowNanos();
        long calledNanos = openedNanos;

        String text() {
            return body.toStringUtf8();
        }

        /** The channel, or the slate, in the last second of that time. */
        int shownAfter(long ms) {
            rig.run(ms - 1_000);
            int from = body.size();
            rig.run(1_000);
            assertThat(body.size()).isGreaterThan(from);
            return RelayRig.markIn(body.substring(from).toByteArray());
        }

        @Override
        public String host() {
            return "192.0.2.9";
        }

        @Override
        public void belongTo(TcpGauge gauge) {}

        @Override
        public void answer(String type, ByteString bytes) {
            stream(bytes);
        }

        @Override
        public void refuse(int code, String why) {
            status = code;
            body = ByteString.copyFromUtf8(why);
        }

        @Override
        public void stream(ByteString burst) {
            status = 200;
            body = body.concat(burst);
        }

        @Override
        public void askAgain() {
            status = 307;
            open = false;
        }

        @Override
        public long idleSinceNanos() {
            return openedNanos;
        }

        @Override
        public long calledNanos() {
            return calledNanos;
        }

        @Override
        public boolean wantsOnlyHead() {
            return head;
        }

        @Override
        public int backlog() {
            return backlog;
        }

        @Override
        public boolean hasTakenMore() {
            return taking;
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
