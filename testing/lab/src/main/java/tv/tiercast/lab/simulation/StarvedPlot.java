package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Draws the plot of {@link Mix#STARVED}: viewers change channel in a shortage, during a {@link Starvation}. Weak and
 * strong links share channels, so that many have two groups. */
final class StarvedPlot {
    private StarvedPlot() {}

    static Plot draw(long seed) {
        Script script = new Script(seed);
        SplittableRandom random = script.random;
        String scenario = String.format(
                Locale.ROOT, """
                name: seed-%d
                seed: %d
                duration_s: 36
                agents_per_site: 1
                round_trip_ms: 10
                sites: {count: 2, viewers: 150, spread: 0}
                channels: {count: %d, zipf: 0.5}
                devices: {phone: 0.3, tablet: 0.4, tv: 0.3}
                priorities: {critical: 1, premium: 2, standard: 3, basic: 4}
                links: {phone: wifi, tablet: fiber, tv: fiber}
                zaps_per_hour: %d
                events:
                  - {at_s: 0, do: last_mile, devices: phone, scale: 0.4}
                  - {at_s: 5, do: budget, by: link, to_share_of_need: %s, for_s: 100}
                """, seed, seed, script.one(25, 50), script.one(200, 400), script.one(0.5, 0.6, 0.7));
        int kinds = random.nextInt(1, 1 << Starvation.Kind.values().length);
        return new Plot(
                seed, scenario, 1, LadderShape.BUILT_IN, List.of(new Twist(Twist.Kind.STARVATION, 10, 22, kinds)));
    }
}
