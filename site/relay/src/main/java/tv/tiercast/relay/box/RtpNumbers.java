package tv.tiercast.relay.box;

import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    /** A box takes the half of all numbers that lies ahead of its last. Of three that are this far apart, one is in that half. */
    private static final int LEAP = (1 << 16) / 3;
    /** In which the stream has sent. By then a box has stopped waiting for the numbers that it has missed. */
    private static final int TURNS_PER_LEAP = 8;

    private static final class Counter {
        int next;
        int leapsLeft;
        int turns;
        int atLastTurn;

        void onTurn() {
            if (leapsLeft > 0 && next != atLastTurn && ++turns % TURNS_PER_LEAP == 0) {
                leapsLeft--;
                next += LEAP;
            }
            atLastTurn = next;
        }
    }

    private final Map<Integer, Counter> byGroup = new LinkedHashMap<>(4, 1, true);

    /** Gives each number once. Only the low 16 bits count. */
    IntSupplier of(int group) {
        Counter counter = counterOf(group);
        return () -> counter.next++;
    }

    /** A box may have had this address from an earlier sender. Unless its numbers are known, they leap until they have met it. */
    void findBox(int group) {
        if (!byGroup.containsKey(group)) {
            counterOf(group).leapsLeft = 2;
        }
    }

    /** Call it ten times a second. Forgets the addresses that have no stream, but for the newest. */
    void tend(Set<Integer> streamed, int others) {
        List<Integer> ended = List.copyOf(Sets.difference(byGroup.keySet(), streamed));
        ended.subList(0, Math.max(0, ended.size() - others)).forEach(byGroup::remove);
        byGroup.values().forEach(Counter::onTurn);
    }

    void resume(RtpNote note) {
        counterOf(note.getGroup()).next = note.getNext() + SINCE_NOTE;
    }

    /** Numbers that have yet to meet their box are of no use to the next relay. */
    void writeNotes(String port, RelayNotes.Builder notes) {
        byGroup.forEach((group, counter) -> {
            if (counter.next != 0 && counter.leapsLeft == 0) {
                notes.addRtpBuilder().setPort(port).setGroup(group).setNext(counter.next);
            }
        });
    }

    private Counter counterOf(int group) {
        return byGroup.computeIfAbsent(group, first -> new Counter());
    }
}
