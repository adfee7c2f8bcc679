package tv.tiercast.lab.simulation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.Verdict;

/**
 * How one seed went.
 *
 * @param verdict null if the run broke off
 * @param problems broken promises, crashes and lack of progress, a line each
 * @param fingerprint a hash of the history, the same on every run of the seed
 * @param crash what broke the run off
 */
public record SeedOutcome(
        Plot plot,
        @Nullable Verdict verdict,
        List<String> problems,
        int faults,
        long simulatedMs,
        String fingerprint,
        @Nullable Throwable crash) {
    public boolean passed() {
        return problems.isEmpty();
    }
}
