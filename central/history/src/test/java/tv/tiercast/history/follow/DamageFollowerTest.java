package tv.tiercast.history.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.vitals.SiteDamage;

class DamageFollowerTest {
    private final DamageFollower follower = new DamageFollower();
    private final MinuteTally minute = new MinuteTally(7, 0);

    @Test
    void eachSecondCountsOnceThroughRepeatsAndTakeovers() {
        hear(1, 50_000); // from before the history began
        hear(1, 53_000);
        hear(1, 53_000);
        hear(1, 54_000);
        hear(2, 6_000);

        assertThat(minute.rows(HistoryTable.HARMS))
                .map(HarmMinute.class::cast)
                .extracting(HarmMinute::getHarm, HarmMinute::getPriority, HarmMinute::getAmount)
                .containsExactly(tuple(HarmMinute.Harm.DAMAGED, Priority.PREMIUM, 10L));
        assertThat(((SiteMinute) minute.rows(HistoryTable.SITES).get(0)).getRefused())
                .isZero();
    }

    private void hear(long epoch, long premiumMs) {
        SiteDamage.Builder totals =
                SiteDamage.newBuilder().setEpoch(epoch).addAllViewerMs(List.of(0L, premiumMs, 0L, 0L));
        follower.addNews(totals.build(), minute);
    }
}
