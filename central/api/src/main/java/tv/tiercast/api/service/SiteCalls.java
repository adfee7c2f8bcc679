package tv.tiercast.api.service;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.api.model.Cohort;
import tv.tiercast.api.model.Site;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.TreeLink;
import tv.tiercast.api.wire.Units;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.core.quality.Quality;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.LinkBudget;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** One site in detail, worked out from a copy of its ledger. */
public final class SiteCalls {
    private final Backend backend;
    private final ShardQueries shards;

    public SiteCalls(Backend backend) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
    }

    public SiteSnapshot ledger(SiteRequest request) {
        int site = backend.index().site(request.getSite()).getId();
        ShardQueries.Answer answer = shards.copies().soonest(site, false).get();
        if (answer.stale()) {
            throw ApiException.unavailable("site " + site + " has no leader with a quorum to vouch for its ledger");
        }
        return answer.reply().getCopy().getLedger();
    }

    public Site site(SiteRequest request) {
        SiteIndex index = backend.index();
        SiteConfig config = index.site(request.getSite());
        ShardQueries.Answer answer =
                shards.copies().soonest(config.getId(), true).get();
        SiteCopy copy = answer.reply().getCopy();
        SiteState state = copy.getState();
        Ledger ledger = Ledger.fromSnapshot(copy.getLedger());
        Site.Builder site = Site.newBuilder()
                .setSummary(FleetQueries.summary(config, state, answer.stale()))
                .setShard(backend.shardOf(config.getId()))
                .setController(answer.controller())
                .setVersion(state.getVersion())
                .setInstalledVersion(state.getInstalledVersion())
                .setBudgetPending(state.getBudgetPending() || state.getAgent().isEmpty() || state.getUnreported())
                .setAgent(state.getAgent())
                .setSentBytes(state.getSentBytes())
                .setBudget(copy.getDueBudget().toBuilder().clearRefused())
                .addAllSeries(copy.getSeriesList());
        for (Declaration reading : LinkBudgets.declarations(site.getBudget())) {
            if (!reading.getWithdrawn()
                    && reading.getOverdueWallMs() != 0
                    && reading.getOverdueWallMs() < backend.wallMs()) {
                site.addOverdue(reading.getSource());
            }
        }
        Darkness darkness = new Darkness(state.getVitalsList());
        int[] links = linksBySlot(withLikelyLinks(copy, ledger), ledger);
        addGroups(site, ledger, darkness, index);
        addCohorts(site, ledger, links, darkness, index.lineup());
        if (state.getLowered() + state.getParked() + state.getRefused() > 0) {
            site.setNeedKbps(Offline.of(index.lineup().under(ledger.budget()), ledger, links, copy.getRefusedList())
                    .needKbps());
        }
        if (config.getLinksCount() > 0 || !ledger.tree().isEmpty()) {
            addLinks(site, ledger, links, copy, index.lineup().under(ledger.budget()));
        }
        if (state.hasHoldEndsWallMs()) {
            site.setHoldEndsWallMs(state.getHoldEndsWallMs());
        }
        return site.build();
    }

    /**
     * For estimates, never for decisions: a link counts as last heard, however long ago. With no word of it, a viewer that
     * the budget keeps down is taken to have a good one, since its tier says nothing about its link.
     */
    static SiteCopy withLikelyLinks(SiteCopy copy, Ledger ledger) {
        SiteCopy.Builder likely = copy.toBuilder();
        for (int i = 0; i < copy.getLinksCount(); i++) {
            int link = i < copy.getOldLinksCount() ? copy.getOldLinks(i) : copy.getLinks(i);
            int slot = ledger.slotOf(copy.getLedger().getViewer(i));
            boolean keptDown = ledger.isRationed(slot) || ledger.kbps(slot) == 0;
            likely.setLinks(i, !LinkState.isFresh(link) && keptDown ? LinkState.of(LinkState.NO_CEILING, 0) : link);
        }
        return likely.build();
    }

    static int[] linksBySlot(SiteCopy copy, Ledger ledger) {
        int[] links = new int[ledger.size()];
        for (int i = 0; i < links.length; i++) {
            links[ledger.slotOf(copy.getLedger().getViewer(i))] = copy.getLinks(i);
        }
        return links;
    }

    /** A link that the site has yet to take is listed with what it will have. */
    private static void addLinks(Site.Builder site, Ledger ledger, int[] links, SiteCopy copy, Lineup lineup) {
        LinkTally tally = new LinkTally(ledger.tree());
        int behindNone = 0;
        for (int slot = 0; slot < ledger.size(); slot++) {
            ViewerFit.Obstacle obstacle =
                    ViewerFit.of(lineup, ledger, slot, links[slot]).obstacle();
            behindNone += ledger.link(slot) == LinkTree.UPLINK ? 1 : 0;
            tally.viewers.add(ledger.link(slot));
            if (ledger.kbps(slot) == 0) {
                tally.parked.add(ledger.link(slot));
            } else if (obstacle == ViewerFit.Obstacle.BUDGET
                    || (obstacle == ViewerFit.Obstacle.DELAY && ledger.isRationed(slot))) {
                tally.lowered.add(ledger.link(slot));
            }
        }
        site.setBehindNoLink(behindNone);
        long[] needsKbps = Offline.needsKbps(lineup, ledger, links, copy.getRefusedList());
        for (LinkBudget due : copy.getDueBudget().getLinksList()) {
            long dueKbps = Budgets.effectiveKbps(due.getBudget());
            TreeLink.Builder row = site.addLinksBuilder()
                    .setName(due.getConfig().getName())
                    .setUnder(due.getConfig().getUnder())
                    .setNormalKbps(due.getBudget().getBaseKbps())
                    .setBudgetKbps(dueKbps);
            int link = ledger.tree().named(row.getName());
            if (link != Ledger.NONE) {
                row.setBudgetKbps(ledger.budgetKbps(link))
                        .setCommittedKbps(ledger.loadKbps(link))
                        .setNeedKbps(needsKbps[link])
                        .setViewers(tally.viewers.behind(link))
                        .setLowered(tally.lowered.behind(link))
                        .setParked(tally.parked.behind(link));
            }
            if (dueKbps != row.getBudgetKbps()) {
                row.setPendingBudgetKbps(dueKbps);
            }
        }
    }

    private static void addGroups(Site.Builder site, Ledger ledger, Darkness darkness, SiteIndex index) {
        Groups groups = ledger.groups();
        for (int channel : groups.channels()) {
            for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
                site.addGroupsBuilder()
                        .setChannel(channel)
                        .setChannelName(index.channelName(channel))
                        .setKbps(groups.kbps(group))
                        .setAddress(
                                groups.kbps(group) == 0
                                        ? ""
                                        : GroupAddress.format(groups.address(group), groups.source(group)))
                        .setMembers(groups.members(group))
                        .setSilent(darkness.ofGroup(channel, groups.kbps(group)) != null)
                        .setPrecedence(Priorities.ofRank(ledger.topRank(group)))
                        .setSampleViewer(ledger.viewer(groups.firstMember(group)));
            }
        }
    }

    private static void addCohorts(Site.Builder site, Ledger ledger, int[] links, Darkness darkness, Lineup lineup) {
        SortedMap<Priority, Tally> byPriority = new TreeMap<>();
        SortedMap<String, Tally> byDevice = new TreeMap<>();
        for (int slot = 0; slot < ledger.size(); slot++) {
            ViewerFit fit = ViewerFit.of(lineup, ledger, slot, links[slot]);
            boolean dark = darkness.ofViewer(ledger, slot) != null;
            double score = dark ? Quality.WORST : fit.score();
            for (Tally tally : List.of(
                    byPriority.computeIfAbsent(ledger.priority(slot), key -> new Tally()),
                    byDevice.computeIfAbsent(ledger.device(slot), key -> new Tally()))) {
                tally.viewers++;
                tally.atGoal += !dark && fit.obstacle() == ViewerFit.Obstacle.NONE ? 1 : 0;
                tally.belowMinimum += ViewerFit.reaches(score, lineup.minScore(ledger.plannedRank(slot))) ? 0 : 1;
                tally.parked += ledger.kbps(slot) == 0 ? 1 : 0;
                tally.scores += score;
            }
        }
        byPriority.forEach((priority, tally) -> site.addByPriority(tally.toCohort(Priorities.label(priority))));
        byDevice.forEach((device, tally) -> site.addByDevice(tally.toCohort(device)));
    }

    private static final class Tally {
        private int viewers;
        private int atGoal;
        private int parked;
        private int belowMinimum;
        private double scores;

        Cohort toCohort(String name) {
            return Cohort.newBuilder()
                    .setName(name)
                    .setViewers(viewers)
                    .setAtGoal(atGoal)
                    .setParked(parked)
                    .setBelowMinimum(belowMinimum)
                    .setMeanScore(Units.roundedScore(scores / viewers))
                    .build();
        }
    }
}
