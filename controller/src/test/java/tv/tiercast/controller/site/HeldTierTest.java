package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.controller.site.InstalledVersions.Evidence;
import tv.tiercast.protocol.site.Mend;

/** The table is empty. Version 5 is known to be installed, and the history has forgotten all that came before it. */
class HeldTierTest {
    private HeldTier tier = tierAfter(Evidence.NONE);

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
        tier = tierAfter(Evidence.WITNESSED);
        move(7, 2_500, false);

        assertThat(listed().getMostKbpsList()).containsExactly(2_500);
    }

    @ParameterizedTest
    @CsvSource({"NONE, 800", "VOUCHED, 2500"})
    void aDipThatWasUndoneCountsOnlyIfNothingVouchesForTheTable(Evidence evidence, int mostKbps) {
        tier = tierAfter(evidence);
        move(5, 2_500, false);
        move(7, 800, true);
        move(8, 4_500, false);

        assertThat(listed().getMostKbpsList()).containsExactly(mostKbps);
    }

    private static HeldTier tierAfter(Evidence evidence) {
        return new HeldTier(1, 0, 0, new InstalledVersions.Span(5, 9, 9, evidence, Range.closedOpen(0L, 0L)));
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
