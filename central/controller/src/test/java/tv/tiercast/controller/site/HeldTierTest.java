package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.site.Mend;

class HeldTierTest {
    private static final int CHANNEL = 2;

    @ParameterizedTest
    @CsvSource({"400, 2500", "2500, 400"})
    void anUndeliveredJoinWhoseGuessIsForgottenIsLoweredByNoDip(int firstKbps, int lastKbps) {
        var span = new InstalledVersions.Span(5, 5, 5, InstalledVersions.Evidence.WITNESSED, Range.closedOpen(0L, 0L));
        HeldTier tier = new HeldTier(CHANNEL, 0, 0, span);
        tier.take(new ViewerHistory.Move(1, 20, 0, CHANNEL, firstKbps, false, false, false));
        tier.take(new ViewerHistory.Move(1, 21, 0, CHANNEL, lastKbps, false, false, false));

        Mend.Builder mend = Mend.newBuilder();
        tier.listIn(mend, 1, lastKbps);

        assertThat(mend.getDueKbpsList()).containsExactly(2_500);
        assertThat(mend.getMostKbpsList()).containsExactly(2_500);
    }
}
