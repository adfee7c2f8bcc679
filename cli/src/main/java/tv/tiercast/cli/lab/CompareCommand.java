package tv.tiercast.cli.lab;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.lab.compare.Comparison;
import tv.tiercast.lab.compare.report.ComparisonJson;
import tv.tiercast.lab.compare.report.ComparisonPage;
import tv.tiercast.lab.compare.report.ComparisonTable;
import tv.tiercast.lab.compare.rules.Contender;
import tv.tiercast.lab.link.LinkModel;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "compare",
        description = "Plays a scenario in simulated time under Tiercast and the baselines, beside the exact optimum."
                + " Prints a table and writes an HTML report.")
public final class CompareCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "SCENARIO",
            description = "A scenario file. Faults of processes and networks are left out.")
    private Path file;

    @Mixin
    private FleetSizeOption sites;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--link",
            paramLabel = "DEVICE=LINK",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Replaces a device's link (or every device's, with 'all') by wifi, cellular, fiber, or traces:"
                            + " a folder, a file or a quoted pattern.")
    private Map<String, String> links = new LinkedHashMap<>();

    @Option(
            names = "--rules",
            paramLabel = "RULE",
            split = ",",
            description = "Plays only these: ${COMPLETION-CANDIDATES}.")
    private @Nullable Set<Contender> rules;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "The folder for report.html. Default: runs/compare-SCENARIO.")
    private @Nullable Path out;

    @Option(names = "--json", description = "Prints all the figures as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = scenario();
        Path folder = out != null
                ? out
                : Path.of("runs", "compare-" + file.getFileName().toString().replaceFirst("\\.ya?ml$", ""));
        if (Files.isRegularFile(folder)) {
            throw new BadInputException(folder + ": is a file; --out takes a folder");
        }
        Path report = Files.createDirectories(folder).resolve("report.html");
        PrintWriter progress = spec.commandLine().getErr();
        Comparison comparison = Comparison.run(
                scenario,
                rules == null ? EnumSet.allOf(Contender.class) : rules,
                done -> progress.println(
                        "Played " + done + " of " + scenario.sites().count() + " sites"));
        Files.writeString(report, ComparisonPage.of(comparison));
        ObjectNode figures = ComparisonJson.of(comparison).put("report", report.toString());
        spec.commandLine()
                .getOut()
                .println(json ? figures.toPrettyString() : ComparisonTable.text(figures) + "Report: " + report);
        return 0;
    }

    private Scenario scenario() {
        Scenario scenario = Scenario.load(file);
        for (Map.Entry<String, String> link : links.entrySet()) {
            scenario = scenario.withLink(link.getKey(), LinkModel.of(link.getValue(), Path.of(link.getValue())));
        }
        scenario = sites.applyTo(scenario);
        return seed == null ? scenario : scenario.withSeed(seed);
    }
}
