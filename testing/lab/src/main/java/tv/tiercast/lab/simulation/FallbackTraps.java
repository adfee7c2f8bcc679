package tv.tiercast.lab.simulation;

/** Cuts, each with the faults of one hard case timed against the fallback that it sets off. */
final class FallbackTraps {
    private final Script script;
    private final int site;
    private final double cutS;

    private FallbackTraps(Script script, int site, double cutS) {
        this.script = script;
        this.site = site;
        this.cutS = cutS;
    }

    static void addSome(Script script) {
        for (double cutS = script.random.nextDouble(2, 6); cutS < 16; cutS += script.random.nextDouble(3, 12)) {
            new FallbackTraps(script, script.site(), cutS).add();
        }
    }

    /** The site hears of the first cut alone, and the second has ended by the time that it returns. */
    static void addUnheardCuts(Script script) {
        for (double cutS = script.random.nextDouble(2, 7); cutS < 15; cutS += script.random.nextDouble(6, 12)) {
            FallbackTraps traps = new FallbackTraps(script, script.site(), cutS);
            double awayS = cutS + script.random.nextDouble(0.005, 0.05);
            double forS = script.random.nextDouble(3, 4);
            traps.cut(cutS, script.one(script.length(), (double) Script.DURATION_S), 0.6);
            script.add(awayS, forS, "cut_off, sites: " + script.neighbours(traps.site));
            traps.cut(awayS + 1.7, script.random.nextDouble(0.01, forS - 1.8), script.one(0.05, 0.15, 0.3));
        }
    }

    private void add() {
        // The link may return before the answer, or long after.
        cut(cutS, script.one(script.spread(0.002, 0.3), script.length()), script.one(0.05, 0.3, 0.3, 0.6));
        if (script.random.nextInt(3) > 0) {
            holdUpTheAnswer();
        }
        for (int i = script.random.nextInt(1, 3); i > 0; i--) {
            script.<Runnable>one(
                            this::recordsInFlight,
                            this::furtherCuts,
                            this::forwarderFails,
                            this::ownerFailsFirst,
                            this::ownerFailsAfter,
                            this::siteLosesEverything)
                    .run();
        }
    }

    private void cut(double atS, double forS, double share) {
        script.add(
                atS,
                forS,
                "budget, sites: " + script.one("all", "" + site) + ", to_share_of_need: " + share + ", by: "
                        + script.one("link", "link", "operator"));
    }

    /** From just inside the lease or just outside it, or from just after the fallback. */
    private void holdUpTheAnswer() {
        double atS = cutS
                + script.one(-script.spread(0.001, 1), -script.random.nextDouble(0.3, 0.7), script.spread(0.001, 0.05));
        script.add(
                atS,
                script.random.nextDouble(0.5, 6),
                script.one(
                        "cut_off, sites: " + script.neighbours(site),
                        script.one("kill", "pause") + ", node: all-controllers",
                        script.one("kill", "pause") + ", node: leader-of-site-" + site,
                        "isolate, from: controllers, node: all-controllers",
                        "degrade, node: all-controllers, fsync_ms: " + script.one(80, 600)));
    }

    private void recordsInFlight() {
        script.add(cutS - 1, 3, "degrade, node: all-controllers, fsync_ms: " + script.one(20, 150));
        script.add(cutS - 0.3, script.one("tune", "tune", "arrive", "depart") + ", share: 0.5, over_s: 0.6");
    }

    private void furtherCuts() {
        double atS = cutS;
        for (double share = 0.5; share > 0.03; share *= script.random.nextDouble(0.3, 0.9)) {
            atS += script.spread(0.001, 0.2);
            cut(atS, script.length(), Script.round(share));
        }
    }

    private void forwarderFails() {
        String node = "node: forwarder-of-site-" + site;
        if (script.random.nextBoolean()) {
            script.add(
                    cutS - 0.5,
                    1.5,
                    "degrade, " + node + ", " + script.one("fsync_ms: 30", "fsync_ms: 300", "disk_full: true"));
        }
        script.add(
                soonAfter(),
                script.spread(0.005, 2),
                script.one("pause, ", "kill, ", "kill, disk: old, ", "kill, disk: empty, ") + node);
    }

    /** The standby, if there is one, falls back in its place. */
    private void ownerFailsFirst() {
        script.add(cutS - script.spread(0.001, 0.3), script.length(), ownerFault());
    }

    private void ownerFailsAfter() {
        script.add(soonAfter(), script.length(), ownerFault());
    }

    private void siteLosesEverything() {
        double atS = soonAfter();
        script.add(
                atS,
                script.spread(0.005, 2),
                "kill, node: forwarder-of-site-" + site + ", disk: " + script.one("old", "empty"));
        if (script.agentsPerSite > 1) {
            script.add(atS, script.spread(0.005, 2), "kill, node: standby-of-site-" + site);
        }
        script.add(atS, script.spread(0.005, 2), "kill, node: agent-of-site-" + site);
    }

    private String ownerFault() {
        return script.one("kill", "kill, silent: true", "pause") + ", node: agent-of-site-" + site;
    }

    private double soonAfter() {
        return cutS + script.spread(0.001, 1);
    }
}
