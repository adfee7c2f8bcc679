package tv.tiercast.lab.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import tv.tiercast.simulator.SimNetwork.DatagramFaults;

/**
 * Draws a plot from a seed: a few small sites with tight budgets, and faults. Each seed uses only
 * some kinds of fault, and events come in clusters, because bugs live where one fault meets another.
 */
public final class Plotter {
    private static final int DURATION_S = Script.DURATION_S;

    /** Longer than a session's expiry. A few seeds end with an outage of this length. */
    private static final int LONG_OUTAGE_S = 280;

    private static final Set<Twist.Kind> NOT_WITH_A_RESTORE =
            Set.of(Twist.Kind.STOP, Twist.Kind.FULL_DISK, Twist.Kind.MEMBERSHIP_CHANGE, Twist.Kind.MEMBER_GONE);

    /** Of the long mix. It leaves a sleeper time to expire, though no time around a takeover may count. */
    private static final int LONG_RUN_S = 420;

    /** Of the stalls mix. It leaves time for hold-downs to end. */
    private static final int STALLS_RUN_S = 45;

    /** Of the slow mix. It leaves time for delays to tell, and for a hold of 30 s. */
    private static final int SLOW_RUN_S = 100;

    /** Of the steady mix. It leaves time for the longest hold after the last fault. */
    private static final int STEADY_RUN_S = 165;

    private final Mix mix;
    private final Script script;
    private final SplittableRandom random;
    private final boolean longOutage;

    private Plotter(long seed, Mix mix) {
        this.mix = mix;
        script = new Script(seed);
        random = script.random;
        longOutage = random.nextInt(100) == 0 && mix == Mix.DEFAULT;
    }

    public static Plot draw(long seed, Mix mix) {
        return switch (mix) {
            case HOMES -> HomesPlot.draw(seed);
            case STARVED -> StarvedPlot.draw(seed);
            case TAKEOVERS -> StarvedHomesPlot.withTakeovers(seed);
            case ARRIVALS -> StarvedHomesPlot.withArrivals(seed);
            case TREE -> TreePlot.draw(seed);
            default -> new Plotter(seed, mix).plot(seed);
        };
    }

    private Plot plot(long seed) {
        // Other faults would excuse what these three mixes look for.
        List<Twist> twists = switch (mix) {
            case UNHEARD -> {
                FallbackTraps.addUnheardCuts(script);
                yield List.of();
            }
            case STALLS -> List.of(Traps.addArrivalsUnderStalls(script, STALLS_RUN_S));
            case SLOW -> {
                Traps.addSteadyDelaysAndWobbles(script, SLOW_RUN_S);
                yield List.of();
            }
            default -> addFaults();
        };
        String fleet = fleet(seed);
        int shards = random.nextInt(1, 4);
        while (mix != Mix.STALLS && mix != Mix.SLOW && random.nextInt(5) == 0) {
            script.add(script.moment(), script.length(), clockFault());
        }
        return new Plot(seed, fleet + script.toYaml(), shards, ladders(), twists, posts());
    }

    /** The checker excuses nothing for these. */
    private DatagramFaults posts() {
        return random.nextBoolean()
                ? DatagramFaults.NONE
                : new DatagramFaults(
                        random.nextDouble(0.05),
                        random.nextDouble(0.1),
                        random.nextDouble(0.05),
                        Duration.ofMillis(random.nextBoolean() ? 30 : 3_000));
    }

    private List<Twist> addFaults() {
        addSome(
                random.nextInt(3, 10),
                List.of(this::budget, this::budget, this::budget, this::lastMile, this::crowd, this::delayReports));
        boolean trapped = random.nextInt(mix == Mix.TIGHT || mix == Mix.FALLBACK ? 15 : 5) < 2;
        if (trapped) {
            Traps.addOne(script);
        }
        // Much of `priority` is about what a healthy site does next, so some seeds are nearly free of faults.
        boolean squeezed = !trapped && random.nextInt(3) <= (mix == Mix.TIGHT ? 1 : 0);
        if (squeezed) {
            Traps.addShortage(script);
        }
        addSome(
                trapped || mix == Mix.FALLBACK
                        ? random.nextInt(3)
                        : squeezed ? random.nextInt(2) : random.nextInt(1, 8),
                List.of(
                        () -> "kill, node: " + script.controller() + ", disk: "
                                + script.one("kept", "kept", "old", "empty"),
                        () -> "kill, node: " + script.controller(),
                        () -> "kill, node: " + script.agent() + ", silent: " + random.nextBoolean(),
                        () -> script.one("pause", "isolate, from: controllers, one_way: " + random.nextBoolean())
                                + ", node: " + script.agent(),
                        () -> "kill, node: forwarder-of-site-" + script.site() + ", disk: "
                                + script.one("kept", "kept", "old", "empty"),
                        () -> script.one("kill", "kill", "pause") + ", node: all-controllers",
                        () -> "pause, node: " + script.controller(),
                        () -> "pause, node: " + script.siteNode(),
                        () -> "isolate, node: " + script.controller() + ", from: "
                                + script.one("all", "controllers", "sites") + ", "
                                + script.one("one_way: false", "one_way: false", "one_way: true", "deaf: true"),
                        () -> "cut_off, sites: " + (random.nextInt(3) == 0 ? "all" : script.neighbours(script.site())),
                        this::degrade));
        if (longOutage) {
            String what = script.one(
                    "kill, node: all-controllers",
                    "cut_off",
                    "pause, node: " + script.siteNode(),
                    "kill, node: " + script.siteNode());
            script.add(DURATION_S, what + ", for_s: " + LONG_OUTAGE_S);
        }
        List<Twist> twists = new ArrayList<>();
        for (Twist.Kind kind : EnumSet.range(Twist.Kind.PAIR_PARTITION, Twist.Kind.RESTORE)) {
            if (random.nextInt(kind == Twist.Kind.RESTORE ? 14 : 7) == 0) {
                double atS = script.moment();
                twists.add(new Twist(
                        kind, atS, Math.min(script.length(), Script.round(DURATION_S - atS)), random.nextInt(1_000)));
            }
        }
        switch (mix) {
            case TIGHT -> Traps.addCrowds(script);
            case RESTORE -> {
                twists.removeIf(twist -> twist.kind() == Twist.Kind.RESTORE);
                Twist restore = Traps.addForwarderFaultAcrossARestore(script);
                if (random.nextInt(4) == 0) {
                    twists.add(restore);
                } else {
                    twists.addAll(LossTraps.widen(restore, script));
                }
            }
            case LONG -> Traps.addTakeoversOverSleepers(script, LONG_RUN_S);
            case FALLBACK -> FallbackTraps.addSome(script);
            case TIERS -> Traps.addEncoderFaults(script);
            case CONGESTION -> Traps.addUnreadCuts(script);
            case CHANNELS -> twists.addAll(ChannelTwists.draw(script));
            case PLANNED -> Traps.addPlannedCuts(script);
            case RENEWALS -> Traps.addRenewals(script);
            case PACKAGES ->
                random.ints(4, 0, 1_000)
                        .forEach(pick -> twists.add(new Twist(Twist.Kind.STOP, script.moment(), 0, pick)));
            case STEADY -> Traps.addFlapsAndWobbles(script, STEADY_RUN_S);
            default -> {}
        }
        if (twists.stream().anyMatch(Twist::losesHistory)) {
            twists.removeIf(twist -> NOT_WITH_A_RESTORE.contains(twist.kind()));
        }
        return twists;
    }

    /** Never a forwarder's: the checker dates deliveries by that clock. */
    private String clockFault() {
        String node = script.one("agent-of-site-" + script.site(), script.controller());
        return script.one(
                "degrade, node: " + node + ", clock_rate_ppm: " + script.one(-83_333, -5_000, 5_000, 83_333),
                "pause, node: " + node + ", clock_stops: true",
                "sleep, sites: " + script.someSites() + ", share: 0.5");
    }

    private LadderShape ladders() {
        if (mix == Mix.STALLS) {
            return new LadderShape(0, script.one(4, 3, 3, 2), 0);
        }
        return new LadderShape(
                script.one(0, 0, 0b1110, random.nextInt(32)),
                script.one(4, 4, 3, 2, 2, 1),
                mix == Mix.CODECS ? script.one(0b10, 0b101, 0b1010, 0b10110) : 0);
    }

    private String fleet(long seed) {
        boolean steady = mix == Mix.STEADY;
        boolean lengthy = longOutage || mix == Mix.LONG || mix == Mix.SLOW || steady;
        boolean stalls = mix == Mix.STALLS;
        boolean large = !lengthy && !stalls && random.nextInt(40) == 0;
        int viewers = large ? random.nextInt(200, 700) : stalls ? random.nextInt(20, 60) : random.nextInt(6, 30);
        int channels = large ? script.one(60, 400) : stalls ? script.one(2, 5) : script.one(2, 5, 12, 60);
        int zapsPerHour = lengthy || large
                ? (steady ? 0 : 20)
                : switch (mix) {
                    case TIGHT -> script.one(400, 1_500, 3_000, 6_000);
                    case STALLS -> script.one(50, 100, 200);
                    default -> script.one(0, 100, 400, 400, 1_500, 6_000);
                };
        double mbpsEach = switch (mix) {
            case TIGHT -> script.one(0.3, 0.5, 0.7, 1.2, 2.0);
            case STALLS -> 100;
            case CHANNELS -> script.one(0.3, 0.7, 1.2, 2.0, 6.0);
            default -> script.one(0.7, 2.0, 4.0, 20.0);
        };
        long uplinkMbps = Math.round(Math.min(viewers, 2 * channels) * mbpsEach) + 1;
        return String.format(
                Locale.ROOT,
                """
                name: seed-%d
                seed: %d
                duration_s: %d
                controllers: %d
                agents_per_site: %d
                round_trip_ms: %d
                controller_round_trip_ms: %d
                sites: {count: %d, viewers: %d, uplink_mbps: %d%s}
                channels: {count: %d%s}
                priorities: {critical: 1, premium: 2, standard: 3, basic: 3}
                links: {phone: %s, tablet: %s, tv: %s}
                zaps_per_hour: %d
                turnover_per_hour: %d
                reports: {lost: %s, duplicated: 0.05, late: %s, late_max_s: 12, paced: %s, probing: %b}
                messages_lost: %s
                events:
                """,
                seed,
                seed,
                durationS(),
                script.controllers,
                script.agentsPerSite,
                roundTripMs(),
                script.one(0, 0, 0, 8, 20),
                script.sites,
                viewers,
                uplinkMbps,
                mix == Mix.LINES
                        ? ", screens_per_line: 3"
                                + script.one("", ", lines_per_port: 4, port_mbps: " + script.one(20, 35, 70))
                        : "",
                channels,
                mix == Mix.PACKAGES ? ", basic_package: 2" : "",
                stalls ? "cellular" : steady ? "fiber" : script.one("wifi", "fiber"),
                stalls ? "cellular" : steady ? "fiber" : script.one("cellular", "fiber"),
                mix == Mix.LINES ? script.one("wifi", "cellular") : "fiber",
                zapsPerHour,
                turnoverPerHour(),
                shareOfReports(0.01, 0.2),
                shareOfReports(0.02, 0.3),
                script.one(0.0, 0.0, 0.3),
                seed % 2 == 0,
                script.one(0.0, 0.002, 0.05));
    }

    private int turnoverPerHour() {
        return mix == Mix.STEADY ? 0 : script.one(0, 30, 200);
    }

    /** That is lost, or late. */
    private double shareOfReports(double few, double many) {
        return mix == Mix.STEADY ? 0 : script.one(0.0, few, many);
    }

    private int roundTripMs() {
        return mix == Mix.SLOW ? script.one(10, 600, 1_200, 1_600) : script.one(0, 10, 10, 60);
    }

    private int durationS() {
        return switch (mix) {
            case LONG -> LONG_RUN_S;
            case STALLS -> STALLS_RUN_S;
            case PLANNED -> 2 * DURATION_S;
            case CONGESTION -> 3 * DURATION_S;
            case SLOW -> SLOW_RUN_S;
            case STEADY -> STEADY_RUN_S;
            default -> DURATION_S + (longOutage ? LONG_OUTAGE_S + 5 : 0);
        };
    }

    private void addSome(int count, List<Supplier<String>> kinds) {
        List<Supplier<String>> used = new ArrayList<>(kinds);
        for (int drop = random.nextInt(kinds.size()); drop > 0; drop--) {
            used.remove(random.nextInt(used.size()));
        }
        for (int i = 0; i < count; i++) {
            String what = used.get(random.nextInt(used.size())).get();
            double atS = script.moment();
            double forS = script.length() + (what.startsWith("delay") ? 5 : 0);
            if (what.contains("share:") || (what.startsWith("budget") && random.nextInt(5) == 0)) {
                script.add(atS, what);
            } else if (forS < 1 && random.nextBoolean()) {
                double everyS = Script.round(forS + script.spread(0.01, 1.5));
                script.add(atS, forS, what + ", every_s: " + everyS + ", times: " + random.nextInt(2, 10));
            } else {
                script.add(atS, forS, what);
            }
        }
    }

    private String budget() {
        return "budget, sites: " + script.someSites() + ", to_share_of_need: "
                + script.one(0.0, 0.05, 0.15, 0.3, 0.3, 0.6, 0.9, 1.5) + ", by: "
                + script.one("operator", "operator", "link");
    }

    private String lastMile() {
        return "last_mile, sites: " + script.someSites() + ", devices: " + script.one("all", "tv", "phone") + ", "
                + script.one("scale: 0.003", "scale: 0.02", "scale: 0.1", "loss_percent: 0.02", "loss_percent: 3");
    }

    private String crowd() {
        return script.one("tune, channel: 1", "tune", "arrive", "arrive, priority: critical", "depart") + ", sites: "
                + script.someSites() + ", share: " + script.one(0.2, 0.8) + ", over_s: " + script.one(0, 1, 4);
    }

    private String delayReports() {
        return "delay_reports, sites: " + script.someSites() + ", devices: " + script.one("all", "tv", "phone")
                + ", by_s: " + script.one(2.0, 4.5, 5.5, 9.0);
    }

    private String degrade() {
        return "degrade, node: " + script.one(script.controller(), script.controller(), script.siteNode()) + ", "
                + script.one(
                        "delay_ms: " + script.one(5, 40, 300) + ", jitter_ms: " + script.one(0, 30, 200),
                        "delay_ms: " + script.one(10, 20),
                        "cpu_share: " + script.one(0.1, 0.5),
                        "fsync_ms: " + script.one(10, 80, 600),
                        // Two wrong clocks may start a planned cut, and that mix has one already.
                        mix == Mix.PLANNED ? "delay_ms: 5" : "clock_offset_s: " + script.one(-86_400, -7, 7, 86_400));
    }
}
