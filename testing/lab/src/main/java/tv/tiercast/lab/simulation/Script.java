package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A scenario's events while they are being drawn, and the dice for them. */
final class Script {
    static final int DURATION_S = 20;

    private record Line(double atS, String text) {}

    final SplittableRandom random;
    final int sites;
    final int controllers;
    final int agentsPerSite;

    private final List<Line> lines = new ArrayList<>();
    private final List<Double> moments = new ArrayList<>();

    Script(long seed) {
        random = new SplittableRandom(seed).split();
        sites = random.nextInt(2, 5);
        controllers = random.nextInt(8) == 0 ? 5 : 3;
        agentsPerSite = one(1, 2, 2, 2, 3);
    }

    /** {@code what} is the event's kind and its keys. */
    void add(double atS, String what) {
        lines.add(new Line(atS, "  - {at_s: " + round(atS) + ", do: " + what + "}\n"));
    }

    /** An event that is undone, by {@link #DURATION_S} at the latest. */
    void add(double atS, double forS, String what) {
        if (atS < DURATION_S) {
            add(atS, what + ", for_s: " + round(Math.min(forS, DURATION_S - atS)));
            moments.add(atS + forS);
        }
    }

    String toYaml() {
        return lines.stream()
                .sorted(Comparator.comparingDouble(Line::atS))
                .map(Line::text)
                .collect(Collectors.joining());
    }

    /** A fresh moment, or one just after something else begins or ends. */
    double moment() {
        double atS = moments.isEmpty() || random.nextInt(5) < 2
                ? DURATION_S
                : moments.get(random.nextInt(moments.size())) + spread(0.001, 3);
        atS = round(atS < DURATION_S - 1 ? atS : random.nextDouble(0.2, DURATION_S - 3));
        moments.add(atS);
        return atS;
    }

    double length() {
        return round(random.nextInt(3) == 0 ? spread(0.005, 1) : random.nextDouble(1, 10));
    }

    String controller() {
        return random.nextBoolean() ? "leader-of-site-" + site() : "controller-" + random.nextInt(controllers);
    }

    String agent() {
        return (agentsPerSite > 1 && random.nextInt(4) == 0 ? "standby" : "agent") + "-of-site-" + site();
    }

    String siteNode() {
        return one("agent", "forwarder") + "-of-site-" + site();
    }

    String someSites() {
        return random.nextBoolean() ? "all" : "" + site();
    }

    /** All the sites that share a site's agent, since a cut-off hits them together. */
    String neighbours(int site) {
        return "\"" + Plot.sitesOfHost(site % Plot.HOSTS, sites) + "\"";
    }

    int site() {
        return random.nextInt(sites);
    }

    /** Evenly in the logarithm. */
    double spread(double least, double most) {
        return least * StrictMath.pow(most / least, random.nextDouble());
    }

    @SafeVarargs
    final <T> T one(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    static double round(double seconds) {
        return Math.round(seconds * 1_000) / 1_000.0;
    }
}
