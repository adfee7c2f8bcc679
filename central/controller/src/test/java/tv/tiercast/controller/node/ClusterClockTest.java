package tv.tiercast.controller.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.testing.OpenBug;

class ClusterClockTest {
    private long nowMs = 100_000;
    private final ClusterClock clock = new ClusterClock(() -> nowMs, () -> nowMs);

    @Test
    void readingsThatWaitedOnTheirLinksSetNoClockBack() {
        hearBoth(-4_000);
        assertThat(clock.likeliestMs()).isEqualTo(nowMs);
        nowMs += 1_000;
        hearBoth(0);
        nowMs += 1_000;
        hearBoth(-4_000);
        assertThat(clock.likeliestMs()).isEqualTo(nowMs);
    }

    @Test
    void twoClocksThatStayBehindAreBelieved() {
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            hearBoth(-4_000);
        }
        assertThat(clock.likeliestMs()).isEqualTo(nowMs - 4_000);
    }

    @Test
    void readingsThatWaitedOutAPauseShortenNoExpiry() {
        hearBothForSeconds(3, 0);
        nowMs += 40_000;
        for (long lateMs = 39_000; lateMs >= 37_000; lateMs -= 1_000) {
            hearBoth(-lateMs);
            assertThat(clock.latestMs()).isEqualTo(nowMs);
        }
    }

    @Test
    void aSlowClockIsNotTrustedAfterAPause() {
        hearBothForSeconds(3, 600_000);
        nowMs += 7_000;
        assertThat(clock.latestMs()).isEqualTo(nowMs + 600_000);
    }

    @Test
    void aFastClockIsOutvotedAgainSoonAfterAPause() {
        hearBothForSeconds(3, -600_000);
        nowMs += 7_000;
        hearBothForSeconds(2, -600_000);
        assertThat(clock.latestMs()).isEqualTo(nowMs - 600_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {7_200_000, -7_200_000})
    void aWrongClockStaysOutvotedWhileTheThirdControllerIsDown(long wrongByMs) {
        for (int second = 0; second < 20; second++) {
            nowMs += 1_000;
            if (second < 3) {
                clock.heard(1, nowMs);
            }
            clock.heard(2, nowMs + wrongByMs);
            assertThat(clock.commonMs()).isEqualTo(nowMs);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {7_200_000, -7_200_000})
    void ofTwoClocksTheOneThatJumpsIsNotBelieved(long jumpMs) {
        for (int second = 0; second < 20; second++) {
            nowMs += 1_000;
            clock.heard(2, nowMs + (second < 3 ? 0 : jumpMs));
            assertThat(clock.commonMs()).isEqualTo(nowMs);
        }
    }

    @Test
    void ofTwoClocksThatNeverAgreedTheSlowerDatesThingsAndTheFasterEndsThem() {
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            clock.heard(2, nowMs + 7_200_000);
        }
        assertThat(clock.commonMs()).isEqualTo(nowMs);
        assertThat(clock.latestMs()).isEqualTo(nowMs + 7_200_000);
    }

    @ParameterizedTest
    @CsvSource({"-120000, 0", "120000, 0", "0, -120000", "0, 120000"})
    void aControllerThatStartsBesideOnePeerGoesByTheTimeLastAgreed(long ownErrorMs, long peersErrorMs) {
        ClusterClock peer = new ClusterClock(() -> nowMs + peersErrorMs, () -> nowMs + 77);
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            peer.heard(0, nowMs);
            peer.heard(2, nowMs);
        }
        nowMs += 10_000;

        // Each start has only the one before it to learn from.
        for (long errorMs : new long[] {ownErrorMs, peersErrorMs}) {
            long otherErrorMs = ownErrorMs + peersErrorMs - errorMs;
            ClusterClock starter = new ClusterClock(() -> nowMs + errorMs, () -> nowMs - 5_000);
            assertThat(starter.isBorneOut()).isFalse();
            for (int second = 0; second < 10; second++) {
                nowMs += 1_000;
                tell(peer, nowMs + otherErrorMs, starter);
                tell(starter, nowMs + errorMs, peer);
                assertThat(starter.isBorneOut()).isTrue();
                assertThat(starter.commonMs()).isEqualTo(peer.commonMs()).isEqualTo(nowMs);
            }
            peer = starter;
        }
    }

    @Test
    void anAgreedTimeThatWaitedOnItsLinkSetsNothingBack() {
        clock.heard(1, nowMs + 120_000);
        clock.heardOfAgreement(1, nowMs + 120_000);
        nowMs += 40_000;
        clock.heard(1, nowMs + 81_000);
        clock.heardOfAgreement(1, nowMs + 81_000);
        clock.heard(1, nowMs + 120_000);

        assertThat(clock.commonMs()).isEqualTo(nowMs + 120_000);
    }

    @ParameterizedTest
    @CsvSource({"4000, true", "-4000, true", "120000, false", "-120000, false"})
    void twoThatStartTogetherKnowTheTimeOnlyIfTheirClocksAreClose(long apartMs, boolean known) {
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            clock.heard(2, nowMs + apartMs);
            assertThat(clock.isBorneOut()).isEqualTo(known);
            assertThat(clock.agreedMs()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 86400000", "86400000, 0", "-86400000, 0", "0, -86400000"})
    void oneWrongClockOfTwoMovesNoExpiryAndMisleadsNoAgent(long ownErrorMs, long otherErrorMs) {
        long wrongFromMs = nowMs + 10_000;
        ClusterClock own = new ClusterClock(() -> nowMs + (nowMs < wrongFromMs ? 0 : ownErrorMs), () -> nowMs);
        for (int second = 0; second < 20; second++) {
            nowMs += 1_000;
            own.heard(1, nowMs + (nowMs < wrongFromMs ? 0 : otherErrorMs));
        }

        assertThat(new long[] {own.latestMs(), own.likeliestMs(), own.earliestMs(3)})
                .containsOnly(nowMs);
        assertThat(own.isBorneOut()).isTrue();
    }

    @Test
    void aFastControllerThatHearsNobodyKeepsTheAgreedTimeButDoesNotVouchForIt() {
        hearBothForSeconds(3, -600_000);
        nowMs += 7_000;
        assertThat(new long[] {clock.latestMs(), clock.commonMs(), clock.likeliestMs()})
                .containsOnly(nowMs - 600_000);
        assertThat(clock.isBorneOut()).isFalse();

        clock.onOnlyMember();
        assertThat(new long[] {clock.latestMs(), clock.commonMs(), clock.likeliestMs()})
                .containsOnly(nowMs);
    }

    @Test
    void afterASleepItVouchesForNoTimeFromBeforeIt() {
        long[] sleptMs = {0};
        ClusterClock sleeper = new ClusterClock(() -> nowMs, () -> nowMs - sleptMs[0]);
        for (int tenth = 0; tenth < 80; tenth++) {
            nowMs += 100;
            if (tenth == 35) {
                sleptMs[0] = 60_000;
                nowMs += 60_000;
            }
            if (tenth % 10 == 0) {
                sleeper.heard(1, nowMs);
                sleeper.heard(2, nowMs);
            }
            if (sleeper.isBorneOut()) {
                assertThat(sleeper.latestMs()).as("after %d tenths", tenth).isEqualTo(nowMs);
            }
        }
        assertThat(sleeper.isBorneOut()).isTrue();
    }

    @Test
    void aDurationThatTwoUnequalClocksBeginEndsOnTime() {
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            clock.heard(1, nowMs + 600_000);
        }

        OpenBug.breaks(
                "With no agreed time, a duration counts from the faster clock and ends by the slower.",
                () -> assertThat(clock.latestMs() - clock.earliestMs(3)).isLessThan(ClusterClock.TOLERANCE_MS));
    }

    @Test
    void soDoesOneThatBeginsJustAfterASleep() {
        long[] sleptMs = {0};
        ClusterClock sleeper = new ClusterClock(() -> nowMs, () -> nowMs - sleptMs[0]);
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            sleeper.heard(1, nowMs);
            sleeper.heard(2, nowMs);
        }
        sleptMs[0] = 60_000;
        nowMs += 60_000;

        for (int tenth = 0; tenth < 80; tenth++) {
            assertThat(sleeper.latestMs()).as("after %d tenths", tenth).isEqualTo(nowMs);
            nowMs += 100;
            if (tenth % 10 >= 8) {
                sleeper.heard(tenth % 10 - 7, nowMs);
            }
        }
    }

    @Test
    void aClockThatIsSetAheadPassesForASleepOnlyUntilAnotherIsHeard() {
        long[] errorMs = {0};
        ClusterClock own = new ClusterClock(() -> nowMs + errorMs[0], () -> nowMs);
        for (int second = 0; second < 3; second++) {
            nowMs += 1_000;
            own.heard(1, nowMs);
        }
        errorMs[0] = 60_000;

        OpenBug.breaks(
                "A leap looks like a sleep.", () -> assertThat(own.latestMs()).isEqualTo(nowMs));
        own.heard(1, nowMs);
        assertThat(own.latestMs()).isEqualTo(nowMs);
    }

    private static void tell(ClusterClock from, long wallMs, ClusterClock to) {
        to.heard(1, wallMs);
        from.agreedMs().ifPresent(agreedMs -> to.heardOfAgreement(1, agreedMs));
    }

    private void hearBothForSeconds(int seconds, long offsetMs) {
        for (int second = 0; second < seconds; second++) {
            nowMs += 1_000;
            hearBoth(offsetMs);
        }
    }

    private void hearBoth(long offsetMs) {
        clock.heard(1, nowMs + offsetMs);
        clock.heard(2, nowMs + offsetMs);
    }
}
