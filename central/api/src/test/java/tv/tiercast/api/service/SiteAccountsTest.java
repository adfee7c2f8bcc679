package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.HistoryReport;
import tv.tiercast.api.model.SiteAccount;
import tv.tiercast.api.wire.AnswerCsv;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;

class SiteAccountsTest {
    private static final String FORMULA = "=1+1, \"north\"";

    private final HistoryReport report = SiteAccounts.report(
                    List.of(
                            needing(0, 120_000)
                                    .setLoweredS(9000)
                                    .setUplinkLoweredS(9000)
                                    .build(),
                            needing(1, 59_400).setParkedS(10).setUplinkLostS(10).build(),
                            needing(2, 40_000).setParkedS(500).build(),
                            needing(3, 900_000).build()),
                    List.of(),
                    new SiteIndex(NetworkConfig.newBuilder()
                            .addSites(site(0))
                            .addSites(site(1))
                            .addSites(site(2).setName(FORMULA))
                            .build()),
                    Map.of())
            .build();

    @Test
    void onlyAnUplinkThatIsTooSmallIsUpgradedAndLostPicturesComeFirst() {
        assertThat(report.getSitesList())
                .extracting(site -> site.getTotals().getSite())
                .containsExactly(2, 1, 0, 3);
        assertThat(report.getUpgradesList())
                .extracting(site -> site.getTotals().getSite(), SiteAccount::getUpgradeKbps)
                .containsExactly(tuple(1, 20_000L), tuple(0, 143_000L));
        assertThat(report.getTotal().getParkedS()).isEqualTo(510);
    }

    @Test
    void damagedTimeRanksItsSiteAndIsListedOnceForAll() {
        HarmMinute.Builder damage = HarmMinute.newBuilder().setHarm(HarmMinute.Harm.DAMAGED);
        HistoryReport.Builder damaged = SiteAccounts.report(
                List.of(needing(0, 1).setParkedS(20).build(), needing(1, 1).build()),
                List.of(
                        damage.setSite(0).setAmount(5).build(),
                        damage.setSite(1).setAmount(60).build()),
                new SiteIndex(NetworkConfig.getDefaultInstance()),
                Map.of());

        assertThat(damaged.getSitesList()).extracting(SiteAccount::getDamagedS).containsExactly(60L, 5L);
        assertThat(damaged.getHarmsList())
                .containsExactly(damage.clearSite().setAmount(65).build());
    }

    @Test
    void anUpgradeAllowsForTheShareThatAMonitorKeepsBack() {
        assertThat(SiteAccounts.report(
                                List.of(needing(0, 49_500).build()),
                                List.of(),
                                new SiteIndex(NetworkConfig.newBuilder()
                                        .addSites(site(0))
                                        .build()),
                                Map.of(0, 0.25))
                        .getUpgradesList())
                .extracting(SiteAccount::getUpgradeKbps)
                .containsExactly(100_000L);
    }

    @Test
    void aNameStaysTextInASpreadsheet() {
        assertThat(AnswerCsv.of(report, true).lines())
                .hasSize(5)
                .element(1)
                .asString()
                .startsWith("\"'=1+1, \"\"north\"\"\",");
    }

    private static SiteMinute.Builder needing(int site, long kbps) {
        return SiteMinute.newBuilder().setSite(site).setShortS(60).setPeakNeedKbps(kbps);
    }

    private static SiteConfig.Builder site(int id) {
        return SiteConfig.newBuilder().setId(id).setUplinkKbps(100_000).setTvShare(0.5);
    }
}
