package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Draws the plot of {@link Mix#STARVED}: a programme ends in a shortage, at sites of a real size, during a {@link Starvation}. */
final class StarvedPlot {
    private StarvedPlot() {}

    static Plot draw(long seed) {
        Script script = new Script(seed);
        SplittableRandom random = script.random;
        String scenario = String.format(
                Locale.ROOT,
                """
                name: seed-%d
                seed: %d
                duration_s: 36
                agents_per_site: 1
                round_trip_ms: 10
                sites: {count: 2, viewers: %d, spread: 0}
                events:
                  - {at_s: 5, do: budget, by: link, to_share_of_need: %s, for_s: 100}
                  - {at_s: 10, do: tune, share: %s, channel: any, over_s: 24}
                """,
                seed,
                seed,
                script.one(300, 667),
                script.one(0.4, 0.5, 0.6),
                script.one(0.5, 0.9));
        if (System.getProperty("sc") != null) { try { scenario = "name: s\nseed: " + seed + "\n" + java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("sc"))); } catch (java.io.IOException e) { throw new RuntimeException(e); } }
        int kinds = Integer.getInteger("kinds", random.nextInt(1, 1 << Starvation.Kind.values().length));
        return new Plot(seed, scenario, 1, LadderShape.BUILT_IN, List.of(new Twist(Twist.Kind.STARVATION, 10, 22, kinds)));
    }
}
