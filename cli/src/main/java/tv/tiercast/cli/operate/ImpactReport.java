package tv.tiercast.cli.operate;

import java.util.List;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.cli.Screen;

/** Prints what {@code whatif} and a configuration's preview found. */
final class ImpactReport {
    private static final int SHOWN_SITES = 10;

    private ImpactReport() {}

    static void print(Impact impact, Screen screen) {
        SiteImpact total = impact.getTotal();
        if (!impact.getUnreported().isEmpty()) {
            screen.line(
                    "Sites " + impact.getUnreported()
                            + " have yet to report, so their viewers are unknown. What follows holds for the other sites only.");
        }
        if (total.getBudgetKbps() != total.getBudgetNowKbps()) {
            screen.line("The budget would " + (total.getBudgetKbps() > total.getBudgetNowKbps() ? "rise" : "fall")
                    + " from " + Screen.mbps(total.getBudgetNowKbps()) + " to " + Screen.mbps(total.getBudgetKbps())
                    + " Mbit/s.");
        }
        if (!impact.getAboveNormal().isEmpty()) {
            screen.line(aboveNormal("would be", impact.getAboveNormal()));
        }
        if (total.getViewers() == 0) {
            screen.line("No viewer would be moved."
                    + (total.getRefused() == 0
                            ? ""
                            : " Those who were lately refused need " + Screen.mbps(total.getNeedKbps()) + " Mbit/s."));
            return;
        }
        screen.line(moves(impact))
                .line("Uplink would go from " + Screen.mbps(total.getCommittedNowKbps()) + " to "
                        + Screen.mbps(total.getCommittedKbps()) + " Mbit/s. Everyone at goal needs "
                        + Screen.mbps(total.getNeedKbps())
                        + (total.getRefused() == 0
                                ? ""
                                : ", with the " + Screen.count(total.getRefused()) + " who were lately refused")
                        + ".");
        if (total.getUnmeasured() > 0) {
            screen.line("The need is an estimate: " + Screen.count(total.getUnmeasured())
                    + " of the viewers have no fresh measurement.");
        }
        if (!impact.getOtherRelease().isEmpty()) {
            screen.line("The agents of sites " + impact.getOtherRelease()
                    + " are of another release, and may plan otherwise.");
        }
        if (impact.getBySiteCount() == 1 && impact.getBySite(0).getLinksCount() > 0) {
            printLinks(impact.getBySite(0), screen);
        }
        if (total.getMoved() > 0) {
            printDetail(impact, screen);
        }
    }

    private static String moves(Impact impact) {
        SiteImpact total = impact.getTotal();
        return "Of " + Screen.count(total.getViewers()) + " viewers at " + Screen.count(impact.getSites())
                + (impact.getSites() == 1 ? " site, " : " sites, ") + Screen.count(total.getMoved())
                + " would be moved: " + Screen.count(total.getLowered()) + " lowered, "
                + Screen.count(total.getParked()) + " parked, " + Screen.count(total.getRaised()) + " raised.";
    }

    static String aboveNormal(String verb, String sites) {
        return "The budget " + verb + " ABOVE NORMAL at sites " + sites
                + ": TV may take more than its share of the uplink.";
    }

    private static void printLinks(SiteImpact site, Screen screen) {
        screen.gap()
                .table(
                        "LINK|>BUDGET Mbit/s|>WOULD BE|>COMMITTED|>WOULD BE|>NEED|>VIEWERS|>LOWERED|>PARKED",
                        site.getLinksList(),
                        link -> List.of(
                                link.getName(),
                                Screen.mbps(link.getBudgetNowKbps()),
                                Screen.mbps(link.getBudgetKbps()),
                                Screen.mbps(link.getCommittedNowKbps()),
                                Screen.mbps(link.getCommittedKbps()),
                                Screen.mbps(link.getNeedKbps()),
                                link.getViewers(),
                                link.getLowered(),
                                link.getParked()));
    }

    private static void printDetail(Impact impact, Screen screen) {
        screen.gap()
                .table(
                        "PRIORITY|>VIEWERS|>LOWERED|>PARKED",
                        impact.getByPriorityList(),
                        row -> List.of(
                                Screen.words(row.getPriority()),
                                Screen.count(row.getViewers()),
                                Screen.count(row.getLowered()),
                                Screen.count(row.getParked())));
        if (impact.getBySiteCount() == 1) {
            screen.gap()
                    .table(
                            ">FOR EXAMPLE, VIEWER|PRIORITY|>CHANNEL|>FROM kbit/s|>TO",
                            impact.getBySite(0).getMovesList(),
                            move -> List.of(
                                    move.getViewer(),
                                    Screen.words(move.getPriority()),
                                    move.getChannel(),
                                    rate(move.getFromKbps()),
                                    rate(move.getToKbps())));
            return;
        }
        screen.gap()
                .table(
                        ">WORST SITES|NAME|>VIEWERS|>MOVED|>LOWERED|>PARKED|>BUDGET Mbit/s|>NEED Mbit/s",
                        impact.getBySiteList().stream().limit(SHOWN_SITES).toList(),
                        site -> List.of(
                                site.getSite(),
                                site.getName(),
                                site.getViewers(),
                                site.getMoved(),
                                site.getLowered(),
                                site.getParked(),
                                Screen.mbps(site.getBudgetKbps()),
                                Screen.mbps(site.getNeedKbps())));
    }

    private static String rate(int kbps) {
        return kbps == 0 ? "parked" : Screen.count(kbps);
    }
}
