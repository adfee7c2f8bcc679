package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkFilter.ABSENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.protocol.ledger.Reason;

/** Which moves hold a viewer down, and where. Its link is always wide enough for every tier. */
class HoldDownTest {
    private static final int[] LADDER = {400, 800, 1500, 2500, 4500, 9000};
    private static final int[] OTHER_LADDER = {500, 3000, 6000};

    private final LinkFilter filter = new LinkFilter();
    private final LinkSurvey survey = new LinkSurvey();
    private long nowMs;
    private int kbps;
    private int lossPpm;
    private int state;
    private boolean paced;

    @ParameterizedTest
    @EnumSource(names = {"CONSOLIDATION", "BUDGET", "PRIORITY", "CATALOG", "HOLD_DOWN", "REQUESTED"})
    void aMoveDownForAnotherCauseIsNoFailedTry(Reason cause) {
        lossPpm = 30;
        move(1500, Reason.REQUESTED, 5);
        move(4500, Reason.OWN_LINK, 2);
        move(2500, cause, 1);

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(9000);
        assertThat(ceilingOn(OTHER_LADDER)).isEqualTo(6000);

        lossPpm = 10_000;
        watch(5);
        assertThat(LinkState.has(state, LinkState.LOSSY)).as("the try is over").isFalse();
    }

    @Test
    void undoingARaiseForLossBarsNoTierButOverlooksThatLossForAWhile() {
        undoARaiseForLoss();
        assertThat(state).as("in a shortage it may share a higher group").isEqualTo(LinkState.of(9000, 0));

        lossPpm = 300;
        watch(5);
        assertThat(state).isEqualTo(LinkState.of(9000, 0));

        lossPpm = 2_000;
        watch(5);
        assertThat(state).isEqualTo(LinkState.of(9000, 2_000));

        lossPpm = 300;
        watch(200);
        assertThat(state).isEqualTo(LinkState.of(9000, 300));
    }

    @Test
    void undoingARaiseForLossMakesNoPacedViewerCautious() {
        paced = true;
        undoARaiseForLoss();
        move(800, Reason.REQUESTED, 1);

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(9000);
    }

    @Test
    void onAnotherChannelOnlyTheRateThatFailedIsBarred() {
        move(4500, Reason.REQUESTED, 5);
        move(800, Reason.OWN_LINK, 4);
        assertThat(LinkState.ceilingKbps(state)).isEqualTo(800);

        assertThat(ceilingOn(OTHER_LADDER)).isEqualTo(3000);
        watch(9);
        assertThat(ceilingOn(OTHER_LADDER)).isEqualTo(6000);
    }

    @Test
    void aHoldForLossStaysBehindOnItsChannel() {
        lossPpm = 1_000;
        move(4500, Reason.REQUESTED, 5);
        move(2500, Reason.LOSS, 30);
        assertThat(LinkState.ceilingKbps(state)).isEqualTo(2500);

        assertThat(ceilingOn(OTHER_LADDER)).isEqualTo(6000);
        move(800, Reason.REQUESTED, 1);
        assertThat(LinkState.ceilingKbps(state)).isEqualTo(9000);
    }

    @Test
    void aHoldNeverKeepsAViewerFromATierThatItYielded() {
        move(4500, Reason.REQUESTED, 5);
        move(2500, Reason.OWN_LINK, 1);
        move(800, Reason.CONSOLIDATION, 1);

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(2500);
    }

    @Test
    void norFromOneThatItHeldBeforeAChannelChange() {
        move(4500, Reason.REQUESTED, 5);
        move(1500, Reason.OWN_LINK, 3);
        move(800, Reason.REQUESTED, 1);

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(1500);
    }

    @Test
    void holdsPassToAFilterOnAnotherClock() {
        assertThat(filter.saveHolds(nowMs)).isEmpty();
        move(2500, Reason.REQUESTED, 5);
        move(4500, Reason.OWN_LINK, 5);
        move(2500, Reason.OWN_LINK, 20);

        LinkFilter heir = new LinkFilter();
        heir.restoreHolds(filter.saveHolds(nowMs), 900_000);
        heir.report(903_000, 903_000, 50_000, ABSENT, 0, 0);

        assertThat(LinkState.ceilingKbps(survey.forRequest(heir, 1, LADDER, 2500, 903_999)))
                .isBetween(2500, 4499);
        assertThat(LinkState.ceilingKbps(survey.forRequest(heir, 1, LADDER, 2500, 904_000)))
                .isEqualTo(9000);
    }

    @Test
    void aRequestThatChangesNoChannelEndsNoHoldForLoss() {
        move(4500, Reason.REQUESTED, 5);
        lossPpm = 300;
        move(2500, Reason.LOSS, 30);

        filter.moved(2500, 2500, Reason.REQUESTED, nowMs);
        watch(1);

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(2500);
        assertThat(LinkState.ceilingKbps(survey.forRepeatedChannel(filter, 1, LADDER, 2500, nowMs)))
                .isEqualTo(2500);
    }

    private void undoARaiseForLoss() {
        lossPpm = 300;
        move(2500, Reason.REQUESTED, 5);
        move(4500, Reason.OWN_LINK, 20);
        lossPpm = 0;
        watch(5);
        move(2500, Reason.CONSOLIDATION, 1);
    }

    private void move(int toKbps, Reason reason, int thenWatchS) {
        filter.moved(kbps, toKbps, reason, nowMs);
        if (reason == Reason.REQUESTED) {
            filter.changedChannel();
        }
        kbps = toKbps;
        watch(thenWatchS);
    }

    private void watch(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nowMs += 1000;
            filter.report(nowMs, nowMs, paced ? ABSENT : 50_000, paced ? kbps : ABSENT, lossPpm, 0);
            survey.begin(nowMs);
            state = survey.survey(filter, 1, LADDER, kbps);
        }
    }

    private int ceilingOn(int[] ladder) {
        return LinkState.ceilingKbps(survey.forRequest(filter, 1, ladder, kbps, nowMs));
    }
}
