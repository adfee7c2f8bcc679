package tv.tiercast.api.service;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tv.tiercast.api.model.Health;
import tv.tiercast.api.model.Leaders;
import tv.tiercast.api.model.ShardStatus;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.Totals;
import tv.tiercast.api.wire.Members;
import tv.tiercast.controller.operator.HealthCheck;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.runtime.keys.Credentials;

/** The cluster's state, and this controller's health. */
public final class StatusCalls {
    private static final Duration CERTIFICATE_WARNING = Duration.ofDays(30);

    private final Backend backend;
    private final Fleet fleet;
    private final Credentials credentials;

    public StatusCalls(Backend backend, Fleet fleet, Credentials credentials) {
        this.backend = backend;
        this.fleet = fleet;
        this.credentials = credentials;
    }

    /** Asks nobody else, so it knows only of the shards that this controller holds. */
    public Leaders leaders() {
        Leaders.Builder leaders = Leaders.newBuilder()
                .setController(backend.id())
                .addAllLeaders(Collections.nCopies(backend.directory().shardCount(), Replica.NOBODY));
        for (ClusterStatus.Shard shard : backend.cluster().status().shards()) {
            // Sites ask the preferred replica to plan while it answers, whoever leads the Raft group.
            int preferred = backend.directory().placement(shard.shard()).preferredLeader();
            leaders.setLeaders(shard.shard(), shard.served() ? preferred : Replica.NOBODY);
        }
        return leaders.build();
    }

    public Health health() {
        List<HealthCheck> checks = new ArrayList<>(backend.operator().health());
        Instant expiry = credentials.notAfter();
        checks.add(new HealthCheck(
                "certificate", Instant.now().plus(CERTIFICATE_WARNING).isBefore(expiry), false, "expires " + expiry));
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
        Fleet.View view = fleet.view();
        ClusterStatus replication = backend.cluster().status();
        Status.Builder status = Status.newBuilder()
                .setController(backend.id())
                .setServing(view.servedBy().size() == directory.shardCount())
                .setConfigVersion(backend.index().config().getVersion())
                .addAllAwaited(Stream.concat(Stream.of(replication.directory()), replication.shards().stream())
                        .flatMap(shard -> shard.awaited().stream())
                        .distinct()
                        .sorted()
                        .toList())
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
            }
        }
        for (Member member : directory.members()) {
            status.addControllersBuilder()
                    .setId(member.id())
                    .setAddresses(Members.toMessage(member))
                    .setReachable(replication.reachable().contains(member.id()))
                    .setGone(directory.gone().contains(member.id()))
                    .setDraining(directory.draining().contains(member.id()))
                    .setShardsLed(Collections.frequency(view.servedBy().values(), member.id()))
                    .setShardsHeld((int) directory.shards().stream()
                            .filter(placement -> placement.replicas().contains(member.id()))
                            .count());
        }
        return status.addAllAlarms(Alarms.of(status.build(), view.sites())).build();
    }

    private static Totals totals(List<SiteSummary> sites) {
        Set<SiteSummary.Condition> apart = Set.of(
                SiteSummary.Condition.UNKNOWN,
                SiteSummary.Condition.BUDGET_PENDING,
                SiteSummary.Condition.CUT_OFF,
                SiteSummary.Condition.NO_AGENT);
        return Totals.newBuilder()
                .setSites(sites.size())
                .setSitesConnected((int) sum(sites, site -> apart.contains(site.getCondition()) ? 0 : 1))
                .setViewers(sum(sites, SiteSummary::getViewers))
                .setLowered(sum(sites, SiteSummary::getLowered))
                .setParked(sum(sites, SiteSummary::getParked))
                .setBudgetKbps(sum(sites, SiteSummary::getBudgetKbps))
                .setCommittedKbps(sum(sites, SiteSummary::getCommittedKbps))
                .setSentKbps(sum(sites, SiteSummary::getSentKbps))
                .build();
    }

    private static long sum(List<SiteSummary> sites, ToLongFunction<SiteSummary> figure) {
        return sites.stream().mapToLong(figure).sum();
    }
}
