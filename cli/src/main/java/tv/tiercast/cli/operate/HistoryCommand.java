package tv.tiercast.cli.operate;

import com.google.protobuf.Message;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.wire.AnswerCsv;
import tv.tiercast.cli.Screen;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.runtime.BadInputException;

/** A command that reads the history. It can print CSV, and says where its answer is incomplete. */
abstract class HistoryCommand extends ClientCommand {
    private static final int NAMED_GAPS = 5;

    @Option(names = "--csv", description = "Print the whole table as CSV.")
    boolean csv;

    /** The period that is asked about. */
    static final class PeriodOptions {
        @Option(names = "--since", paramLabel = "TIME", description = "The start, " + Moments.FORMS + ".")
        private @Nullable String since;

        @Option(names = "--until", paramLabel = "TIME", description = "The end, if not now.")
        private @Nullable String until;

        long fromMs() {
            return Moments.wallMs(since);
        }

        long toMs() {
            return Moments.wallMs(until);
        }
    }

    /** The sites that are asked about. */
    static final class SitesOptions {
        @Parameters(
                arity = "0..1",
                paramLabel = "SITES",
                description = "A site's name, or numbers such as 3,10-19. Without them or a region, all.")
        private @Nullable String sites;

        @Option(names = "--region", paramLabel = "NAME", description = "The sites of this region.")
        private @Nullable String region;

        PeriodRequest.Builder during(PeriodOptions period) {
            return PeriodRequest.newBuilder()
                    .setSites(Objects.requireNonNullElse(sites, ""))
                    .setRegion(Objects.requireNonNullElse(region, ""))
                    .setFromMs(period.fromMs())
                    .setToMs(period.toMs());
        }
    }

    <M extends Message> int showPast(M answer, BiConsumer<M, Screen> forPeople) {
        requireOneFormat();
        warnOf(AnswerCsv.gapsOf(answer));
        if (!csv) {
            return show(answer, forPeople);
        }
        spec.commandLine().getOut().print(AnswerCsv.of(answer, true));
        return 0;
    }

    void requireOneFormat() {
        if (csv && json) {
            throw new BadInputException("give --csv or --json, not both");
        }
    }

    void warnOf(List<HistoryGap> gaps) {
        gaps.stream()
                .limit(NAMED_GAPS)
                .forEach(gap -> progress(
                        "incomplete: " + period(gap.getFromMs(), gap.getToMs()) + ", " + gap.getExplanation()));
        if (gaps.size() > NAMED_GAPS) {
            progress("incomplete: there are " + (gaps.size() - NAMED_GAPS) + " more gaps; --json lists them");
        }
    }

    static String period(long fromMs, long toMs) {
        return "from " + minute(fromMs) + " to " + minute(toMs);
    }

    static String minute(long wallMs) {
        return Screen.time(wallMs).replaceFirst(":\\d\\d\\.\\d+", "");
    }

    /** A length of time, or of viewing, in a unit that suits it. */
    static String lasting(long seconds) {
        if (seconds < 120) {
            return seconds == 0 ? "-" : seconds + " s";
        }
        return new DecimalFormat("#,##0.#", DecimalFormatSymbols.getInstance(Locale.ROOT))
                        .format(seconds / (seconds < 7200 ? 60.0 : 3600.0))
                + (seconds < 7200 ? " min" : " h");
    }
}
