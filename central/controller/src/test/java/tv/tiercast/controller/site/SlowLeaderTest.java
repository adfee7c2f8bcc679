package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.testing.KnownBug;

/** A new leader plans for a site with room for one group. The site's messages reach it without any delay. */
class SlowLeaderTest {

    private final Ledger ledger = new Ledger(0);
    private final SitePlanner planner = new SitePlanner();
    private final SiteContact contact = new SiteContact();
    private long leaderMs;

    @Test
    void keptRoomComesFreeAfterTenSeconds() {
        assertThat(admitsJustAfterTheRoomWasKept(1)).isTrue();
    }

    /** For its first 10 s, it takes what the site's clock gains on its own for a delay of the first message. */
    @Test
    @KnownBug("a leader's slow clock prolongs the room that is kept for a refused request")
    void itDoesUnderALeaderWithASlowClockToo() {
        assertThat(admitsJustAfterTheRoomWasKept(11.0 / 12)).isTrue();
    }

    private boolean admitsJustAfterTheRoomWasKept(double clockRate) {
        hear(0, clockRate);
        plan(Work.of(Budgets.of(500)));
        ask(1, 1, Priority.BASIC);
        ask(2, 2, Priority.CRITICAL);
        ask(1, 0, Priority.BASIC);
        for (long siteMs = 100; siteMs <= 10_200; siteMs += 100) {
            hear(siteMs, clockRate);
        }
        ask(3, 3, Priority.BASIC);
        return ledger.contains(3);
    }

    private void hear(long siteMs, double clockRate) {
        leaderMs = (long) (siteMs * clockRate);
        contact.onMessage(FromSite.newBuilder().setNowMs(1_000 + siteMs).build(), leaderMs, leaderMs);
    }

    private void ask(long viewer, int channel, Priority priority) {
        long seq = ledger.throughSeq() + 1;
        plan(Work.of(List.of(SiteRequest.newBuilder()
                .setSeq(seq)
                .setRequestKey(seq)
                .setViewer(viewer)
                .setChannel(channel)
                .setDevice("tv")
                .setPriority(priority)
                .build())));
    }

    private void plan(Work work) {
        planner.noteClockSteps(contact.firstDelayMs(), contact.setBackMs());
        ledger.apply(planner.plan(ledger, Lineup.builtIn(), new Measurements(), work, contact.siteNowMs(leaderMs))
                .build());
    }
}
