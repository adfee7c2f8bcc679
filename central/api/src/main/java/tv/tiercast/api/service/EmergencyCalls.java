package tv.tiercast.api.service;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tv.tiercast.api.model.Broadcasts;
import tv.tiercast.api.model.EmergencyEnd;
import tv.tiercast.api.model.EmergencyStart;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** Begins and ends emergency broadcasts. They are part of the catalog, so they reach sites and outlast a restore as that does. */
public final class EmergencyCalls {
    private static final long LONGEST_S = TimeUnit.DAYS.toSeconds(1);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long LOOK_EVERY_MS = 50;

    private final Backend backend;
    private final FleetQueries fleet;
    private final AuditLog audit;

    public EmergencyCalls(Backend backend, FleetQueries fleet, AuditLog audit) {
        this.backend = backend;
        this.fleet = fleet;
        this.audit = audit;
    }

    /** A network that is applied keeps the broadcasts that run, and so must keep their channels. */
    static NetworkConfig keeping(NetworkConfig next, NetworkConfig present, long wallMs) {
        List<Emergency> running = running(present, wallMs);
        for (Emergency each : running) {
            if (next.getChannelsList().stream().noneMatch(channel -> channel.getNumber() == each.getChannel())) {
                throw ApiException.conflict("channel " + each.getChannel()
                        + " carries an emergency broadcast; end that before you remove it");
            }
        }
        return next.toBuilder().clearEmergencies().addAllEmergencies(running).build();
    }

    public Broadcasts list() {
        return describe(fleet.view());
    }

    public Broadcasts begin(EmergencyStart request, String who) {
        requireOneScope(request.getRegion(), request.getEverywhere());
        long lastsS = request.getExpiresInS();
        if (lastsS < 1 || lastsS > LONGEST_S) {
            throw new BadInputException("an emergency broadcast needs a length, from a second to a day");
        }
        SiteIndex index = backend.index();
        Emergency next = Emergency.newBuilder()
                .setChannel(index.ladder(request.getChannel()).number())
                .setRegion(
                        request.getEverywhere()
                                ? ""
                                : index.region(request.getRegion()).get(0).getRegion())
                .setUntilWallMs(backend.wallMs() + lastsS * 1_000)
                .build();
        audit.change(
                who,
                "emergency begin",
                "channel " + next.getChannel() + " " + where(next.getRegion()) + ", for " + lastsS + " s",
                settings -> {
                    List<Emergency> all = running(settings.getConfig(), backend.wallMs());
                    all.removeIf(other -> isOf(other, next.getRegion()));
                    all.add(next);
                    return with(settings, all);
                });
        return awaitSites();
    }

    public Broadcasts end(EmergencyEnd request, String who) {
        requireOneScope(request.getRegion(), request.getEverywhere());
        audit.change(who, "emergency end", where(request.getRegion()), settings -> {
            List<Emergency> all = running(settings.getConfig(), backend.wallMs());
            if (!all.removeIf(each -> request.getEverywhere() || isOf(each, request.getRegion()))) {
                throw ApiException.notFound(
                        all.isEmpty()
                                ? "no emergency broadcast is running"
                                : "no emergency broadcast was begun " + where(request.getRegion()) + "; one runs "
                                        + where(all.get(0).getRegion()));
            }
            return with(settings, all);
        });
        return awaitSites();
    }

    private Broadcasts awaitSites() {
        long startNanos = System.nanoTime();
        while (true) {
            Broadcasts now = describe(fleet.sweep());
            boolean done = now.getEndingSites().isEmpty()
                    && now.getBroadcastsList().stream()
                            .allMatch(each -> each.getPendingSites().isEmpty());
            if (done || System.nanoTime() - startNanos > PATIENCE_NANOS) {
                return now;
            }
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private Broadcasts describe(FleetQueries.View view) {
        SiteIndex index = backend.index();
        long wallMs = backend.wallMs();
        Map<Integer, SiteState> states = Maps.uniqueIndex(view.states(), SiteState::getSite);
        Map<Emergency, List<SiteState>> byDue = index.all().stream()
                .collect(groupingBy(
                        site -> Emergencies.due(index.config(), site.getRegion(), wallMs),
                        mapping(
                                site -> states.getOrDefault(
                                        site.getId(),
                                        SiteState.newBuilder()
                                                .setSite(site.getId())
                                                .build()),
                                toList())));
        Broadcasts.Builder answer = Broadcasts.newBuilder()
                .setEndingSites(notShowing(
                        Emergency.getDefaultInstance(), byDue.getOrDefault(Emergency.getDefaultInstance(), List.of())));
        for (Emergency each : running(index.config(), wallMs)) {
            List<SiteState> sites = byDue.getOrDefault(each, List.of());
            answer.addBroadcastsBuilder()
                    .setChannel(each.getChannel())
                    .setChannelName(index.channelName(each.getChannel()))
                    .setRegion(each.getRegion())
                    .setUntilWallMs(each.getUntilWallMs())
                    .setSites(sites.size())
                    .setPendingSites(notShowing(each, sites))
                    .setViewers(sites.stream().mapToLong(SiteState::getViewers).sum())
                    .setViewersReached(sites.stream()
                            .filter(site -> shows(site, each))
                            .mapToLong(site -> Math.max(0, site.getAlerted() - site.getDark()))
                            .sum());
        }
        return answer.build();
    }

    /** A site that has not heard of a new end may have ended it already. */
    private static boolean shows(SiteState site, Emergency due) {
        return site.getAlertChannel() == due.getChannel() && site.getAlertUntilWallMs() == due.getUntilWallMs();
    }

    private static String notShowing(Emergency due, List<SiteState> sites) {
        SiteSet others =
                SiteSet.of(sites.stream().filter(site -> !shows(site, due)).mapToInt(SiteState::getSite));
        return others.size() == 0 ? "" : others.toString();
    }

    private static Settings with(Settings settings, List<Emergency> all) {
        TierCalls.requireReported(settings);
        return SettingsEdits.trimmed(SettingsEdits.withConfig(
                settings,
                settings.getConfig().toBuilder()
                        .clearEmergencies()
                        .addAllEmergencies(all)
                        .build()));
    }

    private static List<Emergency> running(NetworkConfig network, long wallMs) {
        return network.getEmergenciesList().stream()
                .filter(each -> each.getUntilWallMs() > wallMs)
                .collect(toCollection(ArrayList::new));
    }

    /** A script's empty variable must not reach every site. */
    private static void requireOneScope(String region, boolean everywhere) {
        if (everywhere ? !region.isEmpty() : Regions.key(region).isEmpty()) {
            throw new BadInputException("give either a 'region' or 'everywhere'");
        }
    }

    private static boolean isOf(Emergency emergency, String region) {
        return Regions.key(emergency.getRegion()).equals(Regions.key(region));
    }

    private static String where(String region) {
        return region.isEmpty() ? "everywhere" : "in " + region;
    }
}
