package tv.tiercast.agent.viewer;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import tv.tiercast.protocol.standby.TicketMarks;

/**
 * The tickets that govern members' sessions, and that the ledger does not have yet, as at a cut-off site. One of them may end
 * before the next agent is shown it. Each is marked together with what the ledger then had of its session, so a mark from an old
 * disk matches nothing once the ledger has moved on.
 */
public final class UnrecordedTickets {
    /** A note is written whole, and a crowd may renew at once. */
    private static final long NOTE_EVERY_MS = 1_000;

    /** The fields' tags and lengths. */
    private static final int FRAMING_BYTES = 16;

    private final Map<Long, Long> shownHere = new LinkedHashMap<>(0);
    private final Map<Long, Long> inherited = new LinkedHashMap<>(0);
    private boolean differsFromNote;
    private boolean noteHasAny;
    private boolean changed;
    private long nextNoteMs = Long.MIN_VALUE;

    /** Returns whether the note is now to be saved for these. Most are recorded in a moment, and need none. */
    public boolean advance(boolean canRecord, long nowMs) {
        boolean due = differsFromNote && (noteHasAny || !canRecord) && nowMs >= nextNoteMs;
        if (due) {
            changed = true;
            nextNoteMs = nowMs + NOTE_EVERY_MS;
        }
        return due;
    }

    void add(Session member, Credential ticket) {
        shownHere.put(member.viewer, markOf(member, ticket));
        inherited.remove(member.viewer);
        differsFromNote = true;
    }

    boolean has(Session member, Credential ticket) {
        Long mark = shownHere.getOrDefault(member.viewer, inherited.get(member.viewer));
        return mark != null && mark == markOf(member, ticket);
    }

    void remove(long viewer) {
        differsFromNote |= shownHere.remove(viewer) != null;
        differsFromNote |= inherited.remove(viewer) != null;
    }

    void keepOnly(LongPredicate members) {
        differsFromNote |= inherited.keySet().removeIf(viewer -> !members.test(viewer));
    }

    /** Whether there is news since the last {@link #write}. */
    boolean changed() {
        return changed;
    }

    void read(ByteString note) throws InvalidProtocolBufferException {
        TicketMarks noted = TicketMarks.parseFrom(note);
        inherited.clear();
        for (int row = 0; row < Math.min(noted.getMarkedCount(), noted.getMarksCount()); row++) {
            inherited.put(noted.getMarked(row), noted.getMarks(row));
        }
        changed = true;
    }

    /** As many as there is room for, the earliest first. */
    ByteString write(int mostBytes) {
        Map<Long, Long> all = new LinkedHashMap<>(inherited);
        all.putAll(shownHere);
        changed = false;
        differsFromNote = false;
        noteHasAny = !all.isEmpty();
        TicketMarks.Builder note = TicketMarks.newBuilder();
        int roomBytes = mostBytes - FRAMING_BYTES;
        for (Map.Entry<Long, Long> mark : all.entrySet()) {
            roomBytes -= CodedOutputStream.computeUInt64SizeNoTag(mark.getKey()) + Long.BYTES;
            if (roomBytes < 0) {
                break;
            }
            note.addMarked(mark.getKey()).addMarks(mark.getValue());
        }
        return note.build().toByteString();
    }

    private static long markOf(Session member, Credential ticket) {
        return Hashing.sipHash24(ticket.key().k0(), ticket.key().k1())
                .newHasher()
                .putLong(member.requestKey)
                .putLong(member.ticketIssuedUs)
                .putLong(member.ticketExpiresS)
                .hash()
                .asLong();
    }
}
