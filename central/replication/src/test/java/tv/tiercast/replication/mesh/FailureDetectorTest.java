package tv.tiercast.replication.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final FailureDetector detector = new FailureDetector(() -> {});

    @Test
    void aClosedPulseLinkIsFinalEvenIfOtherFramesStillArrive() {
        detector.onPulseOpened(1);
        assertThat(detector.up()).containsExactly(1);
        detector.onPulseClosed(1);
        detector.onHeard(1);
        assertThat(detector.up()).isEmpty();
    }

    @Test
    void repeatedSilencesEarnBoundedPatienceThatWearsOff() {
        detector.onPulseOpened(1);
        comeBackAfter(1_000, 1_000);
        assertThat(msUntilDown()).as("two may have been faults").isEqualTo(105);
        assertThat(msUntilDown()).isBetween(350, 450);
        comeBackAfter(5_000, 5_000);
        assertThat(msUntilDown()).isEqualTo(2_005);

        hearPulses(15_000);
        assertThat(msUntilDown()).isEqualTo(105);
    }

    @Test
    void earnedPatienceOutlastsALinkButNotAProcess() {
        detector.onPulseOpened(1);
        comeBackAfter(60, 60, 60);
        detector.onPulseClosed(1);
        detector.onPulseOpened(1);
        assertThat(msUntilDown()).isEqualTo(205);

        detector.onStarted(1);
        detector.onPulseOpened(1);
        assertThat(msUntilDown()).isEqualTo(105);
    }

    @Test
    void urgentWorkLeavesAPeerThatKeepsStallingItsUsualSilence() {
        detector.onPulseOpened(1);
        comeBackAfter(60, 60, 60);
        detector.onUrgentWork();
        assertThat(msUntilDown()).isEqualTo(65);
    }

    @Test
    void otherFramesStandInForALatePulseButNotForLong() {
        detector.onPulseOpened(1);
        speak(200);
        assertThat(detector.up()).containsExactly(1);
        assertThat(detector.unheardTicks(1)).isZero();
        speak(155);
        assertThat(detector.up()).isEmpty();
    }

    @Test
    void otherFramesDoNotHelpAPeerThatCannotHear() {
        detector.onPulseOpened(1);
        for (int unheard = 1; unheard <= FailureDetector.SILENT_TICKS + 1; unheard++) {
            detector.onHeardUnheeded(1, unheard);
            speak(FailureDetector.TICK_MS);
        }
        assertThat(detector.up()).isEmpty();
    }

    @Test
    void urgentWorkShortensTheWaitForAMomentOnly() {
        detector.onPulseOpened(1);
        detector.onUrgentWork();
        assertThat(msUntilDown()).isEqualTo(15);
        hearPulses(100);
        assertThat(msUntilDown()).isEqualTo(105);
    }

    @Test
    void silenceFromBeforeTheUrgentWorkCounts() {
        detector.onPulseOpened(1);
        tick(3);
        assertThat(detector.up()).containsExactly(1);
        detector.onUrgentWork();
        assertThat(detector.up()).isEmpty();
    }

    @Test
    void aPeerWithAnUnevenPulseIsGivenItsUsualSilenceUntilItSteadies() {
        detector.onPulseOpened(1);
        tick(4);
        detector.onHeard(1);
        detector.onUrgentWork();
        assertThat(msUntilDown()).isEqualTo(25);

        hearPulses(15_000);
        detector.onUrgentWork();
        assertThat(msUntilDown()).isEqualTo(15);
    }

    private void comeBackAfter(int... silencesMs) {
        for (int ms : silencesMs) {
            tick(ms / FailureDetector.TICK_MS);
            detector.onHeard(1);
        }
    }

    private void speak(int ms) {
        for (int tick = 0; tick < ms / FailureDetector.TICK_MS; tick++) {
            detector.onSpoke(1);
            detector.tick();
        }
    }

    private void tick(int times) {
        IntStream.range(0, times).forEach(unused -> detector.tick());
    }

    private void hearPulses(int forMs) {
        for (int ms = 0; ms < forMs; ms += FailureDetector.TICK_MS) {
            detector.tick();
            detector.onHeard(1);
        }
    }

    private int msUntilDown() {
        int ms = 0;
        for (; !detector.up().isEmpty(); ms += FailureDetector.TICK_MS) {
            detector.tick();
        }
        detector.onHeard(1);
        return ms;
    }
}
