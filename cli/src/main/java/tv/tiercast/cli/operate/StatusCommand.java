package tv.tiercast.cli.operate;

import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.ShardMove;
import tv.tiercast.api.model.SiteCatalog;
import tv.tiercast.api.model.SiteNodes;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.Totals;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;

@Command(
        name = "status",
        description = {
            "Shows a running cluster: alarms, controllers, leaders and totals.",
            "",
            "Exits with 1 if any shard lacks a quorum."
        })
public final class StatusCommand extends ClientCommand {
    private static final int SHOWN_SITES_CHARS = 60;

    @Override
    int run(OperatorClient client) {
        Status status = client.call(Endpoints.STATUS);
        show(status, StatusCommand::print);
        return status.getServing() ? 0 : 1;
    }

    private static void print(Status status, Screen screen) {
        Totals totals = status.getTotals();
        screen.line((status.getServing() ? "Serving" : "NOT SERVING every site") + ", with configuration version "
                        + status.getConfigVersion() + " (as controller " + status.getController() + " sees it)")
                .line("Sites    " + Screen.count(totals.getSitesConnected()) + " of " + Screen.count(totals.getSites())
                        + " connected"
                        + (totals.getSitesUnknown() == 0
                                ? ""
                                : "; nothing is known of " + Screen.count(totals.getSitesUnknown())));
        printTotals(totals, screen);
        for (SiteNodes nodes : status.getSiteNodesList()) {
            screen.line("Version  " + version(nodes.getVersion()) + ": the " + nodes.getRole() + " of sites "
                    + nodes.getSites());
        }
        for (SiteCatalog catalog : status.getSiteCatalogsList()) {
            if (catalog.getConfigVersion() < status.getConfigVersion()) {
                screen.line("Behind   configuration version " + catalog.getConfigVersion() + " still runs at sites "
                        + catalog.getSites());
            }
        }
        screen.gap();
        printControllers(status, screen);
        status.getMovesList().forEach(move -> screen.line(describe(move)));
        screen.gap();
        if (status.getAlarmsList().stream().allMatch(Alarm::getAdvice)) {
            screen.line("No alarms.");
        }
        for (Alarm alarm : status.getAlarmsList()) {
            String sites = alarm.getSites().length() > SHOWN_SITES_CHARS ? "see 'tiercast sites'" : alarm.getSites();
            screen.line((alarm.getCritical() ? "CRITICAL " : alarm.getAdvice() ? "advice   " : "warning  ")
                    + alarm.getName() + ": " + alarm.getDetail() + (sites.isEmpty() ? "" : " [" + sites + "]"));
        }
    }

    private static String describe(ShardMove move) {
        return (move.getShard() < 0 ? "The directory" : "Shard " + move.getShard())
                + (move.getLeaving() == move.getNewcomer()
                        ? " is undoing its move to controller "
                        : " is moving from controller " + move.getLeaving() + " to ")
                + move.getNewcomer() + " (" + move.getLastedS() + " s" + (move.getStalled() ? ", STALLED)" : ")");
    }

    private static void printTotals(Totals totals, Screen screen) {
        if (totals.getSitesUnknown() > 0 && totals.getSitesUnknown() == totals.getSites()) {
            screen.line("Viewers  unknown").line("Uplink   unknown");
            return;
        }
        String part = totals.getSitesUnknown() == 0 ? "" : " (at the known sites only)";
        screen.line("Viewers  " + Screen.count(totals.getViewers()) + ", of whom " + Screen.count(totals.getLowered())
                + " lowered for budget and " + Screen.count(totals.getParked()) + " parked" + part);
        printUnserved("%-9s", totals.getDark(), totals.getRefused(), screen);
        screen.line("Uplink   " + Screen.mbps(totals.getCommittedKbps()) + " of " + Screen.mbps(totals.getBudgetKbps())
                + " Mbit/s committed" + part);
        if (totals.getSitesSimulated() > 0) {
            screen.line("Video    none at " + Screen.count(totals.getSitesSimulated())
                    + " of the sites, whose forwarders run without --bridge");
        }
    }

    static void printUnserved(String labelFormat, long dark, long refused, Screen screen) {
        if (dark > 0) {
            screen.line(
                    labelFormat.formatted("Dark") + Screen.count(dark) + " of them have a tier, but get no picture");
        }
        if (refused > 0) {
            screen.line(labelFormat.formatted("Refused") + Screen.count(refused) + " in the last few minutes");
        }
    }

    private static String version(String reported) {
        return reported.isEmpty() ? "not reported" : reported;
    }

    static void printControllers(Status status, Screen screen) {
        screen.table(
                "CONTROLLER|STATE|VERSION|API|>HOLDS|LEADS SHARDS",
                status.getControllersList(),
                controller -> List.of(
                        controller.getId(),
                        (controller.getReachable() ? "up" : controller.getGone() ? "GONE" : "UNREACHABLE")
                                + (controller.getDraining() ? ", draining" : ""),
                        version(controller.getVersion()),
                        controller.getAddresses().getApi()
                                + (controller.getAddresses().hasZone()
                                        ? " in " + controller.getAddresses().getZone()
                                        : ""),
                        controller.getShardsHeld(),
                        status.getShardsList().stream()
                                .filter(shard -> shard.hasLeader() && shard.getLeader() == controller.getId())
                                .map(shard -> Integer.toString(shard.getShard()))
                                .collect(Collectors.joining(" "))));
    }
}
