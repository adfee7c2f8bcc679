package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Plots in which the controllers go back to a state that the sites have long left. */
final class LossTraps {
    /** Ticket keys are numbered by the second, and no operator is quicker. */
    private static final double RESTORE_TAKES_S = 2;

    private LossTraps() {}

    /** Puts an old backup, or a third copy that is behind, under the loss. Some sites return late. */
    static List<Twist> widen(Twist loss, Script script) {
        SplittableRandom random = script.random;
        List<Twist> twists = new ArrayList<>();
        twists.add(new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, random.nextInt(1_000)));
        if (random.nextBoolean()) {
            double atS = Script.round(Math.max(0, loss.atS() - script.spread(0.002, loss.atS())));
            twists.add(new Twist(Twist.Kind.BACKUP, atS, 0, 0));
        }
        boolean recovers = script.controllers == 3 && random.nextBoolean();
        twists.add(recovers ? new Twist(Twist.Kind.RECOVERY, loss.atS(), loss.forS(), loss.pick()) : loss);
        double backS = loss.atS() + loss.forS();
        if (random.nextBoolean()) {
            double awayS = Math.max(0.2, loss.atS() + random.nextDouble(-2, loss.forS()));
            script.add(
                    awayS,
                    backS - awayS + script.spread(0.5, 6),
                    "cut_off, sites: " + script.neighbours(script.site()));
        }
        // Each declaration takes a version that the site may hold for another record.
        for (int left = random.nextInt(6); left > 0; left--) {
            script.add(
                    Math.max(0.2, backS + random.nextDouble(-4, 3)),
                    script.spread(0.05, 3),
                    "budget, sites: " + script.someSites() + ", to_share_of_need: " + script.one(0.3, 0.6, 1.5)
                            + ", by: operator");
        }
        if (!recovers && random.nextInt(3) == 0) {
            double againS = Script.round(backS + script.spread(0.05, 3));
            if (random.nextBoolean()) {
                twists.add(new Twist(Twist.Kind.BACKUP, Script.round(random.nextDouble(backS, againS) - 0.001), 0, 0));
            }
            twists.add(new Twist(Twist.Kind.RESTORE, againS, RESTORE_TAKES_S, loss.pick()));
        }
        if (random.nextInt(3) == 0) {
            keepAllAway(loss, script);
        }
        return twists;
    }

    /** The operator acts before any site can report. Agents that restart may hear the controllers before their forwarders. */
    private static void keepAllAway(Twist loss, Script script) {
        boolean restart = script.random.nextBoolean();
        for (int host = 0; host < Math.min(Plot.HOSTS, script.sites); host++) {
            double forS = loss.forS() + script.random.nextDouble(2, 7);
            if (restart) {
                script.add(loss.atS(), forS, "kill, node: forwarder-of-site-" + host);
                script.add(loss.atS(), forS * script.random.nextDouble(0.5, 1), "kill, node: agent-of-site-" + host);
            } else {
                script.add(loss.atS(), forS, "cut_off, sites: " + script.neighbours(host));
            }
        }
    }
}
