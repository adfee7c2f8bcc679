package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.Mend;

/** The table is empty. Version 5 is known to be installed, and the history has forgotten all that came before it. */
class HeldTierTest {
    private HeldTier tier = tierAfter(false);

    @Test
    void aViewerHadAtLeastTheTierThatItWasThenLoweredTo() {
        move(7, 2_500, true);
        move(8, 4_500, false);

        assertThat(listed().getMostKbpsList()).containsExactly(2_500);
        assertThat(listed().getDueKbpsList()).containsExactly(4_500);
    }

    @Test
    void aViewerThatWasThenRaisedMayHaveHadAnything() {
        move(7, 2_500, false);

        assertThat(listed().getMostKbpsList()).containsExactly(0);
    }

    @Test
    void aViewerThatAWitnessedTableLacksKeepsItsGuess() {
        tier = tierAfter(true);
        move(7, 2_500, false);

        assertThat(listed().getMostKbpsList()).containsExactly(2_500);
    }

    private static HeldTier tierAfter(boolean witnessed) {
        return new HeldTier(1, 0, 0, new InstalledVersions.Span(5, 9, 9, witnessed, Range.closedOpen(0L, 0L)));
    }

    private void move(long version, int kbps, boolean noRise) {
        tier.take(new ViewerHistory.Move(9, version, 0, 1, kbps, false, noRise, false));
    }

    private Mend listed() {
        Mend.Builder mend = Mend.newBuilder();
        tier.listIn(mend, 9, 0);
        return mend.build();
    }
}
