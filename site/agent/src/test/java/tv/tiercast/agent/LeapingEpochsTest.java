package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Epochs;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** After a restore epochs leap, and a clock id's few bits can then make an earlier owner's clock look like a later one's. */
class LeapingEpochsTest {
    private static final Address SECOND = Address.loopback(7501);
    private static final Address THIRD = Address.loopback(7502);

    private final AgentRig rig = new AgentRig();
    private final Player viewer = rig.watching(1, 5);

    @Test
    void aRequestFromBeforeTheLeapIsSettled() {
        rig.agent.kill();
        viewer.ask(6);
        leapFrom(2L * Epochs.IN_A_CLOCK - 100);
        rig.agent.restart();

        assertThat(viewer.outcome(10_000).getOutcome()).isEqualTo(ADMITTED);
    }

    /** After the second of these leaps, the new owner's clock has the same top bits as the viewer's. */
    @ParameterizedTest
    @ValueSource(longs = {100, 1})
    void aStandbyNamesAnOwnerThatHasNeverMetTheViewer(long shortOfTwoRounds) {
        Machine second = rig.startStandby("second", SECOND);
        rig.run(3_000);
        rig.agent.kill();
        second.kill();
        leapFrom(2L * Epochs.IN_A_CLOCK - shortOfTwoRounds);
        rig.startRival("third", THIRD);
        rig.run(3_000);
        second.restart();

        rig.await("the new owner", 60_000, () -> viewer.agent.equals(THIRD.resolve()));
    }

    private void leapFrom(long knownEpoch) {
        long epoch = rig.controllers.owner().getEpoch();
        rig.controllers.keeper.claim(
                SiteClaim.newBuilder()
                        .setOwner(Owner.newBuilder().setClockId(1).setViewerAddress(AgentRig.AGENT.toString()))
                        .setReplacesEpoch(epoch)
                        .setKnownEpoch(knownEpoch)
                        .build(),
                Long.MAX_VALUE);
    }
}
