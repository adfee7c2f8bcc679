package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.chainOfTwo;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.Fault;

/** Each test plants a fault just beyond something that the checker allows or cannot see. */
class AllowancesTest {
    @Test
    void anOpeningMayLowerForAnUnseenCutOnlyIfOneWasCalledForAsTheForwarderDied() {
        assertThat(loweredAfterADip(5_000, 2.1)).isEmpty();
        assertThat(loweredAfterADip(9_500, 2.1)).as("the table fitted").containsExactly("priority");
        assertThat(loweredAfterADip(5_000, 8)).as("it was long over").containsExactly("priority");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itMayKeepARaiseThatNobodySawOnlyIfThatWasStored(boolean stored) {
        Story story = Story.ofChain().at(1).joins(4, 2, 400).measures(4, 50_000).at(2);
        if (stored) {
            story.commits(holds(4, 2, 4_500, RECOVERY));
        }

        story.grants().restartsForwarder("kept").opens(holds(4, 2, 4_500, RECOVERY));

        assertThat(story.broken()).isEqualTo(stored ? List.of() : List.of("fresh"));
    }

    /** A real run does not show the log that an owner was granted, so nothing says why the opening lowered anyone. */
    @ParameterizedTest
    @ValueSource(ints = {4_500, 400, 0})
    void withoutItsLogAnOpeningsNeedlessLoweringIsFoundIfItLasts(int kbps) {
        Story story = chainOfTwo().measures(4, 50_000).restartsForwarder("kept");

        story.reopens(holds(4, 2, kbps, BUDGET)).waitsUntil(40);

        assertThat(story.broken().contains("priority")).isEqualTo(kbps < 4_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 4_500})
    void itsRaiseOfASilentViewerIsFoundAtOnce(int kbps) {
        Story story = Story.ofChain().at(1).joins(4, 2, 400).fallsSilent(4).waitsUntil(10);

        story.restartsForwarder("kept").opens(holds(4, 2, kbps, RECOVERY));

        assertThat(story.broken().contains("fresh")).isEqualTo(kbps > 400);
    }

    @ParameterizedTest
    @CsvSource({"2.6, false", "2.7, true"})
    void aLeaseRunsFromTheLastWordThatWasOnItsWay(double cutS, boolean late) {
        Story story = chainOfTwo().fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30);
        story.header.setRoundTripMs(200);

        assertThat(cut(story.at(cutS)).broken()).isEqualTo(late ? List.of("cut_off") : List.of());
    }

    @Test
    void anEarlyCutHidesNoOtherRecordAtACutOffSite() {
        Story story = chainOfTwo()
                .asks(3, 3)
                .fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 30)
                .at(9)
                .commits(holds(3, 3, 400, REQUESTED));

        assertThat(cut(story).findings())
                .anyMatch(line -> line.contains("after it was cut off"))
                .anyMatch(line -> line.contains("may only lower or park"));
    }

    private static List<String> loweredAfterADip(int dipKbps, double diesS) {
        return chainOfTwo()
                .linkReads(dipKbps)
                .at(2.05)
                .linkReads(10_000)
                .at(diesS)
                .delivers()
                .restartsForwarder("kept")
                .grants()
                .reopens(holds(4, 2, 400, BUDGET))
                .broken();
    }

    private static Story cut(Story story) {
        return story.linkReads(5_500).cutsEarly(5_500, holds(4, 2, 400, BUDGET));
    }
}
