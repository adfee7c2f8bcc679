package tv.tiercast.api.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tv.tiercast.api.model.Place;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Tier;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Units;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.quality.Quality;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.runtime.SiteSet;

/** Finds a viewer and tells its story. */
public final class ViewerCalls {
    /** @param doubt why the viewer may be watching unseen; empty if it cannot */
    private record Found(ViewerTrace trace, boolean stale, String doubt) {}

    /**
     * A session outlives its viewer by minutes, and the site goes on moving it. So a viewer that is known at several sites is
     * shown at the one that hears it, or else where it last asked for something.
     */
    static final Comparator<ViewerTrace> LIKELIEST_LAST = Comparator.<ViewerTrace, Boolean>comparing(
                    trace -> LinkState.isFresh(trace.getLink()))
            .thenComparingLong(trace -> newestMs(
                    trace,
                    event -> event.getRefused()
                            || event.getReason() == Reason.LEFT
                            || (event.getAsked() && !event.getNewPriority())))
            .thenComparingLong(trace -> newestMs(trace, event -> true));

    private final Backend backend;
    private final ShardQueries shards;

    public ViewerCalls(Backend backend) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
    }

    public Viewer viewer(ViewerRequest request) {
        SiteIndex index = backend.index();
        Found found = find(request, index);
        ViewerTrace trace = found.trace();
        int number = trace.getSite().getSite();
        SiteCopy copy = shards.copies().soonest(number, false).get().reply().getCopy();
        SiteSummary site = FleetQueries.summary(index.site(number), copy.getState(), found.stale());
        Viewer.Builder viewer =
                Viewer.newBuilder().setViewer(request.getViewer()).setSite(site);
        Ledger ledger = Ledger.fromSnapshot(copy.getLedger());
        Blame blame = Blame.of(site, copy, backend.wallMs());
        long loweredWallMs = 0;
        ViewerEvent previous = null;
        for (ViewerEvent event : trace.getEventsList()) {
            String words = Explanations.event(event, previous, index.channelName(event.getChannel()), blame);
            if (Blame.isForLink(event) && Explanations.isDown(event, previous)) {
                loweredWallMs = event.getWallMs();
            }
            boolean pending = event.getVersion() > ledger.version();
            viewer.addEventsBuilder()
                    .setRecord(event)
                    .setExplanation((pending ? "committed, and not confirmed: " : "") + words);
            previous = event.getRefused() ? previous : event;
        }
        Priority ruling =
                SettingsEdits.overridesOf(backend.settings(), site.getSite()).get(request.getViewer());
        viewer.setStopped(ruling == PriorityOverrides.STOPPED);
        viewer.setDamagedS(trace.getDamage().getSeconds())
                .setLossBeforeRepairPpm(trace.getDamage().getBeforeRepairPpm())
                .setLossAfterRepairPpm(trace.getDamage().getAfterRepairPpm());
        String context = Explanations.lineLoss(trace.getDamage())
                + Explanations.damage(trace.getDamage())
                + Explanations.override(ruling)
                + Explanations.refusedOnLink(copy.getRefusedList(), request.getViewer())
                + Explanations.caveat(site);
        Optional<Change> storedMove = copy.getLedger().getUnconfirmedList().stream()
                .filter(move -> move.getViewer() == request.getViewer())
                .findFirst();
        String stored = storedMove.map(Explanations::stored).orElse("");
        if (storedMove
                .filter(move -> mayBeHeld(move, ledger, copy.getState().getConnected()))
                .isPresent()) {
            Ledger likely = ledger.amendedBy(List.of(storedMove.get()));
            return viewer.setPlace(place(index, likely, likely.slotOf(request.getViewer()), LinkState.NONE)
                            .setNumber(trace.getNumber())
                            .setUnconfirmed(true))
                    .setExplanation("Its tier is not known." + stored + context)
                    .build();
        }
        int slot = ledger.slotOf(request.getViewer());
        if (slot == Ledger.NONE) {
            return viewer.setExplanation(Explanations.absent(found.doubt()) + stored + context)
                    .build();
        }
        int[] links = SiteCalls.linksBySlot(copy, ledger);
        int link = links[slot];
        Place.Builder place = place(index, ledger, slot, link);
        Darkness.Cause dark = new Darkness(copy.getState().getVitalsList()).ofViewer(ledger, slot);
        String unconfirmed = Explanations.unconfirmed(site, ledger.kbps(slot));
        if (unconfirmed != null) {
            return viewer.setPlace(place.setUnconfirmed(true))
                    .setExplanation(unconfirmed + context)
                    .build();
        }
        if (dark != null) {
            return viewer.setPlace(place.setDark(true).setScore(Quality.WORST))
                    .setExplanation(Explanations.dark(dark) + stored + context)
                    .build();
        }
        Lineup lineup = index.lineup().under(ledger.budget());
        StreamMates mates = new StreamMates(lineup, ledger, slot, links);
        PlaceExplanation own = new PlaceExplanation(lineup, ledger, slot, link, backend.wallMs(), blame, loweredWallMs);
        return viewer.setPlace(place)
                .setExplanation(mates.obstacle().orElseGet(own::words)
                        + mates.words()
                        + stored
                        + Explanations.delivery(trace, ledger.number(slot))
                        + context)
                .build();
    }

    /** A site that is cut off has most likely delivered a stored move. Any site may have admitted a stored request, and failed before it could say so. */
    static boolean mayBeHeld(Change stored, Ledger confirmed, boolean connected) {
        int slot = confirmed.slotOf(stored.getViewer());
        return !stored.getGone()
                && (!connected || slot == Ledger.NONE || confirmed.channel(slot) != stored.getChannel());
    }

    private Found find(ViewerRequest request, SiteIndex index) {
        FindViewer.Builder find = FindViewer.newBuilder().setViewer(request.getViewer());
        if (!request.getSite().isEmpty()) {
            int site = index.site(request.getSite()).getId();
            List<ShardQueries.Answer> answers = List.of(shards.about(
                    site, Query.newBuilder().setViewer(find.setSite(site)).setAskOwner(true)));
            return newest(answers, 1).orElseThrow(() -> missing(request, "site " + site, doubt(answers, 1)));
        }
        int asked = backend.operator().shardCount();
        Optional<Found> admitted = newest(
                shards.sweep(page -> Query.newBuilder()
                                .setViewer(find.setMembers(page))
                                .setAskOwner(true))
                        .values(),
                asked);
        if (admitted.isPresent()) {
            return admitted.get();
        }
        Collection<ShardQueries.Answer> stories = shards.sweep(
                        page -> Query.newBuilder().setViewer(find.setStories(page)))
                .values();
        return newest(stories, asked).orElseThrow(() -> missing(request, "any site", doubt(stories, asked)));
    }

    private static ApiException missing(ViewerRequest request, String where, String doubt) {
        String viewer = "viewer " + request.getViewer();
        return doubt.isEmpty()
                ? ApiException.notFound(viewer + " is not admitted or remembered at " + where)
                : ApiException.unavailable("nothing is known of " + viewer + ", and it may be watching: " + doubt
                        + "; see 'tiercast status'");
    }

    private static String doubt(Collection<ShardQueries.Answer> answers, int asked) {
        long silent = asked - answers.stream().filter(answer -> !answer.stale()).count();
        if (silent > 0) {
            return (silent == 1 ? "a shard has" : silent + " shards have") + " no quorum";
        }
        SiteSet unreported = SiteSet.of(answers.stream()
                .flatMap(answer -> answer.reply().getUnreportedList().stream())
                .mapToInt(Integer::intValue));
        return unreported.size() == 0 ? "" : Explanations.unreported(unreported.toString());
    }

    private static Optional<Found> newest(Collection<ShardQueries.Answer> answers, int asked) {
        return answers.stream()
                .flatMap(answer -> answer.reply().getViewersList().stream()
                        .map(trace -> new Found(trace, answer.stale(), doubt(answers, asked))))
                .max(Comparator.comparing(Found::trace, LIKELIEST_LAST));
    }

    private static long newestMs(ViewerTrace trace, Predicate<ViewerEvent> counts) {
        return trace.getEventsList().stream()
                .filter(counts)
                .mapToLong(ViewerEvent::getWallMs)
                .max()
                .orElse(0);
    }

    private static Place.Builder place(SiteIndex index, Ledger ledger, int slot, int link) {
        Lineup lineup = index.lineup().under(ledger.budget());
        ViewerFit fit = ViewerFit.of(lineup, ledger, slot, link);
        Place.Builder place = Place.newBuilder()
                .setChannel(ledger.channel(slot))
                .setChannelName(index.channelName(ledger.channel(slot)))
                .setKbps(ledger.kbps(slot))
                .setAddress(
                        ledger.kbps(slot) == 0 ? "" : GroupAddress.format(ledger.address(slot), ledger.source(slot)))
                .setNumber(ledger.number(slot))
                .setPriority(ledger.priority(slot))
                .setDevice(ledger.device(slot))
                .setReason(ledger.reason(slot))
                .setScore(Units.roundedScore(fit.score()))
                .setGoal(Units.roundedScore(fit.goal()))
                .setMinScore(Units.roundedScore(lineup.minScore(ledger.plannedRank(slot))))
                .addAllWay(ledger.tree().wayTo(ledger.link(slot)))
                .setLink(LinkState.describe(link));
        Ladder ladder = lineup.under(ledger.budget()).ladder(ledger.channel(slot));
        int device = lineup.device(ledger.device(slot));
        for (int tier = 0; ladder != null && device >= 0 && tier < ladder.size(); tier++) {
            TierConfig config = ladder.config().getTiers(tier);
            Tier.Builder row = place.addTiersBuilder()
                    .setKbps(config.getKbps())
                    .setHeight(config.getHeight())
                    .setFps(config.getFps())
                    .setPicture(Pictures.label(config))
                    .setUnavailable((ladder.unavailable() >> tier & 1) != 0);
            if ((ladder.playable(device) & (1 << tier)) != 0) {
                row.setScore(Units.roundedScore(ladder.score(device, tier, ViewerFit.loss(link))))
                        .setOption((ladder.options(device, LinkState.ceilingKbps(link)) & (1 << tier)) != 0);
            }
        }
        return place;
    }
}
