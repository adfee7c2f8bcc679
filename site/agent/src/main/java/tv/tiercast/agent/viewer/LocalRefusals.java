package tv.tiercast.agent.viewer;

import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.List;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.site.LocalRefusal;

/** The newest requests that the agent refused by itself. No record holds them, so they are reported for {@code why}. */
public final class LocalRefusals {
    private static final int KEPT = 1024;

    private final ArrayDeque<LocalRefusal> kept = new ArrayDeque<>(0);
    private long newest;
    private long listed;

    void add(PendingRequest ask, Reason reason, long nowMs) {
        if (kept.size() == KEPT) {
            kept.removeFirst();
        }
        kept.add(LocalRefusal.newBuilder()
                .setNumber(++newest)
                .setAtMs(nowMs)
                .setRefusal(Refusal.newBuilder()
                        .setViewer(ask.session.viewer)
                        .setChannel(ask.channel)
                        .setReason(reason))
                .build());
    }

    public boolean hasAnyAfter(long afterMs) {
        return !kept.isEmpty() && kept.getLast().getAtMs() > afterMs;
    }

    /** The viewers that were refused for this reason after a time, the newest first. */
    public List<Long> viewers(Reason reason, long afterMs) {
        return Streams.stream(kept.descendingIterator())
                .takeWhile(local -> local.getAtMs() > afterMs)
                .map(LocalRefusal::getRefusal)
                .filter(refusal -> refusal.getReason() == reason)
                .map(Refusal::getViewer)
                .distinct()
                .toList();
    }

    /** Those since the last call. */
    public List<LocalRefusal> takeNew() {
        long before = listed;
        listed = newest;
        return after(before);
    }

    public List<LocalRefusal> after(long number) {
        return number == newest
                ? List.of()
                : kept.stream().filter(refusal -> refusal.getNumber() > number).toList();
    }

    public long newest() {
        return newest;
    }

    public boolean isEmpty() {
        return kept.isEmpty();
    }

    public List<LocalRefusal> all() {
        return List.copyOf(kept);
    }
}
