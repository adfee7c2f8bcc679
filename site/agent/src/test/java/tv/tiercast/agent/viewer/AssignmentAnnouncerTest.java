package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.viewer.AssignmentAnnouncer.TELLINGS_PER_TURN;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Allowance;

class AssignmentAnnouncerTest {
    private static final long WEB_PLAYER = 7;
    private static final int VIEWERS = 3 * TELLINGS_PER_TURN + 5;

    private final List<Long> told = new ArrayList<>();
    private final List<Long> called = new ArrayList<>();
    private boolean woken;
    private boolean congested;
    private final Allowance repeats = new Allowance(10_000, 500);
    private final AssignmentAnnouncer announcer = new AssignmentAnnouncer(() -> woken = true, repeats);
    private final List<Session> sessions =
            LongStream.range(0, VIEWERS).mapToObj(this::watching).toList();

    @Test
    void aLargeMoveIsToldInTurnsAndOnceToEach() {
        sessions.forEach(this::move);
        announcer.tell(1000);
        assertThat(told).hasSize(TELLINGS_PER_TURN);
        finish(1000);
        assertThat(told).hasSize(VIEWERS).doesNotHaveDuplicates();
    }

    @Test
    void viewersThatMayBeDarkWaitWhileThePortIsCongested() {
        sessions.forEach(this::move);
        congested = true;
        announcer.tell(60_000);
        finish(60_000);
        assertThat(told).isEmpty();

        congested = false;
        announcer.tell(61_000);
        finish(61_000);
        assertThat(told).hasSize(VIEWERS);
    }

    @Test
    void aViewerMovedAgainBetweenTurnsIsToldAgain() {
        sessions.forEach(this::move);
        announcer.tell(1000);
        move(sessions.get(0));
        finish(1000);
        announcer.tell(1001);
        assertThat(told).hasSize(VIEWERS + 1).endsWith(0L);
    }

    @Test
    void repeatsWaitForTheLanesAllowanceAndNewMovesDoNot() {
        sessions.forEach(this::move);
        announcer.tell(1000);
        finish(1000);
        repeats.draw(6_000, 2000);
        told.clear();

        move(sessions.get(9));
        announcer.tell(2000);
        finish(2000);
        assertThat(told).containsExactly(9L);

        announcer.tell(2110);
        finish(2110);
        assertThat(told).hasSizeBetween(100, 103);
    }

    @Test
    void onlyThoseThatHaveNotConfirmedAreToldAgain() {
        sessions.forEach(this::move);
        announcer.tell(1000);
        finish(1000);
        for (long nowMs : List.of(2000L, 4000L)) {
            sessions.stream().filter(each -> each.viewer % 3 == 0).forEach(each -> each.setHeldNumber(each.number()));
            told.clear();
            announcer.tell(nowMs);
            finish(nowMs);
            assertThat(told)
                    .containsExactlyElementsOf(LongStream.range(0, VIEWERS)
                            .filter(viewer -> viewer % 3 != 0)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void anAssignmentThatWentWithAnAnswerIsRepeatedLater() {
        Session session = sessions.get(0);
        move(session);
        announcer.send(
                session,
                session.endpoint(),
                ToViewer.newBuilder().setAnswer(Answer.newBuilder().setOutcome(Answer.Outcome.ADMITTED)),
                1000);
        announcer.tell(1399);
        assertThat(told).hasSize(1);
        announcer.tell(1400);
        assertThat(told).hasSize(2);
    }

    @Test
    void aSiteThatIsLostBetweenTurnsTellsNobodyMore() {
        sessions.forEach(this::move);
        announcer.tell(1000);
        announcer.clear();
        finish(1000);
        assertThat(told).hasSize(TELLINGS_PER_TURN);
    }

    @Test
    void aNewOwnerCallsOnlyWebPlayersWithItsFirstNotice() {
        announcer.summonWith(Redirect.newBuilder().setAddress("here:1").build());
        sessions.forEach(session -> session.away = true);
        sessions.forEach(this::move);
        announcer.tell(1000);
        finish(1000);
        assertThat(told).hasSize(VIEWERS);
        assertThat(called).containsExactly(WEB_PLAYER);
    }

    @Test
    void aNewNumberIsToldEvenIfOnlyTheLastOwnerHadToTellTheMoveBeforeIt() {
        Session session = sessions.get(0);
        session.away = true;
        move(session);
        session.away = false;

        renumber(session, 1_000);
        announcer.tell(2_000);
        assertThat(told).isEmpty();
        announcer.tell(2_500);
        assertThat(told).containsExactly(0L);
    }

    @Test
    void butItDoesNotPutOffTheRepeatOfAMove() {
        move(sessions.get(0));
        announcer.tell(1_000);

        renumber(sessions.get(0), 1_000);
        announcer.tell(1_000 + AssignmentAnnouncer.FIRST_REPEAT_MS);
        assertThat(told).containsExactly(0L, 0L);
    }

    private void renumber(Session unconfirmed, long nowMs) {
        unconfirmed.setNumber(unconfirmed.number() + 1);
        announcer.oweNumber(unconfirmed, false, nowMs);
    }

    private void finish(long nowMs) {
        while (woken) {
            woken = false;
            announcer.tell(nowMs);
        }
    }

    @Test
    void aNewNumberAloneIsLeftToTheCallOfAViewerThatIsAway() {
        announcer.summonWith(Redirect.getDefaultInstance());
        for (Session session : sessions.subList(0, 10)) {
            session.away = session.viewer != 3;
            session.setNumber(1);
            announcer.oweNumber(session, true, 1000);
        }

        announcer.tell(2500);

        assertThat(told).containsExactly(3L, WEB_PLAYER);
    }

    private void move(Session session) {
        session.setNumber(session.number() + 1);
        announcer.owe(session);
    }

    private Session watching(long viewer) {
        Session session = new Session(viewer, 0, new Keyring(0, () -> 0), ticketed -> {});
        session.setTier(1, 0);
        session.offer(
                new Credential(new DatagramKey(1, 2), Priority.STANDARD, 1, 0, 0, "", false, List.of()),
                new ViewerEndpoint() {
                    @Override
                    public void send(ToViewer message) {
                        told.add(viewer);
                        if (message.hasRedirect()) {
                            called.add(viewer);
                        }
                    }

                    @Override
                    public boolean isCongested() {
                        return congested;
                    }

                    @Override
                    public boolean isLossless() {
                        return viewer == WEB_PLAYER;
                    }

                    @Override
                    public long fingerprint() {
                        return viewer;
                    }
                });
        return session;
    }
}
