package tv.tiercast.lab.simulation;

import java.util.List;
import java.util.Locale;

/**
 * Draws the plot of {@link Mix#TAKEOVERS}. A new agent that is short of time hears a home's screens one by one, and a phone on weak
 * Wi-Fi may be the first. Few homes are then caught at a division, so it takes hundreds.
 */
final class TakeoversPlot {
    /** The bits of those two {@link Starvation.Kind}s. */
    private static final int STALLED_AND_SLOW_AGENTS = 0b1100;

    private TakeoversPlot() {}

    static Plot draw(long seed) {
        String scenario = String.format(Locale.ROOT, """
                name: seed-%d
                seed: %d
                duration_s: 30
                agents_per_site: 2
                round_trip_ms: 10
                sites: {count: 2, viewers: 450, spread: 0, screens_per_line: 3}
                channels: {count: 40}
                zaps_per_hour: 60
                reports: {paced: 0.1}
                events:
                  - {at_s: 0, do: last_mile, devices: phone, scale: 0.4}
                  - {at_s: 10, do: kill, node: agent-of-site-0, for_s: 3}
                  - {at_s: 21, do: kill, node: agent-of-site-0, for_s: 3}
                """, seed, seed);
        return new Plot(
                seed,
                scenario,
                1,
                LadderShape.BUILT_IN,
                List.of(new Twist(Twist.Kind.STARVATION, 6, 24, STALLED_AND_SLOW_AGENTS)));
    }
}
