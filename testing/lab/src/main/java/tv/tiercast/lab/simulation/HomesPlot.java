package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Draws the plot of {@link Mix#HOMES}. A line and the uplink must both bind the same high priority, at a moment when the checker
 * is sure of its link. That takes hundreds of viewers, and any fault would excuse it.
 */
final class HomesPlot {
    private HomesPlot() {}

    static Plot draw(long seed) {
        Script script = new Script(seed);
        SplittableRandom random = script.random;
        String scenario = String.format(
                Locale.ROOT,
                """
                name: seed-%d
                seed: %d
                duration_s: 30
                agents_per_site: 1
                round_trip_ms: %d
                sites: {count: 2, viewers: 200, spread: 0, screens_per_line: %d%s}
                priorities: {critical: %d, premium: 3, standard: 2, basic: 2}
                links: {phone: %s, tablet: wifi, tv: wifi}
                zaps_per_hour: %d
                reports: {paced: %s}
                events:
                  - {at_s: 8, do: budget, sites: all, by: link, to_share_of_need: %s, for_s: %d}
                  - {at_s: 14, do: tune, share: %s, channel: any, over_s: 12}
                """,
                seed,
                seed,
                script.one(10, 10, 60),
                script.one(2, 3, 3, 4),
                script.one("", "", "", ", lines_per_port: 4, port_mbps: 35"),
                script.one(1, 3),
                script.one("wifi", "wifi", "cellular"),
                script.one(30, 100, 100),
                script.one(0.0, 0.3, 0.3),
                script.one(0.3, 0.4, 0.6),
                script.one(12, 22, 22),
                script.one(0.1, 0.5, 0.5));
        return new Plot(seed, scenario, random.nextInt(1, 3), LadderShape.BUILT_IN, List.of());
    }
}
