package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.ListedMachine.State;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.runtime.SiteSet;

class MachineRegisterTest {
    private final MachineRegister restored =
            MachineRegister.of(Settings.newBuilder().setGeneration(9).build(), 300_000);

    @Test
    void aMachineThatReplacedAStoppedOneAfterTheBackupIsNotStopped() {
        assertThat(stateOfTheReplacement()).isEqualTo(State.ENROLLED);
    }

    @Test
    void unlessTheStopIsGivenAgainAfterTheRestore() {
        restored.noteOrder(SiteSet.parse("0"), "main", true);
        assertThat(stateOfTheReplacement()).isEqualTo(State.STOPPED);
    }

    private State stateOfTheReplacement() {
        restored.put(enrolled(100, true));
        restored.takeBack(enrolled(200, false));
        return restored.stateOf(restored.find(0, "main"));
    }

    private static MachineRecord enrolled(long wallS, boolean stopped) {
        return MachineRecord.newBuilder()
                .setName("main")
                .setEnrolled(MachineRecord.Enrolled.newBuilder().setWallS(wallS).setStopped(stopped))
                .build();
    }
}
