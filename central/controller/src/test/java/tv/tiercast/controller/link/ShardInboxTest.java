package tv.tiercast.controller.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.runtime.Loop;
import tv.tiercast.simulator.World;

class ShardInboxTest {
    private static final List<FromSite> SUMMARY = List.of(
            FromSite.newBuilder().setSummary(SiteSummary.getDefaultInstance()).build());
    private static final FromSite RECORD = FromSite.newBuilder()
            .setAppend(SiteAppend.newBuilder().addSteps(ByteString.EMPTY))
            .build();

    private final World world = new World(1);
    private final List<Integer> steps = new ArrayList<>();
    private final Counters counters = new Counters();
    private final Loop loop = world.machine("controller").boot().newLoop("shard");
    private final CommitRounds rounds = new CommitRounds();
    private final ShardInbox inbox = leadersInbox();

    @Test
    void recordsOfAllShardsGatherOnlyWhileACommitIsUnderWay() {
        ShardInbox other = leadersInbox();
        inbox.offer(null, List.of(RECORD), false);
        world.runFor(Duration.ofNanos(200_000));
        assertThat(steps).as("the log was idle").hasSize(1);

        long proposedNanos = loop.nowNanos();
        inbox.offer(null, List.of(RECORD), false);
        other.offer(null, List.of(RECORD), false);
        world.runFor(Duration.ofMillis(2));
        assertThat(steps).hasSize(1);
        inbox.onCommitted(proposedNanos);
        world.runFor(Duration.ofNanos(200_000));
        assertThat(steps).hasSize(3);

        other.offer(null, List.of(RECORD), false);
        other.onCommitted(proposedNanos);
        world.runFor(Duration.ofMillis(4));
        assertThat(steps).as("that entry was of the round before").hasSize(3);
        world.runFor(Duration.ofMillis(1));
        assertThat(steps).as("a slow commit holds up no more").hasSize(4);
    }

    private ShardInbox leadersInbox() {
        ShardInbox made = new ShardInbox(
                loop,
                rounds,
                (link, messages) -> steps.add(messages.get(0).getAppend().getStepsCount()),
                counters);
        made.setLeading(true);
        return made;
    }

    @Test
    void aStalledShardShedsWhatItHasNoRoomFor() {
        for (int i = 0; i < 400; i++) {
            inbox.offer(null, Collections.nCopies(1000, RECORD), false);
        }
        assertThat(inbox.isShedding()).isTrue();
        assertThat(counters.get(Counter.MESSAGES_SHED)).isPositive();

        world.runFor(Duration.ofSeconds(1));
        assertThat(steps).hasSize(300);
        assertThat(inbox.isShedding()).isFalse();
    }

    @Test
    void summariesWaitForCompanyAndARecordAfterThemDoesNot() {
        inbox.offer(null, SUMMARY, false);
        for (int ms = 0; ms < 21 && steps.isEmpty(); ms++) {
            world.runFor(Duration.ofMillis(1));
        }
        assertThat(steps).containsExactly(0);

        inbox.offer(null, List.of(RECORD), false);
        world.runFor(Duration.ofMillis(1));
        assertThat(steps).as("the summary has not used up this round").containsExactly(0, 1);

        world.runFor(Duration.ofMillis(5));
        inbox.offer(null, SUMMARY, false);
        world.runFor(Duration.ofMillis(6));
        assertThat(steps).containsExactly(0, 1);
        inbox.offer(null, SUMMARY, true);
        world.runFor(Duration.ofMillis(1));
        assertThat(steps).containsExactly(0, 1, 0, 0);
    }
}
