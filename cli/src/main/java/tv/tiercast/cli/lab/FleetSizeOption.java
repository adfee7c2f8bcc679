package tv.tiercast.cli.lab;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.lab.scenario.Scenario;

/** Plays a scenario with another number of sites. */
final class FleetSizeOption {
    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Shrinks or grows the fleet. Each event's ranges of sites shrink or grow with it.")
    private @Nullable Integer sites;

    Scenario applyTo(Scenario scenario) {
        return sites == null ? scenario : scenario.withSites(sites);
    }
}
