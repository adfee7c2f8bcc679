package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.FromSite;

class SiteContactTest {
    private static final long WALL_MS = 1_800_000_000_000L;

    private final SiteContact contact = new SiteContact();

    @Test
    void timeThatWeSleptAgesMeasurementsEvenOnceOldMessagesHaveBeenRead() {
        hear(50_000, 0, 0);
        assertThat(contact.latestSiteMs(10, WALL_MS + 9_010)).isEqualTo(59_010);
        hear(50_250, 10, 9_010);
        assertThat(contact.latestSiteMs(900, WALL_MS + 9_900)).isEqualTo(59_900);
    }

    @Test
    void aWallClockThatIsSetForwardIsSoonSeenThroughAndNeverMovesSiteTime() {
        hear(50_000, 0, 0);
        for (long nowMs = 250; nowMs <= 1_000; nowMs += 250) {
            hear(50_000 + nowMs, nowMs, 3_600_000 + nowMs);
            assertThat(contact.siteNowMs(nowMs)).isEqualTo(50_000 + nowMs);
        }
        assertThat(contact.latestSiteMs(1_000, WALL_MS + 3_601_000)).isEqualTo(51_000);
    }

    private void hear(long siteMs, long nowMs, long wallSinceStartMs) {
        contact.onMessage(FromSite.newBuilder().setNowMs(siteMs).build(), nowMs, WALL_MS + wallSinceStartMs);
    }
}
