package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FallbackTellingTest {
    private static final int LOWEST_KBPS = 800;

    private final AgentRig rig = new AgentRig();
    private final List<Player> viewers =
            LongStream.rangeClosed(1, 30).mapToObj(rig::player).toList();
    private final Player first = viewers.get(0);

    FallbackTellingTest() {
        viewers.forEach(viewer -> viewer.tune(5));
        rig.run(4_000);
        viewers.forEach(viewer -> viewer.received = 0);
    }

    @Test
    void eachViewerIsToldOnceAndNotBeforeTheFallbackIsSaved() {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(100));
        rig.setCapacity(1_000);

        rig.run(20);
        assertThat(viewers).allMatch(viewer -> viewer.received == 0);

        rig.run(1_000);

        assertThat(viewers).allSatisfy(viewer -> {
            assertThat(viewer.assignment.getKbps()).isEqualTo(LOWEST_KBPS);
            assertThat(viewer.received).isOne();
        });
    }

    @Test
    void aFallbackThatIsNeverSavedIsNeverTold() {
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(200));
        rig.setCapacity(1_000);
        rig.run(20);
        rig.forwarder.powerLoss();
        rig.run(1_000);

        assertThat(viewers).allMatch(viewer -> viewer.received == 0);
    }

    @Test
    void aLostTellingIsRepeatedAsSoonAsTheOthersHaveConfirmed() {
        first.deaf = true;
        cutUntilTheOthersHear();
        first.deaf = false;

        rig.await("the repeat", 25, () -> first.assignment.getKbps() == LOWEST_KBPS);
    }

    @Test
    void aViewerThatMissesThatRepeatTooIsStillTold() {
        first.deaf = true;
        cutUntilTheOthersHear();
        rig.run(35);
        first.deaf = false;

        rig.await("a later repeat", 50, () -> first.assignment.getKbps() == LOWEST_KBPS);
    }

    @Test
    void aLostTellingIsRepeatedSoonThoughNobodyHasConfirmed() {
        viewers.forEach(viewer -> viewer.deaf = true);
        rig.setCapacity(1_000);
        rig.run(20);
        viewers.forEach(viewer -> viewer.deaf = false);

        rig.await(
                "the repeat",
                28,
                () -> viewers.stream().allMatch(viewer -> viewer.assignment.getKbps() == LOWEST_KBPS));
    }

    private void cutUntilTheOthersHear() {
        rig.setCapacity(1_000);
        rig.await(
                "the telling",
                100,
                () -> viewers.stream().skip(1).allMatch(viewer -> viewer.assignment.getKbps() == LOWEST_KBPS));
        rig.run(1);
    }
}
