package tv.tiercast.api.service;

import static tv.tiercast.api.service.FleetTotals.sum;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.api.model.ControllerStatus;
import tv.tiercast.api.model.Health;
import tv.tiercast.api.model.Leaders;
import tv.tiercast.api.model.ShardStatus;
import tv.tiercast.api.model.SiteCatalog;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.Totals;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;

/** The cluster's state, and this controller's health. */
public final class StatusCalls {
    private final Backend backend;
    private final FleetQueries fleet;

    public StatusCalls(Backend backend, FleetQueries fleet, Credentials credentials) {
        this.backend = backend;
        this.fleet = fleet;
        backend.operator().addCheck(() -> {
            Instant expiry = credentials.notAfter();
            return new HealthCheck(
                    "certificate",
                    Instant.now().plus(LinkGuard.EXPIRY_WARNING).isBefore(expiry),
                    false,
                    "expires " + expiry);
        });
    }

    /** Asks nobody else, so it knows only of the shards that this controller holds. */
    public Leaders leaders() {
        Leaders.Builder leaders = Leaders.newBuilder()
                .setController(backend.id())
                .addAllLeaders(Collections.nCopies(backend.directory().shardCount(), Replica.NOBODY));
        ClusterStatus replication = backend.cluster().status();
        for (ClusterStatus.Shard shard : replication.shards()) {
            leaders.setLeaders(shard.shard(), shard.served() ? shard.leader() : Replica.NOBODY);
        }
        return replication.directory().served() ? leaders.build() : Staleness.marked(leaders.build());
    }

    public Health health() {
        List<HealthCheck> checks = backend.operator().health();
        Health.Builder health = Health.newBuilder()
                .setReady(checks.stream().allMatch(check -> check.passing() || !check.neededForReadiness()));
        checks.forEach(check -> health.addChecksBuilder()
                .setName(check.name())
                .setPassing(check.passing())
                .setNeededForReadiness(check.neededForReadiness())
                .setDetail(check.detail()));
        return health.build();
    }

    public Status status() {
        Directory directory = backend.directory();
        FleetQueries.View view = fleet.view();
        ClusterStatus replication = backend.cluster().status();
        Map<Integer, NodeVitals> vitals = backend.operator().vitals();
        Status.Builder status = Status.newBuilder()
                .setController(backend.id())
                .setServing(view.servedBy().size() == directory.shardCount())
                .setConfigVersion(backend.index().config().getVersion())
                .addAllAwaited(vitals.getOrDefault(backend.id(), NodeVitals.getDefaultInstance())
                        .getAwaitedList())
                .addAllSiteNodes(SiteReleases.of(view.states()))
                .addAllSiteCatalogs(siteCatalogs(view.states()))
                .setTotals(totals(view.sites()))
                .addAllChecks(health().getChecksList());
        for (int shard = 0; shard < directory.shardCount(); shard++) {
            Placement placement = directory.shards().get(shard);
            ShardStatus.Builder row = status.addShardsBuilder()
                    .setShard(shard)
                    .addAllReplicas(placement.replicas())
                    .setMoving(placement.moving());
            Integer leader = view.servedBy().get(shard);
            if (leader != null) {
                row.setLeader(leader).setServed(true);
            } else {
                row.setWaitingFor(StoppedShards.waitingFor(shard, placement, directory.gone(), replication));
            }
        }
        replication
                .lostCopies()
                .forEach((shard, lost) -> status.addLostCopiesBuilder()
                        .setShard(shard)
                        .addAllEmpty(lost.empty())
                        .addAllSurvivors(lost.survivors()));
        replication.movingMs().forEach((shard, ms) -> {
            Placement placement = directory.placement(shard);
            if (placement.moving()) {
                status.addMovesBuilder()
                        .setShard(shard)
                        .setNewcomer(placement.newcomer())
                        .setLeaving(placement.leaving())
                        .setLastedS(ms / 1_000)
                        .setStalled(replication.isStalled(shard));
            }
        });
        for (Member member : directory.members()) {
            NodeVitals heard = vitals.getOrDefault(member.id(), NodeVitals.getDefaultInstance());
            ControllerStatus.Builder row = status.addControllersBuilder()
                    .setVersion(heard.getVersion())
                    .setSharePercent(100)
                    .setId(member.id())
                    .setAddresses(MemberAddresses.toMessage(member))
                    .setReachable(replication.reachable().contains(member.id()))
                    .setGone(directory.gone().contains(member.id()))
                    .setDraining(directory.draining().contains(member.id()))
                    .setShardsLed(Collections.frequency(view.servedBy().values(), member.id()))
                    .setShardsHeld((int) directory.shards().stream()
                            .filter(placement -> placement.replicas().contains(member.id()))
                            .count());
            if (heard.hasDiskFreeBytes()) {
                row.setDiskFreeBytes(heard.getDiskFreeBytes());
            }
        }
        Status facts = status.build();
        return status.addAllAlarms(Alarms.of(backend.wallMs(), facts, view, vitals))
                .build();
    }

    private static List<SiteCatalog> siteCatalogs(List<SiteState> sites) {
        return sites.stream()
                .filter(site -> site.getConfigVersion() != 0)
                .collect(Collectors.groupingBy(SiteState::getConfigVersion, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(alike -> SiteCatalog.newBuilder()
                        .setConfigVersion(alike.getKey())
                        .setSites(SiteSet.of(alike.getValue().stream().mapToInt(SiteState::getSite))
                                .toString())
                        .build())
                .toList();
    }

    private static Totals totals(List<SiteSummary> all) {
        List<SiteSummary> sites = all.stream().filter(site -> !site.getStale()).toList();
        Set<SiteSummary.Condition> apart = Set.of(
                SiteSummary.Condition.BUDGET_PENDING, SiteSummary.Condition.CUT_OFF, SiteSummary.Condition.NO_AGENT);
        return Totals.newBuilder()
                .setSites(all.size())
                .setSitesUnknown(all.size() - sites.size())
                .setSitesConnected((int) sum(sites, site -> apart.contains(site.getCondition()) ? 0 : 1))
                .setSitesSimulated((int) sum(sites, site -> site.getSimulated() ? 1 : 0))
                .setViewers(sum(sites, SiteSummary::getViewers))
                .setLowered(sum(sites, SiteSummary::getLowered))
                .setDark(sum(sites, SiteSummary::getDark))
                .setRefused(sum(sites, SiteSummary::getRefused))
                .setParked(sum(sites, SiteSummary::getParked))
                .setBudgetKbps(sum(sites, SiteSummary::getBudgetKbps))
                .setCommittedKbps(sum(sites, SiteSummary::getCommittedKbps))
                .setSentKbps(sum(sites, SiteSummary::getSentKbps))
                .build();
    }
}
