package tv.tiercast.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Answer.Outcome;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Tick;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Address;

class ViewerSessionTest implements SessionHost {
    static final Ticket TICKET =
            SiteKey.derive(MasterKeys.generate(1, () -> 7), 3).issue(42, Priority.STANDARD, 0);

    private final byte[] buffer = new byte[Datagrams.MAX_BYTES];
    private final ViewerSession session = new ViewerSession(TICKET, "tv", this);
    private final List<FromViewer> sent = new ArrayList<>();
    private final List<Long> sentAtMs = new ArrayList<>();
    private final List<Object> told = new ArrayList<>();
    private final TreeSet<Long> wakes = new TreeSet<>();
    private long nowUs = -5_000_000;
    private long nonces;
    private boolean hasStandby;
    private int checkIns;

    @Test
    void aNewAgentIsAskedAsOftenAsTheFirstWas() {
        ask();
        passMs(60_000);
        identify();
        welcome(12, 20);
        sent.clear();
        passMs(500);
        assertThat(sent).filteredOn(FromViewer::hasRequest).hasSize(5);
    }

    @Test
    void joinsAfterAWelcomeAndConfirmsItsAssignment() {
        session.measured(nowUs, 9_000, Measurement.UNKNOWN, 0, 0);
        session.request(7, nowUs);
        assertThat(last().getHello().getClaims()).isEqualTo(TICKET.claimBytes());

        welcome(11, 60_000);
        Request request = last().getRequest();
        assertThat(request.getChannel()).isEqualTo(7);
        assertThat(request.getMadeUnder()).isEqualTo(11);
        assertThat(request.getId()).isEqualTo(60_000_000);
        assertThat(request.getReport().getBandwidthKbps()).isEqualTo(9_000);

        Answer admitted = answer(request, Outcome.ADMITTED, Reason.REQUESTED);
        hear(ToViewer.newBuilder().setAnswer(admitted).setAssignment(assignment(5, 4_500)));
        assertThat(told).containsExactly(assignment(5, 4_500), admitted);
        assertThat(last().hasConfirm()).isTrue();
        assertThat(last().getHeldNumber()).isEqualTo(5);
        assertThat(session.busy()).isFalse();
    }

    @Test
    void repeatsTheSameRequestWithGrowingPausesUntilItIsSettled() {
        Request request = ask();
        long firstMs = nowUs / 1_000;
        sent.clear();
        sentAtMs.clear();
        passMs(3_000);
        assertThat(sentAtMs).map(ms -> ms - firstMs).containsExactly(30L, 60L, 120L, 240L, 480L, 960L, 1920L, 2880L);
        assertThat(sent).map(FromViewer::getRequest).containsOnly(request);
        assertThat(told).isEmpty();

        hear(ToViewer.newBuilder().setAnswer(answer(request, Outcome.REFUSED, Reason.BUDGET)));
        passMs(3_000);
        assertThat(sent).hasSize(8);
        assertThat(told).hasSize(1);
    }

    @Test
    void aSlowReplyOfLongAgoDoesNotPutOffTheNextRetry() {
        Request slow = ask();
        passMs(1_000);
        hear(ToViewer.newBuilder().setAnswer(answer(slow, Outcome.ADMITTED, Reason.REQUESTED)));
        passMs(3_000);
        session.request(8, nowUs);
        sent.clear();
        passMs(30);
        assertThat(sent).hasSize(1);
    }

    @Test
    void asksTheNewAgentAboutTheOldRequestBeforeMakingANewOne() {
        Request old = ask();
        identify();
        welcome(12, 20);
        assertThat(last().getClockId()).isEqualTo(12);
        assertThat(last().getRequest().getMadeUnder()).isEqualTo(11);

        hear(ToViewer.newBuilder().setAnswer(answer(old, Outcome.REFUSED, Reason.AGENT_CHANGED)));
        assertThat(last().getRequest().getMadeUnder()).isEqualTo(12);
        assertThat(last().getRequest().getId()).isEqualTo(20_000);
        assertThat(last().getRequest().getChannel()).isEqualTo(old.getChannel());

        hear(ToViewer.newBuilder().setAnswer(answer(old, Outcome.REFUSED, Reason.AGENT_CHANGED)));
        assertThat(told).isEmpty();
        assertThat(session.busy()).isTrue();
    }

    @Test
    void requestsInOneMicrosecondStillHaveRisingIds() {
        Request first = ask();
        hear(ToViewer.newBuilder().setAnswer(answer(first, Outcome.ADMITTED, Reason.REQUESTED)));
        session.request(8, nowUs);
        assertThat(last().getRequest().getId()).isGreaterThan(first.getId());
    }

    @Test
    void theNewestAssignmentWinsAndRepeatsAreConfirmedAgain() {
        ask();
        sent.clear();
        for (long number : new long[] {2, 1, 2}) {
            hear(ToViewer.newBuilder().setAssignment(assignment(number, 400 * (int) number)));
        }
        assertThat(told).containsExactly(assignment(2, 800));
        assertThat(sent).map(FromViewer::getHeldNumber).containsExactly(2L, 2L, 2L);
    }

    @Test
    void aSpareCopyIsConfirmedOnlyIfItIsNews() {
        ask();
        sent.clear();
        for (long number : new long[] {2, 2, 1}) {
            hear(ToViewer.newBuilder().setAssignment(assignment(number, 400)).setSpareCopy(true));
        }
        assertThat(told).containsExactly(assignment(2, 400));
        assertThat(sent).map(FromViewer::getHeldNumber).containsExactly(2L);
    }

    @Test
    void ignoresForgedDamagedAndReplayedDatagrams() {
        ask();
        long oldNonce = nonces;
        byte[] data = new byte[Datagrams.MAX_BYTES];
        ToViewer move = ToViewer.newBuilder().setAssignment(assignment(9, 400)).build();
        session.onDatagram(data, Datagrams.write(data, 3, 42, move, new DatagramKey(1, 2)), nowUs);
        int length = Datagrams.write(data, 3, 42, move, TICKET.key());
        for (int cut = 0; cut < length; cut++) {
            session.onDatagram(data, cut, nowUs);
        }
        assertThat(told).isEmpty();

        identify();
        hear(ToViewer.newBuilder()
                .setWelcome(Welcome.newBuilder().setNonce(oldNonce).setClockId(99)));
        assertThat(report().getClockId()).isEqualTo(11);
    }

    @Test
    void aRequestWhoseOutcomeNobodyWillEverKnowIsGivenUp() {
        Request request = ask();
        hear(ToViewer.newBuilder().setAnswer(answer(request, Outcome.PENDING, Reason.TOO_OLD)));
        sent.clear();
        passMs(10_000);

        assertThat(session.busy()).isFalse();
        assertThat(sent).noneMatch(FromViewer::hasRequest);
    }

    @Test
    void aPendingRequestIsRepeatedRarelyAndNeverToTheStandby() {
        hasStandby = true;
        Request request = ask();
        long firstMs = nowUs / 1_000;
        sentAtMs.clear();
        for (int step = 0; step < 3_000; step++) {
            hear(ToViewer.newBuilder().setAnswer(answer(request, Outcome.PENDING, Reason.REASON_UNSPECIFIED)));
            passMs(10);
        }
        assertThat(sentAtMs).map(ms -> ms - firstMs).containsExactly(480L, 960L, 1920L, 3840L, 7680L, 15360L, 23360L);
        assertThat(checkIns).isZero();
        assertThat(told).isEmpty();
    }

    @Test
    void aViewerThatHearsNothingBacksOffUntilItsAgentCalls() {
        hasStandby = true;
        session.request(7, nowUs);
        passMs(30_000);
        sent.clear();
        checkIns = 0;
        passMs(80_000);
        assertThat(sent).hasSize(40);
        assertThat(checkIns).isBetween(3, 5);

        sent.clear();
        while (sent.isEmpty()) {
            passMs(10);
        }
        passMs(1_000);
        identify();
        identify();
        assertThat(sent).hasSize(2);
    }

    @Test
    void theFirstPauseFollowsTheAgentsLastReply() {
        Request request = ask();
        List<Integer> retries = new ArrayList<>();
        for (long replyMs : new long[] {700, 700, 700, 5, 700}) {
            sent.clear();
            passMs(replyMs - 1);
            retries.add(sent.size());
            nowUs += 1_000;
            hear(ToViewer.newBuilder().setAnswer(answer(request, Outcome.ADMITTED, Reason.REQUESTED)));
            session.request(8, nowUs);
            request = last().getRequest();
        }
        assertThat(retries).containsExactly(5, 2, 0, 0, 5);
    }

    @Test
    void aNewAgentGetsOnlyHellosUntilItHasWelcomedTheViewer() {
        Request request = ask();
        sent.clear();
        for (int second = 0; second < 3; second++) {
            hear(ToViewer.newBuilder()
                    .setAssignment(assignment(2, 800))
                    .setRedirect(Redirect.newBuilder().setEpoch(4).setAddress("127.0.0.1:7004")));
            passMs(1_000);
        }
        assertThat(sent).isNotEmpty().allMatch(FromViewer::hasHello);

        welcome(12, 20);
        assertThat(last().getRequest().getId()).isEqualTo(request.getId());
    }

    @Test
    void manyIdentifiesCostOneHello() {
        ask();
        sent.clear();
        identify();
        identify();
        assertThat(sent).hasSize(1);
    }

    @Test
    void reportsAreDatedInSiteTimeAndNeverAhead() {
        ask();
        nowUs += 100_000_000;
        assertThat(report().getReport())
                .isEqualTo(Report.newBuilder()
                        .setMeasuredMs(160_000 - 20)
                        .setBandwidthKbps(0)
                        .setReceivedKbps(4_500)
                        .setLossPpm(1_000_000)
                        .setBurstPackets(3)
                        .setNotBeforeMs(60_000 + 100_000 * 12 / 13)
                        .build());
    }

    @Test
    void onlyANewTickOfItsOwnClockDatesItsReportsLater() {
        ask();
        nowUs += 13_000_000;
        hear(ToViewer.newBuilder().setTick(Tick.newBuilder().setClockId(12).setNowMs(72_900)));
        hear(ToViewer.newBuilder().setTick(Tick.newBuilder().setClockId(11).setNowMs(61_000)));
        assertThat(report().getReport().getNotBeforeMs()).isEqualTo(72_000);

        hear(ToViewer.newBuilder().setTick(Tick.newBuilder().setClockId(11).setNowMs(72_900)));
        assertThat(report().getReport().getNotBeforeMs()).isEqualTo(72_900);
    }

    @Test
    void asksForTheClockAgainAndKeepsTheBetterEstimate() {
        hear(ToViewer.newBuilder().setAnswer(answer(ask(), Outcome.ADMITTED, Reason.REQUESTED)));
        nowUs += 400_000_000;
        long beforeMs = report().getReport().getMeasuredMs();
        assertThat(last().hasHello()).isTrue();
        nowUs += 3_000_000;
        welcome(11, beforeMs);
        assertThat(report().getReport().getMeasuredMs()).isEqualTo(beforeMs + 2_999);
    }

    @Test
    void setsItsEstimateBackWhenAWelcomeShowsThatItIsAhead() {
        ask();
        identify();
        welcome(11, 59_700);
        assertThat(report().getReport().getMeasuredMs()).isEqualTo(59_700);
    }

    @Test
    void anAgentThatIsNeverSatisfiedGetsTenHellosASecond() {
        hear(ToViewer.newBuilder().setAnswer(answer(ask(), Outcome.ADMITTED, Reason.REQUESTED)));
        sent.clear();
        for (int ms = 0; ms < 999; ms++) {
            identify();
            if (last().hasHello()) {
                welcome(11, 60_000);
            }
            passMs(1);
        }
        assertThat(sent).filteredOn(FromViewer::hasHello).hasSize(10);
    }

    @Test
    void followsOnlyNewerRedirects() {
        ask();
        for (int epoch : new int[] {4, 3, 4}) {
            hear(ToViewer.newBuilder()
                    .setRedirect(Redirect.newBuilder().setEpoch(epoch).setAddress("127.0.0.1:700" + epoch)));
        }
        assertThat(told).containsExactly(Address.loopback(7004));
        assertThat(last().hasHello()).isTrue();
    }

    @Test
    void aCallWithAWelcomeNeedsNoHelloAndItsRepeatSetsNoClock() {
        Request open = ask();
        hear(call(2, 12, 1_000));
        assertThat(last().hasHello()).as("it knew no epoch to judge that by").isTrue();
        welcome(12, 2_000);
        sent.clear();

        hear(call(3, 13, 90_000));
        assertThat(sent).map(FromViewer::getClockId).containsExactly(13L, 13L);
        assertThat(sent.get(0).getConfirm().getSentMs()).isEqualTo(90_000);
        assertThat(last().getRequest()).isEqualTo(open);

        nowUs += 5_000_000;
        hear(call(3, 13, 90_000));
        assertThat(report().getReport().getMeasuredMs()).isEqualTo(94_999);
    }

    @Test
    void aViewerThatHasSleptReadsTheClockItself() {
        ask();
        hear(call(2, 12, 1_000));
        welcome(12, 2_000);
        session.onWake(nowUs);
        sent.clear();
        hear(call(3, 13, 90_000));
        assertThat(sent).singleElement().matches(FromViewer::hasHello);
    }

    @Test
    void anOpenRequestIsRepeatedAtLeastEveryTwoSeconds() {
        ask();
        passMs(30_000);
        sent.clear();
        passMs(20_000);
        assertThat(sent).filteredOn(FromViewer::hasRequest).hasSize(10);
    }

    @Override
    public byte[] buffer() {
        return buffer;
    }

    @Override
    public void send(int length) {
        sent.add(read(length));
        sentAtMs.add(nowUs / 1_000);
    }

    @Override
    public boolean hasStandby() {
        return hasStandby;
    }

    @Override
    public void sendToStandbys(int count, int length) {
        checkIns++;
    }

    @Override
    public long nonce() {
        return ++nonces;
    }

    @Override
    public void wakeAt(long atUs) {
        wakes.add(atUs);
    }

    @Override
    public void onAssignment(Assignment assignment) {
        told.add(assignment);
    }

    @Override
    public void onSettled(Answer answer) {
        told.add(answer);
    }

    @Override
    public void onRedirect(Address agent) {
        told.add(agent);
    }

    private Request ask() {
        session.request(7, nowUs);
        welcome(11, 60_000);
        return last().getRequest();
    }

    private FromViewer report() {
        session.measured(nowUs, 0, 4_500, 1_000_000, 3);
        return read(session.writeReport(buffer));
    }

    private FromViewer read(int length) {
        assertThat(Datagrams.verify(TICKET.key(), buffer, length)).isTrue();
        return Datagrams.readFromViewer(buffer, length);
    }

    private void passMs(long ms) {
        long untilUs = nowUs + ms * 1_000;
        while (!wakes.isEmpty() && wakes.first() <= untilUs) {
            nowUs = wakes.pollFirst();
            session.onTimer(nowUs);
        }
        nowUs = untilUs;
    }

    private void welcome(long clockId, long nowMs) {
        hear(ToViewer.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setNonce(nonces)
                        .setClockId(clockId)
                        .setNowMs(nowMs)));
    }

    private void identify() {
        byte[] data = new byte[Datagrams.MAX_BYTES];
        session.onDatagram(data, Datagrams.writeIdentify(data, 3, 42, Identify.Cause.WRONG_CLOCK), nowUs);
    }

    private void hear(ToViewer.Builder message) {
        byte[] data = new byte[Datagrams.MAX_BYTES];
        session.onDatagram(data, Datagrams.write(data, 3, 42, message.build(), TICKET.key()), nowUs);
    }

    private FromViewer last() {
        return sent.get(sent.size() - 1);
    }

    private static ToViewer.Builder call(long epoch, long clockId, long nowMs) {
        return ToViewer.newBuilder()
                .setRedirect(Redirect.newBuilder()
                        .setEpoch(epoch)
                        .setAddress("127.0.0.1:700" + epoch)
                        .setWelcome(Welcome.newBuilder()
                                .setEpoch(epoch)
                                .setClockId(clockId)
                                .setNowMs(nowMs)));
    }

    private static Answer answer(Request request, Outcome outcome, Reason reason) {
        return Answer.newBuilder()
                .setMadeUnder(request.getMadeUnder())
                .setId(request.getId())
                .setOutcome(outcome)
                .setReason(reason)
                .build();
    }

    private static Assignment assignment(long number, int kbps) {
        return Assignment.newBuilder()
                .setNumber(number)
                .setChannel(7)
                .setKbps(kbps)
                .build();
    }
}
