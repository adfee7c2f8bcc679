package tv.tiercast.cli.lab;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.SiteStory;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "check",
        description = {
            "Checks a recorded history against the promises.",
            "Exits with 1 if one was broken, or if the run had too few faults or too little traffic to tell."
        })
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", description = "The folder of a run, as given to --out.")
    private Path folder;

    @Option(names = "--json", description = "Print one JSON value.")
    private boolean json;

    @Option(
            names = "--story",
            paramLabel = "SITE",
            description = "First print all that was seen of this site, to standard error.")
    private @Nullable Integer storySite;

    @Override
    public Integer call() {
        if (!Files.isDirectory(folder)) {
            throw new BadInputException(folder + ": no such folder; name the one that a run was given as --out");
        }
        History history = History.open(HistoryStore.inRunFolder(folder));
        if (storySite != null) {
            SiteStory.of(history, storySite).forEach(spec.commandLine().getErr()::println);
        }
        Verdict verdict = Checker.check(history);
        spec.commandLine()
                .getOut()
                .println(
                        json
                                ? verdict.toJson().toPrettyString()
                                : verdict.toText().strip());
        return verdict.passed() ? 0 : 1;
    }
}
