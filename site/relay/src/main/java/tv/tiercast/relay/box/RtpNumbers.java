package tv.tiercast.relay.box;

import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import tv.tiercast.protocol.relay.RelayNotes;
import tv.tiercast.protocol.relay.RtpNote;

/**
 * Numbers a line's RTP datagrams, for each address. A box may outlast its stream, as when the line flaps or the relay fails, and
 * takes numbers that go back for late ones. So they outlast streams and relays too.
 */
final class RtpNumbers {
    /** More than a stream sends between two notes, and less than what RFC 3550 takes for a restart. */
    private static final int SINCE_NOTE = 2_500;

    private final Map<Integer, AtomicInteger> byGroup = new LinkedHashMap<>(4, 1, true);

    /** Gives each number once. Only the low 16 bits count. */
    IntSupplier of(int group) {
        return byGroup.computeIfAbsent(group, first -> new AtomicInteger())::getAndIncrement;
    }

    /** Forgets the addresses that have no stream, but for the newest. */
    void keep(Set<Integer> streamed, int others) {
        List<Integer> ended = List.copyOf(Sets.difference(byGroup.keySet(), streamed));
        ended.subList(0, Math.max(0, ended.size() - others)).forEach(byGroup::remove);
    }

    void resume(RtpNote note) {
        byGroup.put(note.getGroup(), new AtomicInteger(note.getNext() + SINCE_NOTE));
    }

    void writeNotes(String port, RelayNotes.Builder notes) {
        byGroup.forEach((group, next) -> {
            if (next.get() != 0) {
                notes.addRtpBuilder().setPort(port).setGroup(group).setNext(next.get());
            }
        });
    }
}
