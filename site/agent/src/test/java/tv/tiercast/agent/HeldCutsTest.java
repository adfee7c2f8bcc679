package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.BUDGET_KBPS;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.UplinkHold;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.simulator.SimNetwork;

/** Which cuts the gate holds back because they may be over, and what it asks the leader. */
class HeldCutsTest {
    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);
    private final ScriptedControllers controllers = rig.controllers;

    HeldCutsTest() {
        rig.watching(1, 5);
        rig.watching(2, 5);
        controllers.answersMends = false;
    }

    @Test
    void aQuestionCarriesTheWholeTableTheReadingAndTheUplinksHold() {
        SiteSnapshot table = controllers.ledger.snapshot();
        rig.setCapacity(90_000);
        rig.run(10);

        askQuestion();

        Mend question = controllers.mends.get(0);
        assertThat(question.getTable()).isEqualTo(table.toByteString());
        assertThat(question.getLinkKbps()).isEqualTo(90_000);
        assertThat(question.getUnheardCut().getBudgetKbps()).isEqualTo(BUDGET_KBPS);
    }

    @Test
    void underAFallbackItAlsoCarriesAReadingThatHasRisenSince() {
        controllers.allowFallbacks();
        rig.run(300);
        rig.setCapacity(2_000);
        rig.run(10);
        rig.setCapacity(3_000);
        rig.await("the question", 200, () -> !controllers.mends.isEmpty());

        assertThat(controllers.mends.get(0).getLinkKbps()).isEqualTo(2_000);
        assertThat(controllers.mends.get(0).getNewestLinkKbps()).isEqualTo(3_000);
    }

    @ParameterizedTest
    @CsvSource({"1900, true", "2100, false"})
    void aCutIsInstalledOnlyIfItIsUnderTwoSecondsOld(long ageMs, boolean installed) {
        controllers.commit(cut().setHolds(Holds.newBuilder().setSiteMs(controllers.siteNowMs() - ageMs)));
        rig.run(100);

        assertThat(rig.ratesHeld.get(1L).contains(800)).isEqualTo(installed);
        assertThat(controllers.mends).hasSize(installed ? 0 : 1);
    }

    @Test
    void anAnswerMendsTheRecordsThatCameAfterItsQuestionToo() {
        askQuestion();
        controllers.move(2, 4_500, 6_000);

        controllers.commit(controllers.answering(moveBoth(JOIN_KBPS)));
        rig.run(100);

        assertThat(controllers.mends).hasSize(1);
        assertThat(rig.holdings.get(2L).getNumber()).isEqualTo(controllers.ledger.version());
    }

    @Test
    void aCutBehindAnAnswerIsDoubtedAfterASilence() {
        askQuestion();
        SimNetwork.Partition silence = rig.cutOff();
        controllers.commitTogether(controllers.answering(moveBoth(JOIN_KBPS)), cut());
        rig.run(700);
        silence.heal();

        rig.await("another question", 3_000, () -> controllers.mends.size() == 2);
        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
    }

    @Test
    void anAnswerThatCarriesOutAnEndedCutIsNotInstalled() {
        askQuestion();
        controllers.commit(cut());

        controllers.commitTogether(
                controllers.answering(moveBoth(800)), SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS)));
        rig.run(100);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS);
        assertThat(controllers.mends).hasSize(2);
    }

    @Test
    void anEndedCutBehindAFallbacksAnswerIsHeldButTheAnswerIsNot() {
        controllers.allowFallbacks();
        rig.run(300);
        rig.setCapacity(2_000);
        rig.await("the question", 200, () -> !controllers.mends.isEmpty());
        rig.setCapacity(BUDGET_KBPS);
        rig.run(10);

        controllers.commitTogether(
                SiteRecord.newBuilder(),
                controllers.answering(moveBoth(1_500).setBudget(Budgets.of(2_000))),
                cut(),
                SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS)));
        rig.run(100);

        assertThat(rig.ratesHeld.get(1L)).containsExactly(JOIN_KBPS, 1_500);
        assertThat(controllers.mends).extracting(Mend::getFallen).containsExactly(true, false);
    }

    /** The planner counts a cut that moves nobody only while someone waits for uplink. */
    @ParameterizedTest
    @CsvSource({"5000, 1", "0, 0"})
    void anEndedCutThatMovedNobodyIsAskedAboutIfItStartedAHold(long lastCutMs, int questions) {
        Holds.Builder holds =
                Holds.newBuilder().setUplink(UplinkHold.newBuilder().setLastCutMs(lastCutMs));
        controllers.commitTogether(
                SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS - 50)).setHolds(holds),
                SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS)));
        rig.run(100);

        assertThat(controllers.mends)
                .hasSize(questions)
                .allMatch(question ->
                        question.getUnheardCut().getHolds().getUplink().getLastCutMs() == 0);
    }

    private void askQuestion() {
        controllers.move(1, 4_500, 6_000);
        rig.await("the question", 200, () -> !controllers.mends.isEmpty());
    }

    private SiteRecord.Builder cut() {
        return moveBoth(800).setBudget(Budgets.of(1_000));
    }

    private SiteRecord.Builder moveBoth(int kbps) {
        return controllers.moveOf(1, kbps).mergeFrom(controllers.moveOf(2, kbps).build());
    }
}
