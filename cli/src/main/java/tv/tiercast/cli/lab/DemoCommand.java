package tv.tiercast.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.lab.fleet.Child;
import tv.tiercast.lab.fleet.Sizing;
import tv.tiercast.lab.run.Narrator;
import tv.tiercast.lab.run.Run;
import tv.tiercast.lab.run.RunFolder;
import tv.tiercast.lab.run.RunPlan;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "demo",
        description =
                "Starts a local cluster with simulated viewers, and plays an evening dip with a controller crash.")
public final class DemoCommand implements Callable<Integer> {
    private static final String THINGS_TO_TRY = """

            The cluster keeps running until Ctrl-C. In another terminal, try:
              %1$s status
              %1$s watch          one real viewer, at site 0; leave it running
              %1$s budget 0 100   cut site 0 to 100 Mbit/s, and see the viewer move
              %1$s site 0         its groups and counters
            Then kill a controller, and try them again. Each node that you kill starts again by itself:
            %3$s
            Console: %2$s
            """;

    @Spec
    private CommandSpec spec;

    @Option(names = "--keep", description = "Leave it running afterwards, to explore.")
    private boolean keep;

    @Option(
            names = "--video",
            description = "Play real video over real multicast, cut the link, and show what each screen saw.")
    private boolean video;

    @Option(names = "--json", description = "Print the summary as JSON.")
    private boolean json;

    @Override
    public Integer call() {
        if (video && keep) {
            throw new BadInputException(
                    "--video has a network of its own that nothing else can reach; leave out --keep");
        }
        Path file =
                Path.of(System.getProperty("tiercast.home", "."), "scenarios", video ? "demo-video.yaml" : "demo.yaml");
        Scenario scenario = Scenario.load(file);
        if (RunCommand.needsOwnNetwork(scenario)) {
            return RunCommand.inOwnNetwork(spec);
        }
        RunFolder folder = RunFolder.open(null, false);
        Narrator narrator = new Narrator(spec.commandLine().getErr());
        try (Run run =
                new Run(new RunPlan(file, scenario, Sizing.of(scenario, 0, 0, 0, 0, false), folder, null), narrator)) {
            boolean passed = RunCommand.print(run.play(() -> introduce(run, narrator), keep), json, spec);
            if (keep) {
                String command = System.getenv().getOrDefault("TIERCAST_COMMAND", "tiercast");
                narrator.say(THINGS_TO_TRY, command, run.profile().consoleUrl(), kills(run));
                throw run.awaitDeath();
            }
            run.conclude(passed);
            return passed ? 0 : 1;
        }
    }

    private static String kills(Run run) {
        return run.nodes().stream()
                .filter(Child::isUp)
                .map(node -> "  kill -9 " + node.pid() + "   # " + node.name())
                .collect(Collectors.joining("\n"));
    }

    private void introduce(Run run, Narrator narrator) {
        if (!video) {
            narrator.say("Console: %s", run.profile().consoleUrl());
        }
        if (!keep) {
            return;
        }
        // A link, so that a demo never replaces an operator's own profile and can tell a dead demo's from it.
        Path usual = ClientProfile.defaultFile();
        if (Files.exists(usual) && !isADemos(usual)) {
            narrator.say("%s names another cluster, so give each command --cluster %s", usual, run.profileFile());
            return;
        }
        try {
            Files.createDirectories(Objects.requireNonNull(usual.getParent()));
            Files.deleteIfExists(usual);
            Files.createSymbolicLink(usual, run.profileFile());
        } catch (IOException e) {
            narrator.say("Cannot write %s, so give each command --cluster %s", usual, run.profileFile());
        }
    }

    private static boolean isADemos(Path profile) {
        try {
            return RunFolder.holds(profile.toRealPath());
        } catch (IOException e) {
            return false;
        }
    }
}
