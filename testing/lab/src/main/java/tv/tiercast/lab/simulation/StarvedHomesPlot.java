package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.Locale;

/**
 * Draws plots in which an agent has fewer of a home's reports than were sent, and a phone on weak Wi-Fi may seem to speak for the
 * line. Few homes are caught at such a moment, so it takes hundreds.
 */
final class StarvedHomesPlot {
    // Bits of Starvation.Kind.
    private static final int SLOW_STORES = 0b0001;
    private static final int STALLED_AND_SLOW_AGENTS = 0b1100;

    private StarvedHomesPlot() {}

    /** For {@link Mix#TAKEOVERS}. */
    static Plot withTakeovers(long seed) {
        return plot(seed, LadderShape.BUILT_IN, STALLED_AND_SLOW_AGENTS, """
                agents_per_site: 2
                sites: {count: 2, viewers: 450, spread: 0, screens_per_line: 3}
                channels: {count: 40}
                zaps_per_hour: 60
                reports: {paced: 0.1}
                events:
                  - {at_s: 0, do: last_mile, devices: phone, scale: 0.4}
                  - {at_s: 10, do: kill, node: agent-of-site-0, for_s: 3}
                  - {at_s: 21, do: kill, node: agent-of-site-0, for_s: 3}
                """);
    }

    /** For {@link Mix#ARRIVALS}. */
    static Plot withArrivals(long seed) {
        return plot(seed, new LadderShape(0, 3, 0), STALLED_AND_SLOW_AGENTS | SLOW_STORES, """
                agents_per_site: 1
                sites: {count: 2, viewers: 600, spread: 0, screens_per_line: 3}
                channels: {count: 30, zipf: 0.5}
                priorities: {critical: 1, premium: 1, standard: 2, basic: 5}
                zaps_per_hour: 30
                reports: {paced: 0.4}
                events:
                  - {at_s: 0, do: last_mile, devices: phone, scale: 0.4}
                  - {at_s: 8, do: arrive, share: 0.6, over_s: 16}
                """);
    }

    private static Plot plot(long seed, LadderShape ladders, int starvation, String rest) {
        String scenario = String.format(Locale.ROOT, """
                name: seed-%d
                seed: %d
                duration_s: 30
                round_trip_ms: 10
                """, seed, seed);
        return new Plot(
                seed, scenario + rest, 1, ladders, List.of(new Twist(Twist.Kind.STARVATION, 6, 24, starvation)));
    }
}
