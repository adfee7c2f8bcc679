package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.link.ScriptedSite.Reading;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.ledger.Reason;

/** How few reports lower a viewer that can report only what it receives. */
class ShortTriesTest {
    private static final int[] LADDER = {400, 800, 1500, 2500, 4500, 9000};

    private final LinkFilter filter = new LinkFilter();
    private final UpstreamLoss upstream = new UpstreamLoss();
    private final LinkSurvey survey = new LinkSurvey(upstream);
    private long nowMs;
    private int kbps;

    @ParameterizedTest
    @CsvSource({"TRIAL, 0, 2500", "TRIAL, 13, 2500", "TRIAL, 15, 4500", "REQUESTED, 3, 2500", "REQUESTED, 5, 4500"})
    void oneOverflowLowersItOnlyWhileItsTierIsNew(Reason reason, int cleanS, int ceilingKbps) {
        raise(reason, cleanS);

        assertThat(ceilingAfter(3000)).isEqualTo(ceilingKbps);
    }

    @Test
    void anOutageFailsNoTry() {
        raise(Reason.TRIAL, 1);

        assertThat(ceilingAfter(300)).isEqualTo(4500);
    }

    @Test
    void twoOverflowsThatAgreeLowerItAtAnyTime() {
        raise(Reason.TRIAL, 30);
        ceilingAfter(2000);

        assertThat(ceilingAfter(3000)).isEqualTo(4500);
        assertThat(ceilingAfter(3050)).isEqualTo(2500);
    }

    @Test
    void aTryFailsOnlyOnceTheForwarderHasCountedThatSecond() {
        raise(Reason.TRIAL, 1);
        for (long atMs = nowMs - 4000; atMs <= nowMs + 1000; atMs += 100) {
            upstream.onMeasured(MeasuredLoss.getDefaultInstance(), atMs);
        }
        assertThat(ceilingAfter(3000)).isEqualTo(4500);

        nowMs += 100;
        upstream.onMeasured(MeasuredLoss.getDefaultInstance(), nowMs);
        assertThat(ceiling()).isEqualTo(2500);
    }

    private void raise(Reason reason, int cleanS) {
        moveAndWatch(1500, Reason.REQUESTED, 10);
        moveAndWatch(4500, reason, cleanS);
    }

    private void moveAndWatch(int toKbps, Reason reason, int cleanS) {
        filter.moved(kbps, toKbps, reason, nowMs);
        kbps = toKbps;
        for (int i = 0; i < cleanS; i++) {
            ceilingAfter(toKbps);
        }
    }

    private int ceilingAfter(int linkKbps) {
        Reading reading = Reading.paced(linkKbps, kbps);
        nowMs += 1000;
        filter.report(nowMs, nowMs, reading.bandwidthKbps(), reading.receivedKbps(), reading.lossPpm(), 0);
        return ceiling();
    }

    private int ceiling() {
        survey.begin(nowMs);
        return LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, kbps));
    }
}
