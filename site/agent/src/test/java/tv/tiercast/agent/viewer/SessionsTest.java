package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.runtime.Allowance;

class SessionsTest {
    private final Sessions sessions =
            new Sessions(new AssignmentAnnouncer(() -> {}, new Allowance(1, 0)), new Keyring(0, () -> 0));

    @Test
    void viewersThatHaveLeftDoNotFillTheSite() {
        leave(1, Sessions.MAX_SESSIONS);
        assertThat(sessions.isFullFor(0)).isFalse();

        leave(Sessions.MAX_SESSIONS + 1, Sessions.MAX_REMEMBERED);
        assertThat(sessions.isFullFor(0)).isTrue();
        assertThat(sessions.whyFull()).isEqualTo(Reason.OVERLOAD);

        sessions.run(Sessions.SILENCE_MS, session -> {});
        for (long viewer = 1; viewer <= Sessions.MAX_SESSIONS; viewer++) {
            sessions.open(viewer);
        }
        assertThat(sessions.isFullFor(0)).isTrue();
        assertThat(sessions.whyFull()).isEqualTo(Reason.SITE_FULL);
    }

    private void leave(long first, long last) {
        SiteRecord.Builder record = SiteRecord.newBuilder();
        for (long viewer = first; viewer <= last; viewer++) {
            record.addChangesBuilder().setViewer(viewer).setGone(true).setReason(Reason.LEFT);
        }
        sessions.follow(new Ledger(0), List.of(record.build()), false, false, 0);
    }
}
