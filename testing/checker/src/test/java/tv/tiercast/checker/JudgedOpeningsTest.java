package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.chainOfTwo;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.Fault;

/** The snapshot with which an owner starts is a decision like any other. In each test the first story is allowed. */
class JudgedOpeningsTest {
    @ParameterizedTest
    @CsvSource({
        "true, true, 50000, true",
        "false, true, 50000, false",
        "true, false, 50000, false",
        "true, true, 2000, false"
    })
    void aRaiseMayComeLateOnlyIfItWasStoredOnFreshGroundsAndTheForwarderHasRestarted(
            boolean restarts, boolean stored, int linkKbps, boolean allowed) {
        Story story =
                Story.ofChain().at(1).measures(4, linkKbps).joins(1, 1, 4_500).joins(4, 2, 1_500);
        story.waitsUntil(10).fallsSilent(4);
        story = stored ? story.commits(holds(4, 2, 4_500, RECOVERY)) : story;
        story.grants().fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 8);
        story = restarts ? story.restartsForwarder("kept").returnsWithItsTable() : story;

        assertThat(opens(story.at(20), 4_500, 4_500).broken().contains("fresh")).isEqualTo(!allowed);
    }

    @Test
    void itNumbersEveryoneAnew() {
        assertThat(opens(chainOfTwo(), 4_500, 4_500).findings()).isEmpty();
        assertThat(chainOfTwo()
                        .opens(
                                holds(1, 1, 4_500, REQUESTED),
                                holds(4, 2, 4_500, REQUESTED).setNumber(1_026))
                        .findings())
                .singleElement()
                .asString()
                .contains("an opening left it with #1026");
    }

    @Test
    void itLowersByPriorityAndOnlyToFit() {
        assertThat(opens(chainOfTwo().linkReads(5_000).budget(5_000), 4_500, 400)
                        .findings())
                .isEmpty();
        assertThat(opens(chainOfTwo().linkReads(5_000).budget(5_000), 400, 4_500)
                        .broken())
                .containsExactly("priority");
        assertThat(opens(chainOfTwo(), 4_500, 1_500).broken()).containsExactly("priority");
    }

    @Test
    void itUndoesNoCutWhateverTheViewersReport() {
        assertThat(opens(cutAndBack(), 4_500, 400).findings()).isEmpty();
        assertThat(opens(cutAndBack(), 4_500, 4_500).broken()).containsExactly("fresh");
        assertThat(opens(cutAndBack().restartsForwarder("kept").grants(), 4_500, 4_500)
                        .broken())
                .containsExactly("fresh");
    }

    @Test
    void norAStandbysFallback() {
        for (int kbps : new int[] {400, 4_500}) {
            Story story = chainOfTwo().measures(4, 50_000).linkReads(5_000).fallsBack(5_000, holds(4, 2, 400, BUDGET));
            story.at(3)
                    .linkReads(10_000)
                    .budget(10_000)
                    .restartsForwarder("kept")
                    .grants();
            assertThat(opens(story, 4_500, kbps).broken()).isEqualTo(kbps == 400 ? List.of() : List.of("fresh"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, empty, true",
        "false, true, empty, false",
        "true, false, empty, false",
        "true, true, kept, false"
    })
    void anEarlyCutIsLostOnlyWithEveryCopy(boolean cutOff, boolean agentDies, String disk, boolean allowed) {
        Story story = chainOfTwo();
        if (cutOff) {
            story.fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 3);
        }
        story.linkReads(5_000).cutsEarly(5_000, holds(4, 2, 400, BUDGET)).at(4);
        if (agentDies) {
            story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1);
        }
        story.restartsForwarder(disk).grants().linkReads(10_000).budget(10_000).at(5.5);
        assertThat(opens(story, 4_500, 4_500).broken().isEmpty()).isEqualTo(allowed);
    }

    @Test
    void aSilentViewerThenGetsBackWhatItHadAndNoMore() {
        for (int kbps : new int[] {1_500, 4_500}) {
            Story story = Story.ofChain()
                    .at(1)
                    .joins(1, 1, 4_500)
                    .joins(4, 2, 1_500)
                    .fallsSilent(4)
                    .waitsUntil(10);
            story.fault(Fault.Kind.CUT_OFF, Fault.Target.SITE_LINK, "", 3);
            story.linkReads(5_000).cutsEarly(5_000, holds(4, 2, 400, BUDGET)).at(12);
            story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1).restartsForwarder("empty");
            story.grants().linkReads(10_000).budget(10_000).at(13.5);
            assertThat(opens(story, 4_500, kbps).broken().contains("fresh")).isEqualTo(kbps > 1_500);
        }
    }

    @Test
    void itTakesAStoredLoweringOnlyIfTheForwarderHasBeenAway() {
        for (boolean away : new boolean[] {true, false}) {
            Story story = chainOfTwo()
                    .measures(4, 2_000)
                    .commits(holds(4, 2, 1_500, OWN_LINK))
                    .grants();
            story = away ? story.restartsForwarder("old") : story;
            assertThat(opens(story, 4_500, 1_500).broken().contains("priority")).isEqualTo(!away);
        }
    }

    @Test
    void whatItTakesFromTheLogIsJudgedAsItWasPlanned() {
        for (int linkKbps : new int[] {2_000, 50_000}) {
            Story story = chainOfTwo()
                    .measures(4, linkKbps)
                    .commits(holds(4, 2, 1_500, OWN_LINK))
                    .grants();
            assertThat(opens(story.restartsForwarder("old"), 4_500, 1_500)
                            .broken()
                            .contains("priority"))
                    .isEqualTo(linkKbps > 4_500);
        }
    }

    @Test
    void itParksNobodyForAJoinThatWasNeverDelivered() {
        assertThat(opens(shrunkUnderAJoin(), 400, 400).findings()).isEmpty();
        assertThat(shrunkUnderAJoin()
                        .opens(holds(1, 1, 400, BUDGET), holds(4, 2, 0, BUDGET), holds(2, 3, 400, REQUESTED))
                        .broken())
                .containsExactly("never_dropped");
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "false, true, false", "true, false, false"})
    void butOneThatWasStoredBeforeTheForwardersRestartCountsAsMadeBeforeTheCut(
            boolean restarts, boolean stored, boolean allowed) {
        Story story = chainOfTwo().asks(2, 3);
        story = stored ? story.commits(holds(2, 3, 400, REQUESTED)) : story;
        story.grants().linkReads(800);
        story = restarts ? story.restartsForwarder("kept").returnsWithItsTable() : story;

        story.budget(800).opens(holds(1, 1, 400, BUDGET), holds(4, 2, 0, BUDGET), holds(2, 3, 400, REQUESTED));

        assertThat(story.broken()).isEqualTo(allowed ? List.of() : List.of("never_dropped"));
    }

    @ParameterizedTest
    @CsvSource({"empty, false", "empty, true", "kept, false"})
    void itTakesNoDeliveredChannelChangeBack(String disk, boolean heard) {
        Story story = chainOfTwo().asks(4, 3);
        story = heard
                ? story.delivers(holds(4, 3, 4_500, REQUESTED))
                : story.deliversUntold(holds(4, 3, 4_500, REQUESTED));
        story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1).restartsForwarder(disk);
        assertThat(opens(story.grants(), 4_500, 4_500).broken()).contains("durable");
    }

    @ParameterizedTest
    @CsvSource({"empty, false", "empty, true", "kept, false"})
    void norADeliveredCut(String disk, boolean heard) {
        Story story = chainOfTwo().linkReads(5_000).budget(5_000);
        story = heard ? story.delivers(holds(4, 2, 400, BUDGET)) : story.deliversUntold(holds(4, 2, 400, BUDGET));
        story.fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 1).restartsForwarder(disk);
        story.grants().linkReads(10_000).budget(10_000);
        assertThat(opens(story, 4_500, 4_500).broken()).contains("fresh");
    }

    /** The forwarder has run all along since the first opening, so the second may roll nothing forward. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void noRaiseComesLateAtAPlainTakeover(boolean restartedEarlier) {
        Story story =
                Story.ofChain().at(1).measures(4, 50_000).joins(1, 1, 4_500).joins(4, 2, 1_500);
        if (restartedEarlier) {
            opens(story.grants().restartsForwarder("kept").returnsWithItsTable(), 4_500, 1_500);
        }
        story.waitsUntil(10).fallsSilent(4);
        story.commits(holds(4, 2, 4_500, RECOVERY));
        story.grants().fault(Fault.Kind.KILL, Fault.Target.AGENT, "", 8);
        assertThat(opens(story.at(20), 4_500, 4_500).broken()).contains("fresh");
    }

    @Test
    void itEndsNoWaitForARaise() {
        for (int untilS : new int[] {12, 20}) {
            Story story = opens(cutAndBack().waitsUntil(11), 4_500, 400).waitsUntil(untilS - 2);
            assertThat(story.broken()).isEqualTo(untilS == 12 ? List.of() : List.of("priority"));
        }
    }

    private static Story shrunkUnderAJoin() {
        return chainOfTwo().asks(2, 3).linkReads(800).budget(800);
    }

    private static Story cutAndBack() {
        Story story = chainOfTwo().measures(4, 50_000).linkReads(5_000).cutsEarly(5_000, holds(4, 2, 400, BUDGET));
        return story.at(3).linkReads(10_000).budget(10_000).delivers();
    }

    private static Story opens(Story story, int criticalKbps, int basicKbps) {
        return story.opens(holds(1, 1, criticalKbps, BUDGET), holds(4, 2, basicKbps, BUDGET));
    }
}
