package tv.tiercast.api.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tv.tiercast.api.model.Place;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Tier;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Change;

/** Finds a viewer and tells its story. */
public final class ViewerCalls {
    private record Found(ViewerTrace trace, boolean stale) {}

    private final Backend backend;
    private final Shards shards;

    public ViewerCalls(Backend backend) {
        this.backend = backend;
        this.shards = new Shards(backend);
    }

    public Viewer viewer(ViewerRequest request) {
        SiteIndex index = backend.index();
        Found found = find(request, index);
        ViewerTrace trace = found.trace();
        SiteSummary site = Fleet.summary(index.site(trace.getSite().getSite()), trace.getSite(), found.stale());
        Viewer.Builder viewer =
                Viewer.newBuilder().setViewer(request.getViewer()).setSite(site);
        ViewerEvent previous = null;
        for (ViewerEvent event : trace.getEventsList()) {
            String words = Explanations.event(event, previous, index.channelName(event.getChannel()));
            viewer.addEventsBuilder().setRecord(event).setExplanation(words);
            previous = event.getRefused() ? previous : event;
        }
        if (!trace.hasPlace()) {
            return viewer.setExplanation("It is not admitted now.").build();
        }
        Place place = place(trace, index);
        return viewer.setPlace(place)
                .setExplanation(Explanations.place(place, trace.getLink(), site))
                .build();
    }

    private Found find(ViewerRequest request, SiteIndex index) {
        FindViewer.Builder find = FindViewer.newBuilder().setViewer(request.getViewer());
        String missing = "viewer " + request.getViewer() + " is not admitted or remembered at ";
        if (!request.getSite().isEmpty()) {
            int site = index.site(request.getSite()).getId();
            return newest(List.of(shards.about(site, Query.newBuilder().setViewer(find.setSite(site)))))
                    .orElseThrow(() -> ApiException.notFound(missing + "site " + site));
        }
        Optional<Found> admitted =
                newest(shards.sweep(page -> Query.newBuilder().setViewer(find.setMembers(page)))
                        .values());
        if (admitted.isPresent()) {
            return admitted.get();
        }
        Collection<Shards.Answer> stories = shards.sweep(
                        page -> Query.newBuilder().setViewer(find.setStories(page)))
                .values();
        int silent = backend.operator().shardCount() - stories.size();
        return newest(stories)
                .orElseThrow(() -> silent == 0
                        ? ApiException.notFound(missing + "any site")
                        : ApiException.unavailable(
                                missing + "any site that answered, but " + silent + " shards did not"));
    }

    /** A viewer with tickets for several sites is shown where it last did something. */
    private static Optional<Found> newest(Collection<Shards.Answer> answers) {
        return answers.stream()
                .flatMap(answer ->
                        answer.reply().getViewersList().stream().map(trace -> new Found(trace, answer.stale())))
                .max(Comparator.comparingLong(found -> found.trace().getEventsList().stream()
                        .mapToLong(ViewerEvent::getWallMs)
                        .max()
                        .orElse(0)));
    }

    private static Place place(ViewerTrace trace, SiteIndex index) {
        Change at = trace.getPlace();
        Lineup lineup = index.lineup();
        int link = trace.getLink();
        Standing standing = Standing.of(lineup, at.getChannel(), at.getKbps(), at.getDevice(), at.getPriority(), link);
        Place.Builder place = Place.newBuilder()
                .setChannel(at.getChannel())
                .setChannelName(index.channelName(at.getChannel()))
                .setKbps(at.getKbps())
                .setAddress(at.getKbps() == 0 ? "" : GroupAddress.format(at.getAddress(), at.getSource()))
                .setNumber(trace.getNumber())
                .setPriority(at.getPriority())
                .setDevice(at.getDevice())
                .setReason(at.getReason())
                .setScore(Standing.rounded(standing.score()))
                .setGoal(Standing.rounded(standing.goal()))
                .setLink(LinkState.describe(link));
        Ladder ladder = lineup.ladder(at.getChannel());
        int device = lineup.device(at.getDevice());
        for (int tier = 0; ladder != null && device >= 0 && tier < ladder.size(); tier++) {
            TierConfig config = ladder.config().getTiers(tier);
            Tier.Builder row = place.addTiersBuilder()
                    .setKbps(config.getKbps())
                    .setHeight(config.getHeight())
                    .setFps(config.getFps());
            if ((ladder.playable(device) & (1 << tier)) != 0) {
                row.setScore(Standing.rounded(ladder.score(device, tier, Standing.loss(link))))
                        .setOption((ladder.options(device, LinkState.ceilingKbps(link)) & (1 << tier)) != 0);
            }
        }
        return place.build();
    }
}
