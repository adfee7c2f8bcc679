package tv.tiercast.history.ask;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.runtime.BadInputException;

/**
 * A place in the stream of events, which means the same at every controller.
 *
 * @param learntMs all events that were learnt of before this are behind it
 * @param passed and so many of that very moment
 */
public record EventCursor(long learntMs, int passed) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,14})-(\\d{1,9})");
    private static final long FIRST_REACH_MS = 2000;

    /** Events, and where the next ones begin. */
    public record Page(List<PastEvent> events, EventCursor next) {}

    public static EventCursor parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new BadInputException("'after' must be the 'cursor' of an earlier answer");
        }
        return new EventCursor(Long.parseLong(parts.group(1)), Integer.parseInt(parts.group(2)));
    }

    /** Up to {@code limit} events before {@code toMs}. It reaches ever further, so that a busy fleet is not sorted whole. */
    public Page read(Investigation history, long toMs, int limit) {
        List<PastEvent> events =
                new ArrayList<>(passed == 0 ? List.of() : history.restOfMoment(learntMs, passed, limit));
        long startMs = passed == 0 ? learntMs : learntMs + 1;
        for (long reachMs = FIRST_REACH_MS; startMs < toMs && events.size() < limit; reachMs *= 4) {
            long endMs = Math.min(toMs, startMs + reachMs);
            events.addAll(history.stream(startMs, endMs, limit - events.size()));
            startMs = endMs;
        }
        if (events.size() < limit) {
            return new Page(events, new EventCursor(toMs, 0));
        }
        long lastMs = EventOrder.learntMs(events.get(limit - 1));
        return new Page(events, new EventCursor(lastMs, countAt(lastMs, events) + (lastMs == learntMs ? passed : 0)));
    }

    @Override
    public String toString() {
        return learntMs + "-" + passed;
    }

    private static int countAt(long learntMs, List<PastEvent> events) {
        return (int) events.stream()
                .filter(event -> EventOrder.learntMs(event) == learntMs)
                .count();
    }
}
