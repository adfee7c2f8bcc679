package tv.tiercast.controller.operator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The numbers of all API tokens that were ever revoked, as the lengths of runs. Tokens are numbered in a row and few are
 * live, so the list stays short however many are revoked.
 */
public final class TokenRuns {
    /** For 200 live tokens between the runs, and as many that had no number. They must fit a site's note. */
    private static final int MOST_RUNS = 450;

    private TokenRuns() {}

    public static RangeSet<Long> numbersIn(List<Long> runs) {
        RangeSet<Long> numbers = TreeRangeSet.create();
        long end = 0;
        for (int at = 0; at + 1 < runs.size(); at += 2) {
            long start = end + runs.get(at);
            end = start + runs.get(at + 1);
            if (start < end) {
                numbers.add(Range.closedOpen(start, end));
            }
        }
        return numbers;
    }

    public static Settings with(Settings settings, long number) {
        return with(settings, numbersIn(List.of(number, 1L)));
    }

    /** The sites get the list with their ticket keys. */
    public static Settings with(Settings settings, RangeSet<Long> more) {
        RangeSet<Long> numbers = numbersIn(settings.getRevokedTokenRunsList());
        numbers.addAll(more);
        List<Range<Long>> all = List.copyOf(numbers.asRanges());
        List<Long> runs = new ArrayList<>();
        long end = 0;
        for (Range<Long> run : all.subList(Math.max(0, all.size() - MOST_RUNS), all.size())) {
            runs.add(run.lowerEndpoint() - end);
            end = run.upperEndpoint();
            runs.add(end - run.lowerEndpoint());
        }
        return runs.equals(settings.getRevokedTokenRunsList())
                ? settings
                : settings.toBuilder()
                        .clearRevokedTokenRuns()
                        .addAllRevokedTokenRuns(runs)
                        .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                        .build();
    }
}
