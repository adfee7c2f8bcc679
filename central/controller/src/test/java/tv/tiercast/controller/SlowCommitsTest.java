package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Sites gather their records behind a queue, but not behind slow disks, so a leader tells them which it is. */
class SlowCommitsTest {
    private static final Duration SLOW = Duration.ofMillis(40);

    private final TestCluster cluster = new TestCluster();
    private final WritingAgent agent = WritingAgent.owning(cluster, 0, 1);

    @Test
    void slowDisksExplainThem() {
        cluster.controllers.forEach(machine -> machine.disk().setSyncTime(SLOW));

        storeSlowly();

        assertThat(agent.echoed.getBusy()).isFalse();
    }

    @Test
    void aQueueOnTheWayToTheFollowersMakesItBusy() {
        cluster.controllers.forEach(machine -> machine.setSendDelay(SLOW.dividedBy(2), Duration.ZERO));

        storeSlowly();

        assertThat(agent.echoed.getBusy()).isTrue();
    }

    private void storeSlowly() {
        for (int viewer = 100; viewer < 140; viewer++) {
            agent.store(agent.join(viewer, 5));
        }
        assertThat(agent.echoed.getCommitMs()).isGreaterThanOrEqualTo(SLOW.toMillis());
    }
}
