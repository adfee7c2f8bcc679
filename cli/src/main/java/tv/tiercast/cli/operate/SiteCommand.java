package tv.tiercast.cli.operate;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Cohort;
import tv.tiercast.api.model.Group;
import tv.tiercast.api.model.Site;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.TreeLink;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.LinkBudget;
import tv.tiercast.protocol.ledger.PlannedStart.Stage;

@Command(name = "site", description = "Shows one site: budget, load, the forwarder's counter, scores and groups.")
public final class SiteCommand extends ClientCommand {
    private static final int SHOWN_GROUPS = 15;

    @Parameters(paramLabel = "ID", description = "The site's number or name.")
    private String id;

    @Option(names = "--all", description = "List every group, not only the most watched.")
    private boolean all;

    @Option(names = "--ledger", description = "Print the whole committed ledger as JSON instead.")
    private boolean ledger;

    @Override
    int run(OperatorClient client) {
        SiteRequest request = SiteRequest.newBuilder().setSite(id).build();
        if (ledger) {
            json = true;
            return show(client.call(Endpoints.LEDGER, request), (snapshot, screen) -> {});
        }
        return show(client.call(Endpoints.SITE, request), this::print);
    }

    private void print(Site site, Screen screen) {
        SiteSummary summary = site.getSummary();
        screen.line(Screen.site(summary.getSite(), summary.getName())
                        + (summary.getRegion().isEmpty() ? "" : " in " + summary.getRegion()) + ": "
                        + Screen.words(summary.getCondition()) + (summary.getMaintenance() ? ", under maintenance" : "")
                        + (summary.getStale()
                                ? " (STALE: its shard has no quorum, and these figures may be far out of date)"
                                : ""))
                .line("Budget     " + Screen.mbps(summary.getBudgetKbps()) + " Mbit/s (normally "
                        + Screen.mbps(summary.getNormalKbps()) + ")");
        if (summary.hasPendingBudgetKbps()) {
            screen.line("Pending    " + Screen.mbps(summary.getPendingBudgetKbps())
                    + " Mbit/s, which the site has yet to apply");
        }
        printDeclarations("           ", site.getBudget(), site, screen);
        screen.line("Committed  " + Screen.mbps(summary.getCommittedKbps()) + " Mbit/s in " + summary.getGroups()
                + " groups");
        ChannelRuleOptions.print(site.getBudget().getTiers(), screen);
        if (site.hasHoldEndsWallMs()) {
            screen.line("Hold       its viewers are raised by " + Screen.time(site.getHoldEndsWallMs()));
        }
        if (site.hasNeedKbps()) {
            screen.line("Need       " + Screen.mbps(site.getNeedKbps()) + " Mbit/s would put everyone at goal"
                    + (summary.getRefused() > 0 ? ", the refused too" : ""));
        }
        if (summary.hasFallback()) {
            StandingFallback fallback = summary.getFallback();
            screen.line("Fallback   " + Screen.mbps(fallback.getLoadKbps()) + " Mbit/s, to fit "
                    + Screen.mbps(fallback.getBudgetKbps()) + ": the site moved " + Screen.count(fallback.getMoved())
                    + " viewers by itself " + fallback.getLastedMs() / 1_000 + " s ago");
        }
        screen.line("Forwarder  " + traffic(site))
                .line("Viewers    " + Screen.count(summary.getViewers())
                        + (summary.getUnheard()
                                ? "; this controller has not heard what they hold"
                                : ", of whom " + Screen.count(summary.getLowered()) + " lowered for budget and "
                                        + Screen.count(summary.getParked()) + " parked"));
        StatusCommand.printUnserved("%-11s", summary.getDark(), summary.getRefused(), screen);
        screen.line("Ledger     version " + site.getVersion()
                        + (summary.getUnheard() ? "" : " (the site has " + site.getInstalledVersion() + ")")
                        + ", shard " + site.getShard() + " on controller " + site.getController())
                .line("Agent      " + (site.getAgent().isEmpty() ? "none yet" : site.getAgent()));
        if (site.getLinksCount() > 0) {
            printLinks(site, screen);
        }
        if (summary.getViewers() > 0) {
            if (summary.hasFallback()) {
                screen.gap().line("These tables are from before the fallback.");
            } else if (summary.getUnheard()) {
                screen.gap().line("These tables show what is committed, which is not known to be what viewers hold.");
            }
            printCohorts("PRIORITY", site.getByPriorityList(), screen);
            printCohorts("DEVICE", site.getByDeviceList(), screen);
            printGroups(site.getGroupsList(), screen);
        }
    }

    private static String traffic(Site site) {
        SiteSummary summary = site.getSummary();
        if (summary.getSimulated()) {
            return "steers no video, as it runs without --bridge";
        }
        return Screen.mbps(summary.getSentKbps()) + " Mbit/s " + (isCutOff(summary) ? "when last heard; " : "lately; ")
                + Screen.count(site.getSentBytes()) + " bytes sent";
    }

    private static boolean isCutOff(SiteSummary site) {
        return site.getCondition() == SiteSummary.Condition.CUT_OFF
                || site.getCondition() == SiteSummary.Condition.BUDGET_PENDING;
    }

    private static void printLinks(Site site, Screen screen) {
        LinkTree tree = LinkTree.of(LinkBudgets.configsOf(site.getBudget()));
        Function<TreeLink, List<String>> way = link -> tree.wayTo(tree.named(link.getName()));
        screen.gap()
                .table(
                        "LINK|>NORMAL Mbit/s|>BUDGET|>COMMITTED|>NEED|>VIEWERS|>LOWERED|>PARKED|",
                        site.getLinksList().stream()
                                .sorted(Comparator.comparing(
                                        way, Comparators.lexicographical(Comparator.<String>naturalOrder())))
                                .toList(),
                        link -> List.of(
                                "  ".repeat(way.apply(link).size() - 1) + link.getName(),
                                Screen.mbps(link.getNormalKbps()),
                                Screen.mbps(link.getBudgetKbps()),
                                Screen.mbps(link.getCommittedKbps()),
                                Screen.mbps(link.getNeedKbps()),
                                link.getViewers(),
                                link.getLowered(),
                                link.getParked(),
                                link.hasPendingBudgetKbps()
                                        ? Screen.mbps(link.getPendingBudgetKbps()) + " is PENDING"
                                        : ""));
        for (LinkBudget link : site.getBudget().getLinksList()) {
            printDeclarations(link.getConfig().getName() + ": ", link.getBudget(), site, screen);
        }
        if (site.getBehindNoLink() > 0) {
            screen.line(Screen.count(site.getBehindNoLink())
                    + " of the viewers have a port that no link names, and count on the uplink alone.");
        }
    }

    private static void printDeclarations(String lead, Budget budget, Site site, Screen screen) {
        for (Declaration declared : budget.getDeclarationsList()) {
            if (!PlannedBudgets.isOver(declared)) {
                boolean overdue = site.getOverdueList().contains(declared.getSource());
                screen.line(lead + Screen.mbps(declared.getKbps()) + " from "
                        + LinkSources.withoutLink(declared.getSource())
                        + (PlannedBudgets.stageOf(declared) == Stage.STARTED
                                ? ""
                                : ", DUE at " + Screen.time(declared.getStart().getWallMs()))
                        + (declared.getExpiresWallMs() == 0
                                ? ""
                                : ", until " + Screen.time(declared.getExpiresWallMs()))
                        + PlannedBudgets.remark(declared)
                        + (overdue ? ", OVERDUE since " + Screen.time(declared.getOverdueWallMs()) : ""));
            }
        }
        if (budget.hasLinkKbps()) {
            screen.line(lead
                    + Screen.mbps(budget.getLinkKbps())
                    + (budget.getLinkMonitor().equals(MonitorReadings.INFERRED)
                            ? " from what got through when its uplink lost packets"
                            : " from the site's link reading"));
        }
    }

    private static void printCohorts(String kind, List<Cohort> cohorts, Screen screen) {
        screen.gap()
                .table(
                        kind + "|>VIEWERS|>AT GOAL|>PARKED|>MEAN SCORE|>BELOW MINIMUM",
                        cohorts,
                        cohort -> List.of(
                                cohort.getName(),
                                cohort.getViewers(),
                                cohort.getAtGoal(),
                                cohort.getParked(),
                                Screen.score(cohort.getMeanScore()),
                                cohort.getBelowMinimum()));
    }

    private void printGroups(List<Group> groups, Screen screen) {
        List<Group> shown = all
                ? groups
                : groups.stream()
                        .sorted(Comparator.<Group, Boolean>comparing(group -> !group.getSilent())
                                .thenComparingInt(group -> -group.getMembers()))
                        .limit(SHOWN_GROUPS)
                        .toList();
        screen.gap()
                .table(
                        "CHANNEL|>kbit/s|ADDRESS|>MEMBERS|PRECEDENCE|>A VIEWER",
                        shown,
                        group -> List.of(
                                group.getChannelName(),
                                group.getKbps() == 0 ? "slate" : Screen.count(group.getKbps()),
                                group.getAddress() + (group.getSilent() ? " SILENT" : ""),
                                group.getMembers(),
                                Screen.words(group.getPrecedence()),
                                group.getSampleViewer()));
        if (shown.size() < groups.size()) {
            screen.line("and " + (groups.size() - shown.size()) + " more groups; --all lists them");
        }
    }
}
