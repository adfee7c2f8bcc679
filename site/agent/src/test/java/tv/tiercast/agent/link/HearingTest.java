package tv.tiercast.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.site.SealedCatalogs;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.World;

class HearingTest implements ForwarderLink.Listener {
    private final World world = new World(1);
    private final Platform platform = world.machine("agent").boot();
    private final SiteClock clock = new SiteClock(platform, platform.newLoop("lane"));
    private final ShardRoute shard = new ShardRoute(0, new ShardContact(clock, clock.nowMs()));
    private final ForwarderLink forwarder = new ForwarderLink(clock, this);
    private final Hearing hearing = new Hearing();

    @Test
    void aLaneThatHasStalledComplainsOnlyOnceItHasHadTimeToGetAnAnswer() {
        lookAfter(10);
        lookAfter(10);

        lookAfter(2_000);
        assertThat(hearing.isCutOff()).isTrue();
        assertThat(hearing.inTouch()).isTrue();

        for (int tick = 0; tick < 15; tick++) {
            lookAfter(10);
        }
        assertThat(hearing.inTouch()).isFalse();
    }

    @Test
    void oneLongTaskAfterAStallDoesNotUseUpThatTime() {
        lookAfter(10);
        lookAfter(10);

        lookAfter(2_000);
        lookAfter(200);
        assertThat(hearing.inTouch()).isTrue();

        lookAfter(200);
        assertThat(hearing.inTouch()).isFalse();
    }

    private void lookAfter(long ms) {
        world.runFor(Duration.ofMillis(ms));
        long nowMs = clock.tick();
        shard.ask(nowMs);
        hearing.look(shard, forwarder, nowMs);
    }

    @Override
    public void onSavedCatalog(SealedCatalogs catalog) {}

    @Override
    public void onForwarderLink(boolean up) {}

    @Override
    public void onForwarderEvent(ForwarderEvent event) {}

    @Override
    public void onForwarderLinkRenewed() {}
}
