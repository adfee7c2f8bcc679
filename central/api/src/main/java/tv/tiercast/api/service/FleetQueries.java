package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.SiteList;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.SiteSummary.Condition;
import tv.tiercast.api.model.SitesRequest;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.vitals.Concern;

/** Every site at a glance. However many consoles and scrapers ask, the shards are swept at most four times a second. */
public final class FleetQueries {
    private static final long REUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final Comparator<SiteSummary> WORST_FIRST = Comparator.<SiteSummary>comparingInt(
                    site -> site.getCondition().getValueDescriptor().getIndex())
            .thenComparingInt(site -> -site.getParked() - site.getDark())
            .thenComparingInt(site -> -site.getLowered())
            .thenComparingDouble(site -> -(double) site.getCommittedKbps() / (double) Math.max(1, site.getBudgetKbps()))
            .thenComparingInt(SiteSummary::getSite);

    /**
     * @param sites worst first
     * @param servedBy the leader of each shard that answered with a quorum
     * @param states of the sites in those shards, by rising number
     * @param draining the viewers of each removed site that still serves some
     */
    record View(
            List<SiteSummary> sites,
            Map<Integer, Integer> servedBy,
            List<SiteState> states,
            Map<Integer, Integer> draining,
            long takenNanos) {
        View(List<SiteSummary> sites, Map<Integer, Integer> servedBy, List<SiteState> states, long takenNanos) {
            this(sites, servedBy, states, Map.of(), takenNanos);
        }

        /** Only the sites that are under maintenance, or only the others. */
        View where(boolean maintenance) {
            return new View(
                    sites.stream()
                            .filter(site -> site.getMaintenance() == maintenance)
                            .toList(),
                    servedBy,
                    states.stream()
                            .filter(site -> site.getMaintenance() == maintenance)
                            .toList(),
                    takenNanos);
        }
    }

    private final Backend backend;
    private final ShardQueries shards;
    private @Nullable View last;

    public FleetQueries(Backend backend) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
    }

    public SiteList sites(SitesRequest request) {
        if (!request.getRegion().isEmpty()) {
            backend.index().region(request.getRegion());
        }
        SiteList.Builder list = SiteList.newBuilder();
        view().sites().stream()
                .filter(site -> request.getRegion().isEmpty()
                        || Regions.key(site.getRegion()).equals(Regions.key(request.getRegion())))
                .limit(request.getLimit() <= 0 ? Long.MAX_VALUE : request.getLimit())
                .forEach(list::addSites);
        return list.build();
    }

    synchronized View view() {
        if (last == null || System.nanoTime() - last.takenNanos() > REUSE_NANOS) {
            last = sweep();
        }
        return last;
    }

    /** A view that is taken after this call has begun. */
    View sweep() {
        SiteIndex index = backend.index();
        Map<Integer, SiteSummary> summaries = new HashMap<>();
        Map<Integer, Integer> servedBy = new HashMap<>();
        List<SiteState> states = new ArrayList<>();
        Map<Integer, Integer> draining = new HashMap<>();
        shards.sweep(page -> Query.newBuilder().setOverview(page)).forEach((shard, answer) -> {
            if (!answer.stale()) {
                servedBy.put(shard, answer.controller());
                states.addAll(answer.reply().getStatesList());
                answer.reply().getDrainingList().forEach(site -> draining.put(site.getSite(), site.getViewers()));
            }
            for (SiteState state : answer.reply().getStatesList()) {
                SiteConfig site = index.find(state.getSite());
                if (site != null) {
                    summaries.put(site.getId(), summary(site, state, answer.stale()));
                }
            }
        });
        index.all()
                .forEach(site -> summaries.computeIfAbsent(
                        site.getId(), id -> unknown(site).build()));
        states.sort(Comparator.comparingInt(SiteState::getSite));
        return new View(
                summaries.values().stream().sorted(WORST_FIRST).toList(),
                servedBy,
                states,
                draining,
                System.nanoTime());
    }

    static SiteSummary summary(SiteConfig site, SiteState state, boolean stale) {
        SiteSummary.Builder summary = unknown(site);
        if (state.hasFallback()) {
            summary.setFallback(state.getFallback());
        }
        if (state.hasPendingBudgetKbps()) {
            summary.setPendingBudgetKbps(state.getPendingBudgetKbps());
        }
        return summary.setUnheard(state.getUnheard())
                .setCondition(stale ? Condition.UNKNOWN : condition(state))
                .setViewers(state.getViewers())
                .setLowered(state.getLowered())
                .setParked(state.getParked())
                .setDark(state.getDark())
                .setMaintenance(state.getMaintenance())
                .setRefused(refused(state))
                .setGroups(state.getGroups())
                .setBudgetKbps(state.getBudgetKbps())
                .setCommittedKbps(state.getCommittedKbps())
                .setSentKbps(state.getSentKbps())
                .setSimulated(state.hasSteersVideo() && !state.getSteersVideo())
                .setStale(stale)
                .build();
    }

    private static SiteSummary.Builder unknown(SiteConfig site) {
        return SiteSummary.newBuilder()
                .setSite(site.getId())
                .setName(site.getName())
                .setRegion(site.getRegion())
                .setNormalKbps(Budgets.baseKbps(site))
                .setCondition(Condition.UNKNOWN)
                .setStale(true);
    }

    private static Condition condition(SiteState state) {
        if (state.getAgent().isEmpty()) {
            return Condition.NO_AGENT;
        }
        if (SiteAlarm.isCutOff(state)) {
            return SiteAlarm.mayBeOverBudget(state) ? Condition.BUDGET_PENDING : Condition.CUT_OFF;
        }
        if (state.getForwarderDown()) {
            return Condition.FORWARDER_DOWN;
        }
        if (state.getParked() > 0) {
            return Condition.PARKING;
        }
        if (state.getDark() > 0) {
            return Condition.DARK;
        }
        if (concerns(state).anyMatch(concern -> concern.getName().equals(Concerns.PICTURES_DAMAGED))) {
            return Condition.DAMAGED;
        }
        if (SiteAlarm.isShort(state)) {
            return Condition.SHORT;
        }
        if (refused(state) > 0) {
            return Condition.REFUSING;
        }
        return state.getLowered() > 0 ? Condition.RECOVERING : Condition.OK;
    }

    private static int refused(SiteState state) {
        return state.getRefused()
                + concerns(state).mapToInt(Concern::getRefused).sum();
    }

    private static Stream<Concern> concerns(SiteState state) {
        return state.getVitalsList().stream().flatMap(node -> node.getConcernsList().stream());
    }
}
