package tv.tiercast.cli.lab;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.simulation.Campaign;
import tv.tiercast.lab.simulation.Mix;
import tv.tiercast.lab.simulation.Plotter;
import tv.tiercast.lab.simulation.SeedOutcome;
import tv.tiercast.lab.simulation.Simulation;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "simulate",
        description = {
            "Runs whole clusters under simulated time, network and disks, with random faults, and checks the promises.",
            "A seed decides everything, so --seed replays a failure exactly."
        })
public final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_THREADS = 1_024;
    private static final int PROGRESS_LINES = 20;

    @Spec
    private CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
    private long seeds = 100;

    @Option(names = "--from", paramLabel = "S", description = "The first of them.")
    private long from = 1;

    @Option(names = "--seed", paramLabel = "S", description = "Replays one seed, and shows its scenario and verdict.")
    private @Nullable Long seed;

    @Option(names = "--out", paramLabel = "DIR", description = "With --seed: keeps its history, for 'tiercast check'.")
    private @Nullable Path out;

    @Option(
            names = "--mix",
            paramLabel = "MIX",
            description = "The kind of plot: default, tight, restore, long, fallback, lines, homes, unheard, stalls,"
                    + " slow, steady, codecs, renewals, packages, planned, tiers, channels, congestion, starved,"
                    + " takeovers, arrivals or tree.")
    private Mix mix = Mix.DEFAULT;

    @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--json", description = "Prints one JSON value.")
    private boolean json;

    @Override
    public Integer call() {
        var given = spec.commandLine().getParseResult();
        if (seed == null ? out != null : given.hasMatchedOption("--seeds") || given.hasMatchedOption("--from")) {
            throw new BadInputException("give either --seed, perhaps with --out, or --seeds, perhaps with --from");
        }
        if (seeds < 1 || threads < 1 || threads > MAX_THREADS) {
            throw new BadInputException("--seeds must be at least 1, and --threads from 1 to " + MAX_THREADS);
        }
        Campaign campaign = seed == null ? Campaign.run(mix, from, seeds, threads, this::showProgress) : replay(seed);
        spec.commandLine().getOut().println(json ? campaign.toJson().toPrettyString() : campaign.toText());
        return campaign.passed() ? 0 : 1;
    }

    private Campaign replay(long one) {
        HistoryStore store = out == null ? HistoryStore.inMemory() : HistoryStore.inRunFolder(out);
        SeedOutcome outcome = new Simulation(Plotter.draw(one, mix), store).run();
        PrintWriter text =
                json ? spec.commandLine().getErr() : spec.commandLine().getOut();
        text.println(outcome.plot());
        Verdict verdict = outcome.verdict();
        if (verdict != null) {
            text.println(verdict.toText() + "History fingerprint: " + outcome.fingerprint());
        }
        outcome.problems().forEach(problem -> text.println("Failed: " + problem));
        Throwable crash = outcome.crash();
        if (crash != null) {
            crash.printStackTrace(text);
        }
        return Campaign.of(outcome);
    }

    private void showProgress(SeedOutcome outcome, long done) {
        PrintWriter err = spec.commandLine().getErr();
        if (!outcome.passed()) {
            err.println("--seed " + outcome.plot().seed() + " failed: "
                    + outcome.problems().get(0));
        }
        if (done % Math.max(PROGRESS_LINES, seeds / PROGRESS_LINES) == 0) {
            err.println(done + " of " + seeds + " seeds done");
        }
    }
}
