package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.ControllerStatus;
import tv.tiercast.api.model.ShardStatus;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.SiteSummary.Condition;
import tv.tiercast.api.model.Status;
import tv.tiercast.controller.call.Vitals;
import tv.tiercast.controller.operator.Takeover;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.SiteSet;

/**
 * What needs a person's attention, most urgent first. docs/on-call.md has a runbook under each name. An alarm about
 * sites is a {@link SiteAlarm}, with its words in {@link #sites()}; a node raises one of its own by listing a {@link Concern} in its vitals.
 */
final class Alarms {

    private final List<Alarm> alarms = new ArrayList<>();
    private final Status status;
    private final FleetQueries.View view;
    private final long wallMs;

    private Alarms(long wallMs, Status status, FleetQueries.View view) {
        this.wallMs = wallMs;
        this.status = status;
        this.view = view;
    }

    static List<Alarm> of(long wallMs, Status status, FleetQueries.View view, Map<Integer, NodeVitals> controllers) {
        Alarms found = new Alarms(wallMs, status, view.where(false));
        found.shards();
        found.sites();
        status.getControllersList()
                .forEach(controller -> found.controller(
                        controller, controllers.getOrDefault(controller.getId(), NodeVitals.getDefaultInstance())));
        found.siteNodes();
        found.maintenance(view.where(true));
        found.draining(view.draining());
        found.alarms.sort(Comparator.comparing(alarm -> !alarm.getCritical()));
        return found.alarms;
    }

    private void sites() {
        sites(
                "budget_pending",
                true,
                Condition.BUDGET_PENDING,
                "cut off, and not known to have applied the newest budget: if the link has really shrunk, viewers are losing packets");
        sites(
                "forwarder_down",
                true,
                Condition.FORWARDER_DOWN,
                "without a forwarder: nobody can join or move, and pictures may stop");
        sites(
                "site_cut_off",
                true,
                Condition.CUT_OFF,
                "cut off: joins and channel changes are refused, and nobody is moved, so viewers lose packets if the link has shrunk too");
        sites(
                "fallback_standing",
                true,
                "still on a fallback, as far as the controllers have heard: viewers stay lowered, and no request is settled",
                SiteSet.of(view.sites().stream()
                        .filter(site -> SiteAlarm.isOverdue(site.getFallback()))
                        .mapToInt(SiteSummary::getSite)));
        parked(site -> site.getParked() - site.getWithoutTier(), "too short of budget to show every channel");
        parked(SiteState::getWithoutTier, "left without a channel, or a tier for a device, by the configuration");
        counted("site_refusing", false, SiteState::getRefused, "too full for more channels: %d viewers were refused");
        sites("site_short", false, Condition.SHORT, "short of budget, with viewers below their goal");
        view.states().stream()
                .filter(site -> SiteAlarm.READING_OVERDUE.standsAt(site, wallMs))
                .collect(Collectors.groupingBy(
                        site -> site.getReadingDueFirst().getSource(),
                        TreeMap::new,
                        Collectors.mapping(SiteState::getSite, Collectors.toSet())))
                .forEach((source, late) -> sites(
                        "reading_overdue",
                        false,
                        site -> late.contains(site.getSite()),
                        "held to the last " + source + ", which has not been renewed"));
        view.states().stream()
                .filter(site -> SiteAlarm.AGENT_TAKEOVER.standsAt(site, wallMs))
                .collect(Collectors.groupingBy(
                        site -> site.getOwner().getCertificate() + " from "
                                + Takeover.lastOf(site.getOwner()).replaced(),
                        TreeMap::new,
                        Collectors.mapping(SiteState::getSite, Collectors.toSet())))
                .forEach((who, taken) -> sites(
                        "agent_takeover", false, site -> taken.contains(site.getSite()), "newly taken over by " + who));

        sites(
                "certificate",
                true,
                site -> SiteAlarm.CERTIFICATE.standsAt(site, wallMs),
                "not heard since the controllers started, and last claimed with a certificate that has now expired");
        SiteSet unreported = SiteSet.of(
                view.states().stream().filter(SiteState::getUnreported).mapToInt(SiteState::getSite));
        sites(
                "site_unreported",
                false,
                "yet to report since a restore or a recovery: the viewers there are unknown, and nobody can join or move",
                unreported);
        sites(
                "log_flawed",
                false,
                site -> SiteAlarm.LOG_FLAWED.standsAt(site, wallMs),
                "made to open again, since its agent had stored a record that no ledger takes");
        sites(
                "change_put_off",
                false,
                SiteState::getPutsOff,
                "putting off a part of a change of the network, which would park viewers or force them up");
        sites(
                "no_agent",
                false,
                "never claimed by an agent",
                SiteSet.of(view.sites().stream()
                        .filter(site ->
                                site.getCondition() == Condition.NO_AGENT && !unreported.contains(site.getSite()))
                        .mapToInt(SiteSummary::getSite)));
    }

    /** One piece of advice stands in for all the alarms of the sites that are under maintenance. */
    private void maintenance(FleetQueries.View quiet) {
        Alarms held = new Alarms(wallMs, status, quiet);
        held.sites();
        held.siteNodes();
        String names = held.alarms.stream()
                .filter(alarm -> !alarm.getAdvice())
                .map(Alarm::getName)
                .distinct()
                .collect(Collectors.joining(", "));
        SiteSet sites = SiteSet.of(quiet.sites().stream().mapToInt(SiteSummary::getSite));
        if (sites.size() > 0) {
            alarms.add(Alarm.newBuilder()
                    .setName("maintenance")
                    .setAdvice(true)
                    .setDetail(subject(sites) + "under maintenance"
                            + (names.isEmpty() ? "" : ", which holds back " + names))
                    .setSites(sites.toString())
                    .build());
        }
    }

    private void draining(Map<Integer, Integer> viewersBySite) {
        SiteSet sites = SiteSet.of(viewersBySite.keySet().stream().mapToInt(site -> site));
        if (sites.size() > 0) {
            alarms.add(Alarm.newBuilder()
                    .setName("site_draining")
                    .setAdvice(true)
                    .setDetail(subject(sites) + "removed from the network, and still serving "
                            + viewersBySite.values().stream()
                                    .mapToInt(viewers -> viewers)
                                    .sum() + " viewers")
                    .setSites(sites.toString())
                    .build());
        }
    }

    private static String subject(SiteSet sites) {
        return sites.size() == 1 ? "1 site is " : sites.size() + " sites are ";
    }

    private void parked(ToIntFunction<SiteState> count, String cause) {
        counted("viewers_parked", true, count, cause + ": %d viewers are parked");
    }

    private void counted(String name, boolean critical, ToIntFunction<SiteState> count, String what) {
        List<SiteState> found = view.states().stream()
                .filter(site -> site.getConnected() && !site.getForwarderDown() && count.applyAsInt(site) > 0)
                .toList();
        sites(
                name,
                critical,
                String.format(Locale.ROOT, what, found.stream().mapToInt(count).sum()),
                SiteSet.of(found.stream().mapToInt(SiteState::getSite)));
    }

    private void sites(String name, boolean critical, Condition condition, String what) {
        sites(
                name,
                critical,
                what,
                SiteSet.of(view.sites().stream()
                        .filter(site -> site.getCondition() == condition)
                        .mapToInt(SiteSummary::getSite)));
    }

    private void sites(String name, boolean critical, Predicate<SiteState> affected, String what) {
        sites(
                name,
                critical,
                what,
                SiteSet.of(view.states().stream().filter(affected).mapToInt(SiteState::getSite)));
    }

    private void sites(String name, boolean critical, String what, SiteSet found) {
        if (found.size() > 0) {
            add(name, critical, subject(found) + what, found.toString());
        }
    }

    private void shards() {
        Map<String, List<Integer>> stopped = status.getShardsList().stream()
                .filter(shard -> !shard.getServed())
                .collect(Collectors.groupingBy(
                        ShardStatus::getWaitingFor,
                        TreeMap::new,
                        Collectors.mapping(ShardStatus::getShard, Collectors.toList())));
        stopped.forEach((waitingFor, shards) -> add(
                "no_quorum",
                true,
                shards.size() + " of " + status.getShardsCount() + " shards ("
                        + SiteSet.of(shards.stream().mapToInt(shard -> shard))
                        + ") have no leader that controller " + status.getController()
                        + " can reach. Their sites keep their assignments, even if a link shrinks, and take no joins or budgets. They wait for "
                        + waitingFor,
                ""));
        if (stopped.isEmpty()
                && status.getChecksList().stream()
                        .anyMatch(check -> check.getName().equals("directory") && !check.getPassing())) {
            add(
                    "no_directory",
                    true,
                    "the directory has no quorum that controller " + status.getController()
                            + " can reach, so no ticket can be issued and no setting changed",
                    "");
        }
    }

    private void controller(ControllerStatus controller, NodeVitals vitals) {
        String name = "controller " + controller.getId();
        if (!controller.getReachable() && controller.getShardsHeld() > 0) {
            add(
                    "lost_redundancy",
                    false,
                    name + " is unreachable, so " + controller.getShardsHeld()
                            + " shards lack a replica. Restart no other controller",
                    "");
        }
        if (!controller.getGone()) {
            // A full disk stops a controller, so its last words may be the cause.
            String who = name + (controller.getReachable() ? ": " : ", when last heard: ");
            SiteAlarm.concernsOf(vitals, Vitals.MIN_FREE_DISK_BYTES)
                    .forEach(concern -> add(concern.getName(), concern.getCritical(), who + concern.getDetail(), ""));
        }
    }

    /** One alarm for each kind of node and concern, however many sites share it. */
    private void siteNodes() {
        record Raised(int site, String role, Concern concern) {}
        Map<String, List<Raised>> byKind = view.states().stream()
                .flatMap(site -> site.getVitalsList().stream()
                        .flatMap(node -> SiteAlarm.concernsOf(node, SiteAlarm.LOW_SITE_DISK_BYTES).stream()
                                .map(concern -> new Raised(site.getSite(), node.getRole(), weighed(concern, site)))))
                .collect(Collectors.groupingBy(
                        raised -> raised.concern.getName() + " " + raised.role + " " + raised.concern.getCritical()
                                + " " + raised.concern.getAdvice(),
                        TreeMap::new,
                        Collectors.toList()));
        for (List<Raised> alike : byKind.values()) {
            Raised first = alike.get(0);
            SiteSet sites = SiteSet.of(alike.stream().mapToInt(Raised::site));
            alarms.add(Alarm.newBuilder()
                    .setName(first.concern.getName())
                    .setCritical(first.concern.getCritical())
                    .setAdvice(first.concern.getAdvice())
                    .setDetail("the " + first.role + " of site " + first.site + ": " + first.concern.getDetail()
                            + (sites.size() == 1 ? "" : "; likewise at " + (sites.size() - 1) + " more"))
                    .setSites(sites.toString())
                    .build());
        }
    }

    /** An agent knows only of the standbys that it has had since it started. */
    private static Concern weighed(Concern concern, SiteState site) {
        return concern.getName().equals(Concerns.NO_STANDBY) && site.getOwner().getHadSecondAgent()
                ? concern.toBuilder().setAdvice(false).build()
                : concern;
    }

    private void add(String name, boolean critical, String detail, String where) {
        alarms.add(Alarm.newBuilder()
                .setName(name)
                .setCritical(critical)
                .setDetail(detail)
                .setSites(where)
                .build());
    }
}
