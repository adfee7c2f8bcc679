package tv.tiercast.cli.lab;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.lab.fleet.Sizing;
import tv.tiercast.lab.run.Narrator;
import tv.tiercast.lab.run.Run;
import tv.tiercast.lab.run.RunFolder;
import tv.tiercast.lab.run.RunOutcome;
import tv.tiercast.lab.run.RunPlan;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.lab.video.OwnNetwork;
import tv.tiercast.lab.video.VideoNetwork;

@Command(
        name = "run",
        sortOptions = false,
        description = {
            "Plays a scenario on real processes, checks the promises and prints the summary.",
            "Exit status 1 means a broken promise, a fault that did not fire, or a node that died by itself."
        })
public final class RunCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO.yaml", description = "The fleet, its audience and what happens to them.")
    private Path file;

    @Mixin
    private FleetSizeOption sites;

    @Option(names = "--seed", paramLabel = "N", description = "In place of the scenario's seed.")
    private @Nullable Long seed;

    @Option(names = "--out", paramLabel = "DIR", description = "Keep the history, logs and summary here.")
    private @Nullable Path out;

    @Option(names = "--json", description = "Print the summary as JSON.")
    private boolean json;

    @Option(names = "--agents", paramLabel = "N", description = "Agent processes; 0 suits the fleet.")
    private int agents;

    @Option(names = "--lanes", paramLabel = "N", description = "Threads of each agent; 0 suits the fleet.")
    private int lanes;

    @Option(names = "--shards", paramLabel = "N", description = "0 gives four for each controller.")
    private int shards;

    @Option(
            names = "--controller-cores",
            paramLabel = "N",
            description = "Hold each controller to N cores of its own, with taskset; 0 for no limit.")
    private int controllerCores;

    @Option(
            names = "--shared-links",
            description =
                    "Let a lane's sites share links to the controllers. Otherwise each has its own, as in a real fleet.")
    private boolean sharedLinks;

    @Mixin
    private MachineOptions machines;

    @Override
    public Integer call() {
        Scenario scenario = sites.applyTo(Scenario.load(file));
        scenario = seed == null ? scenario : scenario.withSeed(seed);
        if (needsOwnNetwork(scenario)) {
            return inOwnNetwork(spec);
        }
        RunPlan plan = plan(scenario);
        try (Run run = new Run(plan, new Narrator(spec.commandLine().getErr()))) {
            boolean passed = true;
            if (plan.isRunner()) {
                RunOutcome outcome = run.play(() -> {}, false);
                if (!json) {
                    spec.commandLine().getOut().print("\n" + outcome.times().toText());
                }
                passed = print(outcome, json, spec);
            } else {
                run.serve();
            }
            run.conclude(passed);
            return passed ? 0 : 1;
        }
    }

    static boolean needsOwnNetwork(Scenario scenario) {
        if (scenario.video() == null) {
            return false;
        }
        VideoNetwork.check(scenario);
        return !OwnNetwork.isInside();
    }

    /** Runs the same command again, where it may make interfaces. */
    static int inOwnNetwork(CommandSpec spec) {
        return OwnNetwork.runInside(spec.root().commandLine().getParseResult().originalArgs());
    }

    private RunPlan plan(Scenario scenario) {
        RunPlan.Spread spread = machines.spread();
        if (spread != null) {
            spread.check(scenario);
        }
        int hosts = spread == null ? agents : spread.machines().siteHosts().size();
        Sizing sizing = Sizing.of(scenario, hosts, lanes, shards, controllerCores, spread != null);
        return new RunPlan(
                file,
                scenario,
                sharedLinks ? sizing.withSharedLinks() : sizing,
                RunFolder.open(out, spread != null),
                spread);
    }

    /** Prints the summary and the verdict, and returns whether the run passed. */
    static boolean print(RunOutcome outcome, boolean json, CommandSpec spec) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(json ? outcome.toJson() : "\n" + outcome.toTable());
        (json ? spec.commandLine().getErr() : out).println(outcome.verdict().toText());
        return outcome.verdict().passed();
    }
}
