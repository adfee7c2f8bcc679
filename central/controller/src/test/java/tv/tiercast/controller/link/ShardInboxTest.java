package tv.tiercast.controller.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Counters;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.simulator.World;

class ShardInboxTest {
    private static final FromSite MESSAGE = FromSite.newBuilder()
            .setDigest(Digest.newBuilder().addViewer(1).addLink(1).setLinkCapacityKbps(5))
            .addAllRequests(Collections.nCopies(9, SiteRequest.getDefaultInstance()))
            .build();

    @Test
    void aStalledShardLosesLinkStatesThenRequestsAndCapacitiesLast() {
        World world = new World(1);
        List<String> received = new ArrayList<>();
        Counters counters = new Counters();
        ShardInbox inbox = new ShardInbox(
                world.machine("controller").boot().newLoop("shard"),
                (link, messages, withStates) -> received.add(withStates + " "
                        + messages.get(0).getDigest().getViewerCount() + " "
                        + messages.get(0).getRequestsCount() + " "
                        + messages.get(0).getDigest().getLinkCapacityKbps()),
                counters);
        for (int i = 0; i < 200; i++) {
            inbox.offer(null, Collections.nCopies(1000, MESSAGE), false);
        }
        assertThat(inbox.isShedding()).isTrue();
        assertThat(counters.get(Counter.MESSAGES_SHED)).isPositive();

        world.runFor(Duration.ofSeconds(1));
        assertThat(received.stream().distinct()).containsExactly("true 1 9 5", "false 0 9 5", "false 0 0 5");
        assertThat(inbox.isShedding()).isFalse();
    }

    @Test
    void digestsWaitForCompanyAndARequestAfterThemDoesNot() {
        World world = new World(1);
        List<Integer> requests = new ArrayList<>();
        ShardInbox inbox = new ShardInbox(
                world.machine("controller").boot().newLoop("shard"),
                (link, messages, withStates) -> requests.add(messages.get(0).getRequestsCount()),
                new Counters());
        List<FromSite> digest = List.of(MESSAGE.toBuilder().clearRequests().build());
        inbox.offer(null, digest, false);
        for (int ms = 0; ms < 21 && requests.isEmpty(); ms++) {
            world.runFor(Duration.ofMillis(1));
        }
        assertThat(requests).containsExactly(0);

        inbox.offer(null, List.of(MESSAGE), false);
        world.runFor(Duration.ofMillis(1));
        assertThat(requests).as("the digest has not used up this beat").containsExactly(0, 9);

        world.runFor(Duration.ofMillis(5));
        inbox.offer(null, digest, false);
        world.runFor(Duration.ofMillis(6));
        assertThat(requests).containsExactly(0, 9);
        inbox.offer(null, digest, true);
        world.runFor(Duration.ofMillis(1));
        assertThat(requests).containsExactly(0, 9, 0, 0);
    }
}
