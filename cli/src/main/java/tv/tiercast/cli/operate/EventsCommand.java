package tv.tiercast.cli.operate;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.EventPage;
import tv.tiercast.api.model.EventsRequest;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.wire.AnswerCsv;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "events",
        description = {
            "Prints the last hour's moves, refusals, budgets, alarms and takeovers, as a line of JSON each.",
            "With --json it prints one page of the API's answer."
        })
public final class EventsCommand extends HistoryCommand {
    private static final Duration FOLLOW_EVERY = Duration.ofSeconds(5);
    private static final int PAGE = 50_000;

    @Mixin
    private SitesOptions sites;

    @Mixin
    private PeriodOptions period;

    @Option(
            names = "--cursor",
            paramLabel = "FILE",
            description = "Go on from the place that this file holds, if it exists, and keep it up to date.")
    private @Nullable Path cursorFile;

    @Option(names = "--follow", description = "Wait for new events, until it is stopped.")
    private boolean follow;

    @Option(
            names = "--with-viewers",
            description = "Include viewers' numbers, which needs the role for viewing history.")
    private boolean withViewers;

    @Override
    int run(OperatorClient client) {
        requireOneFormat();
        PeriodRequest asked = sites.during(period).build();
        if (follow && (json || asked.getToMs() != 0)) {
            throw new BadInputException("--follow goes with neither --json nor --until");
        }
        EventsRequest.Builder request = EventsRequest.newBuilder()
                .setFromMs(asked.getFromMs())
                .setToMs(asked.getToMs())
                .setSites(asked.getSites())
                .setRegion(asked.getRegion())
                .setWithViewers(withViewers)
                .setLimit(PAGE);
        if (cursorFile != null) {
            request.setAfter(CursorFile.open(cursorFile));
        }
        Set<Long> warnedOfMs = new HashSet<>();
        for (boolean first = true; ; first = false) {
            EventPage page = nextPage(client, request.build());
            warnOf(page.getGapsList().stream()
                    .filter(gap -> warnedOfMs.add(gap.getFromMs()))
                    .toList());
            print(page, first);
            if (cursorFile != null) {
                CursorFile.save(cursorFile, page.getCursor());
            }
            if (json || !(page.getMore() || follow)) {
                return 0;
            }
            request.setAfter(page.getCursor());
            Uninterruptibles.sleepUninterruptibly(page.getMore() ? Duration.ZERO : FOLLOW_EVERY);
        }
    }

    /** With {@code --follow} it outlasts an outage, though not a refusal. */
    private EventPage nextPage(OperatorClient client, EventsRequest request) {
        for (boolean warned = false; ; warned = true) {
            try {
                return client.call(HistoryEndpoints.EVENTS, request);
            } catch (OperationFailedException e) {
                if (!follow || !OperatorClient.isOutage(e)) {
                    throw e;
                } else if (!warned) {
                    progress("waiting, since " + e.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(FOLLOW_EVERY);
            }
        }
    }

    private void print(EventPage page, boolean first) {
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            show(page, (same, screen) -> {});
        } else if (csv) {
            out.print(AnswerCsv.of(page, first));
        } else {
            page.getEventsList()
                    .forEach(event -> out.print(new String(JsonWriter.compact(event), StandardCharsets.UTF_8) + "\n"));
        }
        if (out.checkError() || System.out.checkError()) {
            throw new OperationFailedException("the events could not be written");
        }
    }
}
