package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.LinkSurvey;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.runtime.Allowance;

class SessionsTest {
    private final Ledger ledger = new Ledger(0);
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

    @ParameterizedTest
    @CsvSource({"REQUESTED, 1000", "BUDGET, 400"})
    void aMoveDownForTheLinkStartsItsHoldDownThoughALaterRecordComesWithIt(Reason later, int laterKbps) {
        install(placing(1, 5_000, Reason.REQUESTED));
        install(placing(2, 1_000, Reason.OWN_LINK), placing(3, laterKbps, later));

        LinkFilter filter = sessions.find(1).filter();
        for (long ms = 1_000; ms <= 5_000; ms += 1_000) {
            filter.report(ms, ms, 50_000, LinkFilter.ABSENT, 0, 0);
        }
        LinkSurvey survey = new LinkSurvey();
        survey.begin(5_000);
        int state = survey.survey(filter, 1, new int[] {400, 1_000, 5_000}, laterKbps);
        assertThat(LinkState.ceilingKbps(state)).isEqualTo(1_000);
    }

    private static SiteRecord placing(long version, int kbps, Reason reason) {
        Change.Builder change = Change.newBuilder()
                .setViewer(1)
                .setChannel(1)
                .setKbps(kbps)
                .setAddress(kbps)
                .setReason(reason);
        if (reason == Reason.REQUESTED) {
            change.setRequestKey(version).setPriority(Priority.BASIC).setDevice("tv");
        }
        return SiteRecord.newBuilder()
                .setVersion(version)
                .setBudget(Budgets.of(10_000))
                .addChanges(change)
                .build();
    }

    private void install(SiteRecord... records) {
        ledger.applyAll(List.of(records));
        sessions.follow(ledger, List.of(records), false, false, 0);
    }

    private void leave(long first, long last) {
        SiteRecord.Builder record = SiteRecord.newBuilder();
        for (long viewer = first; viewer <= last; viewer++) {
            record.addChangesBuilder().setViewer(viewer).setGone(true).setReason(Reason.LEFT);
        }
        sessions.follow(new Ledger(0), List.of(record.build()), false, false, 0);
    }
}
