package tv.tiercast.lab.simulation;

/**
 * Faults timed against each other, in shapes that a particular safeguard is there for. Independent
 * draws almost never make them, and so would not notice if the safeguard were missing.
 */
final class Traps {
    private static final String LINK_CUT = "budget, by: link, to_share_of_need: ";

    private final Script script;

    private Traps(Script script) {
        this.script = script;
    }

    static void addOne(Script script) {
        Traps traps = new Traps(script);
        double atS = script.random.nextDouble(0.5, 11);
        script.<Runnable>one(
                        () -> traps.forgetfulVoterMeetsLaggingOne(atS),
                        () -> traps.restartsBesideAnAbsentOne(atS),
                        () -> traps.crashInsideASlowSync(atS),
                        () -> traps.leaderFailsWithRecordsInFlight(atS),
                        () -> traps.siteLosesItsTableAndItsAgent(atS),
                        () -> traps.moveHeldUpUntilStale(atS),
                        () -> traps.siteForgetsWhileUnmeasured(atS),
                        () -> traps.siteRestartsWhileCutOff(atS))
                .run();
    }

    /** Some viewers fall silent while others come and go, with the groups or the budget used up. */
    static void addShortage(Script script) {
        double cutS = script.random.nextDouble(0.2, 3);
        double silentS = cutS + script.random.nextDouble(4, 8);
        String silent = script.one("tv", "phone", "[phone, tablet]");
        script.add(
                0, "last_mile, devices: " + script.one("phone", "tablet") + ", scale: " + script.one(0.004, 0.02, 0.1));
        script.add(cutS, "budget, to_share_of_need: " + script.one(0.05, 0.15, 0.3, 0.6, 3.0));
        script.add(silentS, script.random.nextDouble(5, 10), "delay_reports, by_s: 9, devices: " + silent);
        script.add(silentS + script.random.nextDouble(3, 5), "depart, share: 0.3, over_s: 1");
        script.add(silentS + script.random.nextDouble(4, 6), "arrive, share: 0.4, over_s: 2");
    }

    /** Many viewers ask at one moment, often while a commit is under way, so that one record settles several. */
    static void addCrowds(Script script) {
        if (script.random.nextBoolean()) {
            script.add(0.1, Script.DURATION_S, "degrade, node: all-controllers, fsync_ms: " + script.one(20, 60, 150));
        }
        for (int i = script.random.nextInt(2, 7); i > 0; i--) {
            script.add(
                    script.random.nextDouble(1, Script.DURATION_S - 1),
                    script.one("tune", "tune", "arrive", "depart") + ", share: " + script.one(0.2, 0.5) + ", over_s: "
                            + script.one(0.0, 0.0, 0.2));
        }
    }

    /** A forwarder is away for some or all of a restore, and its agents may hold ledgers of different ages. */
    static Twist addForwarderFaultAcrossARestore(Script script) {
        double atS = Script.round(script.random.nextDouble(3, 10));
        double forS = Script.round(script.spread(0.05, 4));
        double awayS =
                atS + script.one(-script.spread(0.001, 2), -script.spread(0.001, 2), forS * script.random.nextDouble());
        script.add(awayS - 1, "tune, share: 0.8, over_s: 1.5");
        script.add(
                awayS,
                atS + forS - awayS + script.spread(0.005, 6),
                script.one("kill", "kill", "pause") + ", node: forwarder-of-site-" + script.site());
        return new Twist(Twist.Kind.RESTORE, atS, forS, script.random.nextInt(1_000));
    }

    /** After the other faults, some viewers sleep to the end. No takeover may end their sessions early. */
    static void addTakeoversOverSleepers(Script script, int durationS) {
        double sleepS = Script.DURATION_S + 15;
        script.add(sleepS, "sleep, share: 0.3, for_s: " + (durationS - sleepS - 10));
        int site = script.site();
        for (double atS = sleepS + script.random.nextDouble(5, 100);
                atS < durationS - 20;
                atS += script.random.nextDouble(60, 150)) {
            script.add(
                    atS,
                    script.one("kill", "kill, silent: true", "pause") + ", node: agent-of-site-" + site + ", for_s: "
                            + Script.round(script.spread(0.5, 8)));
        }
    }

    /** Newcomers and changing links keep raises falling due, with room for all of them, and some viewers fall silent. */
    static Twist addArrivalsUnderStalls(Script script, int durationS) {
        script.add(
                script.random.nextDouble(0.2, 3),
                "arrive, share: " + script.one(0.5, 1.0, 2.0) + ", over_s: "
                        + script.random.nextInt(10, durationS - 5));
        script.add(
                script.random.nextDouble(1, 8),
                script.random.nextDouble(3, 6),
                "last_mile, devices: tv, scale: " + script.one(0.003, 0.01, 0.02));
        script.add(script.random.nextDouble(5, 25), "delay_reports, devices: phone, by_s: 9, for_s: 15");
        return new Twist(Twist.Kind.STALLS, 0, durationS, 0);
    }

    /** One or two cuts, after which the readings wobble for good, at a level that may still bind. */
    static void addSteadyDelaysAndWobbles(Script script, int durationS) {
        script.add(
                script.moment(),
                "delay_reports, devices: " + script.one("all", "tv", "phone") + ", by_s: "
                        + script.one(0.01, 1.2, 2.0, 3.0));
        script.add(20, LINK_CUT + script.one(0.3, 0.6) + ", for_s: 4, every_s: 16, times: " + script.one(1, 2));
        addWobbles(script, 41, durationS);
        script.add(script.random.nextInt(45, 80), "last_mile, devices: tv, scale: " + script.one(0.003, 0.02, 1.0));
    }

    static void addEncoderFaults(Script script) {
        for (int left = script.random.nextInt(2, 7); left > 0; left--) {
            String tier = "sites: " + script.someSites() + ", channel: " + script.one("any", "1", "2") + ", kbps: "
                    + script.one(400, 800, 1_500, 2_500, 4_500);
            script.add(script.moment(), script.length() + script.one(0, 8), "stop_tier, " + tier);
        }
        for (int left = script.random.nextInt(3); left > 0; left--) {
            int kbps = script.one(400, 800, 1_500, 2_500);
            script.add(
                    script.moment(),
                    script.length() + script.one(0, 20),
                    "overrun_tier, sites: " + script.someSites() + ", kbps: " + kbps + ", to_kbps: "
                            + kbps * script.one(11, 15) / 10);
        }
    }

    /** A node often fails just as the forwarder gives its reading, which is 1.3 s after the cut, or as it probes. */
    static void addUnreadCuts(Script script) {
        for (int left = script.random.nextInt(1, 4); left > 0; left--) {
            double atS = script.moment();
            script.add(
                    atS,
                    "budget, by: nobody, sites: " + script.someSites() + ", to_share_of_need: "
                            + script.one(0.05, 0.3, 0.6, 0.9) + ", for_s: " + script.one(1, 2, 6, 35));
            if (script.random.nextBoolean()) {
                int site = script.site();
                script.add(
                        atS + script.one(1.3, 1.3, 19.0) + script.spread(0.001, 2),
                        script.length(),
                        script.one(
                                "kill, node: agent-of-site-" + site,
                                "pause, node: " + script.siteNode(),
                                "cut_off, sites: " + script.neighbours(site),
                                "kill, node: forwarder-of-site-" + site + ", disk: "
                                        + script.one("kept", "old", "empty")));
            }
        }
        if (script.random.nextBoolean()) {
            script.add(
                    script.moment(),
                    "upstream_loss, channel: " + script.one("any", "any", "1") + ", loss_percent: "
                            + script.one(0.5, 3.0, 30.0) + ", for_s: " + script.one(2, 10, 30));
        }
    }

    static void addRenewals(Script script) {
        for (int left = script.random.nextInt(1, 5); left > 0; left--) {
            double atS = script.moment();
            script.add(atS, "renew, sites: " + script.someSites() + ", share: " + script.one(0.2, 1.0));
            if (script.random.nextBoolean()) {
                script.add(atS + script.spread(0.001, 3), script.length(), "kill, node: " + script.agent());
            }
        }
    }

    /** Up to three dips, which earn up to the longest hold. */
    static void addFlapsAndWobbles(Script script, int durationS) {
        script.add(1, LINK_CUT + script.one(0.1, 0.3) + ", for_s: 2, every_s: 8, times: " + script.one(1, 2, 3));
        addWobbles(script, Script.DURATION_S, durationS);
    }

    private static void addWobbles(Script script, int fromS, int untilS) {
        double share = script.one(0.5, 0.8, 1.1, 2.0);
        for (int atS = fromS; atS < untilS; atS += script.random.nextInt(1, 10)) {
            script.add(atS, LINK_CUT + Script.round(share * script.random.nextDouble(0.997, 1.003)));
        }
    }

    /** Viewers have been lowered for their links, and then both of a site's nodes forget it. */
    private void siteForgetsWhileUnmeasured(double atS) {
        int site = script.site();
        double crashS = atS + 5;
        script.add(0, "last_mile, scale: 0.006");
        script.add(crashS - 1, script.one(2, 8), "delay_reports, by_s: 9");
        script.add(crashS, script.length(), "kill, node: agent-of-site-" + site);
        script.add(
                crashS,
                script.spread(0.005, 2),
                "kill, node: forwarder-of-site-" + site + ", disk: " + script.one("old", "empty"));
    }

    /** One replica lags, a second loses its disk, and the only one that has the records goes away. */
    private void forgetfulVoterMeetsLaggingOne(double atS) {
        int lagging = script.random.nextInt(3);
        int forgetful = (lagging + script.one(1, 2)) % 3;
        int knowing = 3 - lagging - forgetful;
        double lagS = script.random.nextDouble(0.5, 3);
        script.add(atS, lagS, out() + lagging);
        script.add(atS + 0.2, "tune, share: 0.5, over_s: " + Script.round(lagS));
        double crashS = atS + lagS - script.spread(0.001, 0.1);
        script.add(
                crashS,
                script.spread(0.005, 0.3),
                "kill, disk: " + script.one("old", "old", "empty") + ", node: controller-" + forgetful);
        script.add(
                crashS + script.one(0.0, 0.0, script.spread(0.005, 0.5)),
                script.random.nextDouble(1, 4),
                out() + knowing);
    }

    /** One replica is out for long enough to be shut out. The others restart meanwhile, and around its return. */
    private void restartsBesideAnAbsentOne(double atS) {
        int absent = script.random.nextInt(3);
        int forgetful = (absent + script.one(1, 2)) % 3;
        double absentS = script.random.nextDouble(3, 9);
        script.add(atS, absentS, script.one(out(), "kill, node: controller-") + absent);
        script.add(atS + 0.5, "tune, share: 0.8, over_s: " + Script.round(absentS + 2));
        for (int i = script.random.nextInt(2, 5); i > 0; i--) {
            double crashS = script.one(script.random.nextDouble(0.3, absentS), absentS + script.spread(0.001, 2));
            String what = script.one(
                    "kill, disk: " + script.one("old", "old", "empty") + ", node: controller-" + forgetful,
                    "kill, node: controller-" + forgetful,
                    "kill, node: controller-" + (3 - absent - forgetful));
            script.add(atS + crashS, script.spread(0.005, 1), what);
        }
    }

    private void crashInsideASlowSync(double atS) {
        String node = script.one("all-controllers", "forwarder-of-site-" + script.site(), script.controller());
        script.add(atS, 3, "degrade, node: " + node + ", fsync_ms: " + script.one(30, 150, 400));
        script.add(atS + 1, "tune, share: 0.8, over_s: 1");
        script.add(
                atS + script.random.nextDouble(1, 2),
                script.spread(0.005, 2),
                "kill, node: " + script.one(node, node, "all-controllers"));
    }

    /** Behind slow commits a site plans on top of uncommitted records, of which the leader then loses some. */
    private void leaderFailsWithRecordsInFlight(double atS) {
        script.add(atS, 7, "degrade, node: all-controllers, fsync_ms: " + script.one(30, 200, 500));
        script.add(atS + 1, "tune, share: 0.8, over_s: 3");
        script.add(atS + 2, script.length(), "budget, to_share_of_need: 0.3, by: " + script.one("operator", "link"));
        script.add(atS + 2 + script.spread(0.005, 1), script.spread(0.05, 3), out() + script.random.nextInt(3));
    }

    /** The forwarder returns with tiers that links no longer carry, to an agent that has no measurements yet. */
    private void siteLosesItsTableAndItsAgent(double atS) {
        int site = script.site();
        script.add(atS, 8, "last_mile, scale: 0.01");
        script.add(atS + 5, script.spread(0.005, 1), "kill, node: agent-of-site-" + site);
        script.add(
                atS + 5,
                script.spread(0.005, 1),
                "kill, node: forwarder-of-site-" + site + ", disk: " + script.one("old", "empty"));
    }

    /** Links fail, and the moves for that are held up somewhere until the links have long recovered. */
    private void moveHeldUpUntilStale(double atS) {
        double badS = script.random.nextDouble(3.5, 5);
        script.add(atS, badS, "last_mile, scale: 0.006");
        double holdS = atS + badS - script.spread(0.05, 2);
        int site = script.site();
        String hold = script.one(
                "pause, node: forwarder-of-site-" + site,
                "pause, node: agent-of-site-" + site,
                "kill, node: forwarder-of-site-" + site,
                "isolate, from: sites, one_way: true, node: all-controllers");
        script.add(holdS, script.random.nextDouble(4, 9), hold);
        if (script.random.nextBoolean()) {
            script.add(holdS, 10, "delay_reports, by_s: 9");
        }
    }

    private void siteRestartsWhileCutOff(double atS) {
        int site = script.site();
        script.add(atS, script.random.nextDouble(4, 12), "cut_off, sites: " + script.neighbours(site));
        script.add(
                atS + script.spread(0.001, 3),
                script.length(),
                "budget, to_share_of_need: 0.3, by: " + script.one("operator", "link"));
        for (int i = script.random.nextInt(1, 4); i > 0; i--) {
            String node = script.one(
                    "agent-of-site-" + site,
                    "forwarder-of-site-" + site + ", disk: " + script.one("kept", "old", "empty"));
            script.add(atS + script.spread(0.001, 5), script.spread(0.005, 2), "kill, node: " + node);
        }
    }

    private String out() {
        return script.one("isolate, from: controllers", "isolate, from: all", "kill") + ", node: controller-";
    }

    /** Some start among the faults, and the others are fitted among them. */
    static void addPlannedCuts(Script script) {
        for (int left = script.random.nextInt(1, 4); left > 0; left--) {
            script.add(
                    script.moment() + script.one(0, 15, 15),
                    "budget, by: plan, sites: " + script.someSites() + ", to_share_of_need: "
                            + script.one(0.04, 0.25, 0.5, 0.8, 1.4)
                            + script.one("", ", for_s: 1", ", for_s: 4", ", for_s: 12"));
        }
        if (script.random.nextBoolean()) {
            script.add(
                    script.moment(),
                    script.length(),
                    "degrade, node: " + script.controller() + ", clock_offset_s: "
                            + script.one(-86_400, -7, 7, 86_400));
        }
    }
}
