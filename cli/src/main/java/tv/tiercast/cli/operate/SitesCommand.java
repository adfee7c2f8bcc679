package tv.tiercast.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.SitesRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;

@Command(name = "sites", description = "Lists sites, worst first.")
public final class SitesCommand extends ClientCommand {
    @Option(names = "--region", paramLabel = "NAME", description = "Only this region's.")
    private @Nullable String region;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "At most this many; 0 lists all. Default: 20, or all with --json.")
    private @Nullable Integer limit;

    @Override
    int run(OperatorClient client) {
        int most = limit != null ? limit : json ? 0 : 20;
        SitesRequest request = SitesRequest.newBuilder()
                .setRegion(region == null ? "" : region)
                .setLimit(most)
                .build();
        return show(client.call(Endpoints.SITES, request), (list, screen) -> {
            screen.table(
                    ">SITE|NAME|REGION|CONDITION|>VIEWERS|>LOWERED|>PARKED|>COMMITTED Mbit/s|>BUDGET Mbit/s",
                    list.getSitesList(),
                    site -> List.of(
                            site.getSite(),
                            site.getName(),
                            site.getRegion(),
                            condition(site),
                            known(site, Screen.count(site.getViewers())),
                            applied(site, site.getLowered()),
                            applied(site, site.getParked()),
                            known(site, Screen.mbps(site.getCommittedKbps())),
                            known(site, Screen.mbps(site.getBudgetKbps()))));
            if (most > 0 && list.getSitesCount() == most) {
                screen.line("These are the worst " + most + "; --limit 0 lists all.");
            }
        });
    }

    private static String condition(SiteSummary site) {
        return Screen.words(site.getCondition())
                + (site.getStale() ? " (no quorum)" : "")
                + (site.hasPendingBudgetKbps() ? ", due " + Screen.mbps(site.getPendingBudgetKbps()) + " Mbit/s" : "")
                + (site.hasFallback()
                        ? ", fallen back to " + Screen.mbps(site.getFallback().getLoadKbps()) + " Mbit/s"
                        : "");
    }

    private static String applied(SiteSummary site, int viewers) {
        return site.getUnheard() ? "?" : known(site, Screen.count(viewers));
    }

    /** A replica without a quorum may not even have read its log yet. */
    private static String known(SiteSummary site, String figure) {
        return site.getStale() ? "?" : figure;
    }
}
