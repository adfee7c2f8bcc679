package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionTableTest {
    private final SessionTable table = new SessionTable();

    @Test
    void aSessionKeepsItsFieldsWhileTheTableGrowsAndClosesUp() {
        List<Session> sessions = IntStream.range(1, 200).mapToObj(this::add).toList();
        table.removeIf(session -> session.viewer % 3 == 0);
        IntStream.range(200, 300).forEach(this::add);

        sessions.forEach(session -> assertFields(session, session.viewer));
        for (int viewer = 1; viewer < 300; viewer++) {
            if (viewer < 200 && viewer % 3 == 0) {
                assertThat(table.find(viewer)).isNull();
            } else {
                assertFields(table.row(table.slotOf(viewer)), viewer);
                assertThat(table.find(viewer)).extracting(Session::viewer).isEqualTo((long) viewer);
            }
        }
    }

    @Test
    void aSessionAndItsRowAreTheSameFields() {
        Session session = add(7);
        session.onRequest(true);
        table.row(0).setContactChanged(true);

        assertThat(table.row(0).isUnlisted()).isTrue();
        assertThat(table.row(0).requestUnderWay()).isTrue();
        assertThat(session.contactChanged()).isTrue();
        assertFields(session, 7);
    }

    private Session add(int viewer) {
        Session session = new Session(viewer, 0, new Keyring(0, () -> 0), ticketed -> {});
        session.setTier(viewer, Integer.MAX_VALUE - viewer);
        table.add(session);
        session.setRank(viewer % 4);
        session.filter().restoreSilence(viewer);
        return session;
    }

    private static void assertFields(SessionRow row, long viewer) {
        assertThat(row.viewer()).isEqualTo(viewer);
        assertThat(row.channel()).isEqualTo(viewer);
        assertThat(row.kbps()).isEqualTo(Integer.MAX_VALUE - viewer);
        assertThat(row.rank()).isEqualTo(viewer % 4);
        assertThat(row.filter().silentMs()).isEqualTo(viewer);
    }
}
