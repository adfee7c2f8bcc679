package tv.tiercast.cli.lab;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.lab.scenario.Scenario;

/** Plays a scenario with another number of sites. */
final class FleetSizeOption {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Shrinks or grows the fleet. Events keep their site numbers, and lose those past the last.")
    private @Nullable Integer sites;

    Scenario applyTo(Scenario scenario) {
        if (sites == null) {
            return scenario;
        }
        Scenario resized = scenario.withSites(sites);
        scenario.describeClipping(sites).ifPresent(spec.commandLine().getErr()::println);
        return resized;
    }
}
