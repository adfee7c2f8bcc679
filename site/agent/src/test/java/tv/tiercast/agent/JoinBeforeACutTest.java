package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.viewer.Answer;

/** An admission is final once it is committed, whatever the next record does before the viewer hears of it. */
class JoinBeforeACutTest {
    private final AgentRig rig = new AgentRig(Planning.AT_CONTROLLERS);

    @Test
    void theViewerIsAdmittedAndIsToldOfItsParkingAsALaterMove() {
        rig.watching(1, 5);
        Player viewer = rig.player(2);
        rig.controllers.withholding = true;
        viewer.ask(6);
        rig.await("the admission", 1_000, () -> rig.controllers.ledger.contains(2));
        long admittedIn = rig.controllers.ledger.version();
        SiteRecord.Builder cut = rig.controllers.moveOf(2, 0).setBudget(Budgets.of(ScriptedControllers.JOIN_KBPS));
        cut.getChangesBuilder(0).setReason(Reason.BUDGET);
        rig.controllers.commit(cut);
        rig.controllers.withholding = false;

        assertThat(viewer.outcome(5_000).getOutcome()).isEqualTo(Answer.Outcome.ADMITTED);
        assertThat(viewer.assignment.getKbps()).isZero();
        assertThat(viewer.assignment.getReason()).isEqualTo(Reason.BUDGET);
        assertThat(viewer.assignment.getNumber()).isGreaterThan(admittedIn);
    }
}
