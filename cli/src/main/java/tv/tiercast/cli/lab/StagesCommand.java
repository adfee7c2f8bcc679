package tv.tiercast.cli.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.Screen;
import tv.tiercast.lab.stages.StageTimes;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "stages",
        description = {
            "Prints the time of each stage of a run's link cuts, in ms, beside its floor.",
            "The floors are for 667 viewers on four idle cores. The first storm is set apart from the later ones."
        })
public final class StagesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", arity = "1..*", description = "The --out folder of each site host.")
    private List<Path> folders;

    @Override
    public Integer call() throws IOException {
        StageTimes times = new StageTimes();
        for (Path folder : folders) {
            if (!Files.isDirectory(folder)) {
                throw new BadInputException(folder + ": no such folder; name the one that a run was given as --out");
            }
            times.read(folder);
        }
        if (StageTimes.SPANS.stream().allMatch(span -> times.timesMs(span, true).length == 0)) {
            throw new OperationFailedException("these logs show no fallback; play a budget event with 'by: link'");
        }
        Screen screen = new Screen()
                .table("STAGE|>FLOOR|>FIRST P50|>MAX|>LATER P50|>P90|>MAX|>CUTS", StageTimes.SPANS, span -> {
                    double[] first = times.timesMs(span, true);
                    double[] later = times.timesMs(span, false);
                    return List.of(
                            span.name(),
                            Screen.score(span.floorMs()),
                            quantile(first, 0.5),
                            quantile(first, 1),
                            quantile(later, 0.5),
                            quantile(later, 0.9),
                            quantile(later, 1),
                            first.length + later.length);
                });
        spec.commandLine().getOut().println(screen.toString().stripTrailing());
        return 0;
    }

    private static String quantile(double[] sorted, double share) {
        return sorted.length == 0 ? "-" : Screen.score(sorted[(int) Math.ceil(share * sorted.length) - 1]);
    }
}
