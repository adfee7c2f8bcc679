package tv.tiercast.cli.operate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.HistoryReport;
import tv.tiercast.api.model.SiteAccount;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.HarmMinute.Harm;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.protocol.ledger.Priority;

@Command(
        name = "report",
        description = "Says who lost picture or quality in the last day, why, and which uplinks to upgrade.")
public final class ReportCommand extends HistoryCommand {
    private static final List<Priority> COLUMNS = List.of(
            Priority.CRITICAL, Priority.PREMIUM, Priority.STANDARD, Priority.BASIC, Priority.PRIORITY_UNSPECIFIED);

    @Mixin
    private SitesOptions sites;

    @Mixin
    private PeriodOptions period;

    @Option(names = "--all", description = "List every site that lost something, not only the worst ten.")
    private boolean all;

    @Override
    int run(OperatorClient client) {
        return showPast(
                client.call(HistoryEndpoints.REPORT, sites.during(period).build()), this::print);
    }

    private void print(HistoryReport report, Screen screen) {
        SiteMinute total = report.getTotal();
        long damagedS = report.getSitesList().stream()
                .mapToLong(SiteAccount::getDamagedS)
                .sum();
        long wantedS = total.getViewerS() + total.getShutOutS();
        screen.line(Screen.count(report.getSitesCount()) + (report.getSitesCount() == 1 ? " site, " : " sites, ")
                        + period(report.getFromMs(), report.getToMs())
                        + ". Viewers' times are added up, without what their own lines cost them.")
                .line("Watched     " + lasting(total.getViewerS()))
                .line("No picture  " + share(lostS(total), wantedS, lasting(lostS(total))))
                .line("Damaged     "
                        + share(damagedS, wantedS, lasting(damagedS) + " with packets lost before the site"))
                .line("Lowered     "
                        + share(
                                total.getLoweredS(),
                                wantedS,
                                lasting(total.getLoweredS()) + " below goal for lack of uplink"))
                .line("Refused     "
                        + share(
                                total.getRefused(),
                                total.getRefused() + total.getAdmitted(),
                                Screen.count(total.getRefused()) + " requests"));
        if (report.getHarmsCount() > 0) {
            printCauses(report.getHarmsList(), screen);
        }
        List<SiteAccount> harmed = report.getSitesList().stream()
                .filter(site -> isHarmed(site.getTotals()) || site.getDamagedS() > 0)
                .toList();
        list(
                "Worst sites",
                "SITE|REGION|>NO PICTURE|>LOWERED|>REFUSED|>SITE SHORT|>SITE CUT OFF|>DAMAGED",
                harmed,
                screen,
                site -> List.of(
                        name(site),
                        site.getRegion(),
                        lasting(lostS(site.getTotals())),
                        lasting(site.getTotals().getLoweredS()),
                        Screen.count(site.getTotals().getRefused()),
                        lasting(site.getTotals().getShortS()),
                        lasting(site.getTotals().getCutOffS()),
                        lasting(site.getDamagedS())));
        list(
                "Uplinks to upgrade, in Mbit/s, with what they cost outside cuts",
                "SITE|>UPLINK|>PEAK TV NEED|>ADD|>NO PICTURE|>LOWERED",
                report.getUpgradesList(),
                screen,
                site -> List.of(
                        name(site),
                        Screen.mbps(site.getUplinkKbps()),
                        Screen.mbps(site.getTotals().getPeakNeedKbps()),
                        Screen.count(site.getUpgradeKbps() / 1000),
                        lasting(site.getTotals().getUplinkLostS()),
                        lasting(site.getTotals().getUplinkLoweredS())));
        if (damagedS > 0) {
            screen.gap()
                    .line(
                            "Where pictures were damaged, an uplink carried less than it is configured to, or a feed was bad.");
        } else if (report.getUpgradesCount() == 0 && report.getSitesCount() > 0) {
            screen.gap().line("Every uplink, as it is configured now, has room for its site's peak need.");
        }
    }

    private static void printCauses(List<HarmMinute> harms, Screen screen) {
        List<List<HarmMinute>> byCause = List.copyOf(harms.stream()
                .collect(Collectors.groupingBy(
                        harm -> List.of(harm.getHarm(), harm.getCause()), LinkedHashMap::new, Collectors.toList()))
                .values());
        screen.gap().table("WHAT|CAUSE|>ALL|>CRITICAL|>PREMIUM|>STANDARD|>BASIC|>NOT KNOWN", byCause, parts -> {
            Harm harm = parts.get(0).getHarm();
            List<String> cells =
                    new ArrayList<>(List.of(Screen.words(harm), parts.get(0).getCause(), amount(harm, parts.stream())));
            COLUMNS.forEach(priority ->
                    cells.add(amount(harm, parts.stream().filter(part -> part.getPriority() == priority))));
            return cells;
        });
    }

    private void list(
            String title,
            String headers,
            List<SiteAccount> sites,
            Screen screen,
            Function<SiteAccount, List<?>> cells) {
        List<SiteAccount> shown = sites.stream().limit(all ? sites.size() : 10).toList();
        if (!shown.isEmpty()) {
            screen.gap().line(title + ":").table(headers, shown, cells);
        }
        if (shown.size() < sites.size()) {
            screen.line("and " + (sites.size() - shown.size()) + " more; --all lists them");
        }
    }

    private static String amount(Harm harm, Stream<HarmMinute> parts) {
        long sum = parts.mapToLong(HarmMinute::getAmount).sum();
        return harm == Harm.REFUSED && sum > 0 ? Screen.count(sum) : lasting(sum);
    }

    private static String share(long part, long whole, String words) {
        return part == 0
                ? "none"
                : words + String.format(Locale.ROOT, " (%.3f%%)", 100.0 * part / Math.max(part, whole));
    }

    private static boolean isHarmed(SiteMinute site) {
        return lostS(site) + site.getLoweredS() + site.getRefused() + site.getCutOffS() > 0;
    }

    private static long lostS(SiteMinute site) {
        return site.getParkedS() + site.getDarkS() + site.getShutOutS();
    }

    private static String name(SiteAccount site) {
        return (site.getTotals().getSite() + " " + site.getName()).strip();
    }
}
