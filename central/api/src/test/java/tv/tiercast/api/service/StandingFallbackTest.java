package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Status;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.config.SiteConfig;

/** What an operator is told while a site's fallback has not been taken in. */
class StandingFallbackTest {
    @Test
    void onlyOneThatLastsRaisesAnAlarm() {
        FleetQueries.View view =
                new FleetQueries.View(List.of(summary(1, 40), summary(2, 6_000)), Map.of(), List.of(), 0);
        assertThat(Alarms.of(System.currentTimeMillis(), Status.getDefaultInstance(), view, Map.of()))
                .filteredOn(alarm -> alarm.getName().equals("fallback_standing"))
                .extracting(alarm -> alarm.getCritical() + " " + alarm.getSites())
                .containsExactly("true 2");
    }

    @Test
    void noNodeOfTheSiteIsSafeToRestart() {
        assertThat(RestartSafety.ofSite(state(40), RestartSafety::ofForwarder)).contains("has fallen back");
    }

    @Test
    void whyClaimsNoTierButTheSlate() {
        assertThat(Explanations.unconfirmed(summary(1, 6_000), 4_000))
                .contains("Its tier is not known: 6 s ago", "to fit 3 Mbit/s", "18 of its 20 viewers");
        assertThat(Explanations.unconfirmed(summary(1, 6_000), 0)).isNull();
        assertThat(Explanations.unconfirmed(SiteSummary.getDefaultInstance(), 4_000))
                .isNull();
    }

    @Test
    void aBudgetThatTheFallbackFitsIsNotCalledPending() {
        SiteState.Builder state = state(40).toBuilder().setConnected(false).setBudgetPending(true);
        state.getFallbackBuilder().setLoadKbps(2_800);
        SiteConfig site = SiteConfig.getDefaultInstance();
        assertThat(FleetQueries.summary(site, state.setBudgetKbps(3_000).build(), false)
                        .getCondition())
                .isEqualTo(SiteSummary.Condition.CUT_OFF);
        assertThat(FleetQueries.summary(site, state.setBudgetKbps(1_000).build(), false)
                        .getCondition())
                .isEqualTo(SiteSummary.Condition.BUDGET_PENDING);
    }

    private static SiteSummary summary(int site, long lastedMs) {
        return FleetQueries.summary(SiteConfig.newBuilder().setId(site).build(), state(lastedMs), false);
    }

    private static SiteState state(long lastedMs) {
        SiteState.Builder state =
                SiteState.newBuilder().setAgent("here:1").setConnected(true).setViewers(20);
        state.getOwnerBuilder().setEpoch(1);
        state.getFallbackBuilder().setBudgetKbps(3_000).setMoved(18).setLastedMs(lastedMs);
        return state.build();
    }
}
