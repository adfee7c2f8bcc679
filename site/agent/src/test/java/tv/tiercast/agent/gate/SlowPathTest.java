package tv.tiercast.agent.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.SiteRecord;

/** A slow path narrows every viewer's window of reports for a while. */
class SlowPathTest {
    private static final long LATE_MS = 10_000;

    private final InstallGate gate = new InstallGate(new InstallBacklog(0));

    @BeforeEach
    void receiveAMeasuredRecord() {
        gate.receive(
                SiteRecord.newBuilder().setVersion(1).setOldestMeasurementMs(1).build(), 0);
    }

    @Test
    void aRecordThatComesTooLateShowsOne() {
        assertThat(isSlowAfterARelease()).isTrue();
    }

    @Test
    void soDoesOneThatTheForwarderFindsExpired() {
        gate.expire(1);
        gate.onForwarderBack();
        assertThat(isSlowAfterARelease()).isTrue();
    }

    @Test
    void oneThatExpiresWhileTheForwarderIsDownDoesNot() {
        gate.onForwarderBack();
        assertThat(isSlowAfterARelease()).isFalse();
    }

    private boolean isSlowAfterARelease() {
        gate.release(0, LATE_MS, Long.MAX_VALUE);
        return gate.isPathSlow(LATE_MS);
    }
}
