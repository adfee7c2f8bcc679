package tv.tiercast.api.service;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.HistoryReport;
import tv.tiercast.api.model.SiteAccount;
import tv.tiercast.history.ask.RowSums;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.protocol.config.SiteConfig;

/** Ranks sites by what their viewers lost, and works out which uplinks are too small. */
final class SiteAccounts {
    /** The planner may leave a hundredth of a budget unspent. */
    private static final double SPENDABLE = 0.99;

    private static final Comparator<SiteAccount> BY_LOSS = Comparator.<SiteAccount>comparingLong(
                    site -> site.getTotals().getParkedS()
                            + site.getTotals().getDarkS()
                            + site.getTotals().getShutOutS()
                            + site.getDamagedS())
            .thenComparingLong(site -> site.getTotals().getLoweredS())
            .thenComparingLong(site -> site.getTotals().getRefused())
            .thenComparingLong(site -> site.getTotals().getCutOffS());
    private static final Comparator<SiteMinute> BY_LOSS_FOR_UPLINK =
            Comparator.comparingLong(SiteMinute::getUplinkLostS).thenComparingLong(SiteMinute::getUplinkLoweredS);

    private SiteAccounts() {}

    /** @param monitorShares by site, the part of its link that a monitor now gives to TV */
    static HistoryReport.Builder report(
            List<SiteMinute> totals, List<HarmMinute> harms, SiteIndex index, Map<Integer, Double> monitorShares) {
        Map<Integer, Long> damagedS = harms.stream()
                .filter(harm -> harm.getHarm() == HarmMinute.Harm.DAMAGED)
                .collect(Collectors.toMap(HarmMinute::getSite, HarmMinute::getAmount, Long::sum));
        List<SiteAccount> accounts = totals.stream()
                .map(site -> account(site, index.find(site.getSite()), monitorShares.getOrDefault(site.getSite(), 1.0))
                        .setDamagedS(damagedS.getOrDefault(site.getSite(), 0L))
                        .build())
                .sorted(BY_LOSS.reversed()
                        .thenComparingInt(site -> site.getTotals().getSite()))
                .toList();
        List<SiteMinute> total = RowSums.of(
                Lists.transform(totals, site -> site.toBuilder().clearSite().build()));
        return HistoryReport.newBuilder()
                .addAllSites(accounts)
                .setTotal(total.isEmpty() ? SiteMinute.getDefaultInstance() : total.get(0))
                .addAllHarms(RowSums.of(Lists.transform(
                                harms, harm -> harm.toBuilder().clearSite().build()))
                        .stream()
                        .sorted(Comparator.comparing(HarmMinute::getHarm).thenComparingLong(harm -> -harm.getAmount()))
                        .toList())
                .addAllUpgrades(accounts.stream()
                        .filter(account -> account.getUpgradeKbps() > 0)
                        .sorted(Comparator.comparing(SiteAccount::getTotals, BY_LOSS_FOR_UPLINK)
                                .thenComparingLong(SiteAccount::getUpgradeKbps)
                                .reversed())
                        .toList());
    }

    private static SiteAccount.Builder account(SiteMinute totals, @Nullable SiteConfig config, double monitorShare) {
        SiteAccount.Builder account = SiteAccount.newBuilder().setTotals(totals);
        if (config != null) {
            double lackingKbps = totals.getPeakNeedKbps() / SPENDABLE / Math.min(config.getTvShare(), monitorShare)
                    - config.getUplinkKbps();
            account.setName(config.getName())
                    .setRegion(config.getRegion())
                    .setUplinkKbps(config.getUplinkKbps())
                    .setUpgradeKbps(
                            lackingKbps > 0 && totals.getShortS() > 0
                                    ? 1000 * (long) Math.ceil(lackingKbps / 1000)
                                    : 0);
        }
        return account;
    }
}
