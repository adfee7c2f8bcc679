package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lower of two readings is a stopped monitor's, which a restarted forwarder has only from its disk. */
class StoppedMonitorTest extends SiteThatPlans {
    private static final long STOPPED_KBPS = 100_000;
    private static final long RUNNING_KBPS = 150_000;

    StoppedMonitorTest() {
        rig.setCapacity(RUNNING_KBPS);
        rig.setCapacityOnce("stopped", STOPPED_KBPS);
        rig.run(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDipThatTheDiskLacksEndsWhenItsMonitorSpeaks(boolean beforeTheAgent) {
        var oldDisk = rig.forwarder.disk().copy();
        rig.setCapacity(0);
        awaitTold(0, 100);
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
        var lag = rig.world.network().partition(rig.agent, rig.forwarder);
        if (!beforeTheAgent) {
            lag.heal();
        }
        rig.forwarder.restart();
        rig.run(1_000);
        rig.setCapacity(RUNNING_KBPS);
        rig.run(100);
        lag.heal();
        rig.run(3_000);

        assertThat(controllers.linkKbps()).isEqualTo(STOPPED_KBPS);
        assertThat(viewer.assignment.getKbps()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void theOtherMonitorsLastReadingOutlastsARestartOnTheDiskOrInTheLedger(boolean cutOff, boolean losesDisk) {
        restartTheSite();
        Runnable heal = cutOff ? rig.cutOff()::heal : () -> {};
        rig.run(700);
        rig.setCapacity(120_000);
        rig.run(2_000);
        rig.agent.kill();
        rig.forwarder.kill();
        if (losesDisk) {
            rig.forwarder.disk().erase();
        }
        heal.run();
        restartTheSite();

        rig.setCapacityOnce("stopped", 200_000);
        rig.run(1_000);

        assertThat(controllers.linkKbps()).isEqualTo(120_000);
    }

    @Test
    void soDoesThatOfAMonitorThatRanOnlyInACutOff() {
        var cutOff = rig.cutOff();
        rig.run(700);
        rig.setCapacityOnce("brief", 120_000);
        rig.run(2_000);
        rig.agent.kill();
        cutOff.heal();
        restartTheSite();

        rig.setCapacityOnce("stopped", 200_000);
        rig.run(1_000);

        assertThat(controllers.linkKbps()).isEqualTo(120_000);
    }

    private void restartTheSite() {
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(4_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDipThatBeganAndEndedInACutOffMovesNobody(boolean newAgent) {
        rig.forwarder.restart();
        if (newAgent) {
            rig.agent.restart();
        }
        rig.run(4_000);
        var cutOff = rig.cutOff();
        rig.run(700);
        rig.setCapacity(0);
        rig.run(2_000);
        rig.setCapacity(RUNNING_KBPS);
        rig.run(6_000);
        cutOff.heal();
        rig.run(5_000);

        assertHeld(JOIN_KBPS);
        assertThat(controllers.linkKbps()).isEqualTo(STOPPED_KBPS);
    }
}
