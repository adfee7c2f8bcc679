package tv.tiercast.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.PastViewer;
import tv.tiercast.api.model.PastViewerRequest;
import tv.tiercast.api.model.Place;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Tier;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Screen;

@Command(name = "why", description = "Explains a viewer's tier, and lists its recent moves with their causes.")
public final class WhyCommand extends HistoryCommand {
    @Parameters(paramLabel = "VIEWER", description = "The viewer's number. 'tiercast site ID' names one in each group.")
    private Long viewer;

    @Option(names = "--site", paramLabel = "ID", description = "Look only at this site.")
    private @Nullable String site;

    @Option(names = "--at", paramLabel = "TIME", description = "Explain an earlier time, " + Moments.FORMS + ".")
    private @Nullable String at;

    @Override
    int run(OperatorClient client) {
        if (at != null || csv) {
            PastViewerRequest request = PastViewerRequest.newBuilder()
                    .setViewer(viewer)
                    .setAtMs(Moments.wallMs(at))
                    .setSite(site == null ? "" : site)
                    .build();
            return showPast(client.call(HistoryEndpoints.VIEWER, request), WhyCommand::printPast);
        }
        ViewerRequest request = ViewerRequest.newBuilder()
                .setViewer(viewer)
                .setSite(site == null ? "" : site)
                .build();
        return show(client.call(Endpoints.VIEWER, request), WhyCommand::print);
    }

    private static void printPast(PastViewer viewer, Screen screen) {
        screen.line("Viewer " + viewer.getViewer()
                        + (viewer.hasSite() ? " at " + Screen.site(viewer.getSite(), viewer.getSiteName()) : "")
                        + ", at " + Screen.time(viewer.getAtMs()))
                .line(viewer.getExplanation());
        if (viewer.getEventsCount() > 0) {
            screen.gap()
                    .table(
                            "WHEN||WHAT",
                            viewer.getEventsList(),
                            told -> List.of(
                                    Screen.time(told.getEvent().getAtMs()),
                                    told.getEvent().equals(viewer.getPlace()) ? "->" : "",
                                    told.getExplanation()));
        }
    }

    private static void print(Viewer viewer, Screen screen) {
        SiteSummary site = viewer.getSite();
        screen.line("Viewer " + viewer.getViewer() + " at " + Screen.site(site.getSite(), site.getName())
                + "; the site's condition: " + Screen.words(site.getCondition())
                + (site.getStale() ? " (STALE: its shard has no quorum)" : ""));
        Place place = viewer.getPlace();
        if (viewer.hasPlace()) {
            screen.line("A " + Screen.words(place.getPriority()) + " " + place.getDevice() + " on "
                            + place.getChannelName()
                            + tier(place))
                    .line("Link: " + place.getLink());
        }
        if (place.getWayCount() > 0) {
            screen.line("Way: uplink > " + String.join(" > ", place.getWayList()));
        }
        screen.line(viewer.getExplanation());
        if (place.getTiersCount() > 0) {
            screen.gap()
                    .table(
                            ">kbit/s|PICTURE|>SCORE|",
                            place.getTiersList(),
                            tier -> List.of(
                                    Screen.count(tier.getKbps()),
                                    tier.getPicture(),
                                    tier.hasScore() ? Screen.score(tier.getScore()) : "",
                                    note(tier, place)));
        }
        if (viewer.getEventsCount() > 0) {
            screen.gap()
                    .table(
                            "WHEN|>VERSION|WHAT",
                            viewer.getEventsList(),
                            event -> List.of(
                                    event.getRecord().getWallMs() == 0
                                            ? "earlier"
                                            : Screen.time(event.getRecord().getWallMs()),
                                    event.getRecord().getVersion() == 0
                                            ? ""
                                            : event.getRecord().getVersion(),
                                    event.getExplanation()));
        }
    }

    private static String tier(Place place) {
        if (place.getUnconfirmed()) {
            return "";
        }
        return (place.getKbps() == 0
                        ? ", parked"
                        : " at " + Screen.count(place.getKbps()) + " kbit/s (" + place.getAddress() + ")")
                + (place.getDark() ? ", DARK" : "")
                + ": score " + Screen.score(place.getScore()) + ", goal " + Screen.score(place.getGoal())
                + (place.getScore() < place.getMinScore()
                        ? ", BELOW its priority's minimum of " + Screen.score(place.getMinScore())
                        : "");
    }

    private static String note(Tier tier, Place place) {
        if (tier.getKbps() == place.getKbps()) {
            return place.getUnconfirmed() ? "<- not confirmed" : "<- now";
        }
        if (tier.getUnavailable()) {
            return "out of service";
        }
        return !tier.hasScore() ? "its device cannot play this" : tier.getOption() ? "" : "above its ceiling";
    }
}
