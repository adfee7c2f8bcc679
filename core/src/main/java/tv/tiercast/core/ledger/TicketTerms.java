package tv.tiercast.core.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * For each slot, the term of the ticket that governs its viewer's session. No planner reads it and no cut changes it, so it lies
 * apart from {@link Members}' rows, and copies share it until one of them writes.
 */
final class TicketTerms {
    private static final int ISSUED_US = 0;
    private static final int EXPIRES_S = 1;
    private static final int KEY_ID = 2;
    private static final int WIDTH = 3;

    /** The priority's byte shares the cell of the key, above it. */
    private static final int PRIORITY_SHIFT = Integer.SIZE;

    // Bits of that byte, so that snapshots grow no larger.
    private static final int RELAYED = 0x80;
    private static final int SHARES_STREAM = 0x40;
    private static final int FLAGS = RELAYED | SHARES_STREAM;

    /** With these, the largest site's opening still fits a log entry. */
    private static final int MOST_PORT_BYTES = 924 << 10;

    private long[] rows = {};
    private @Nullable String[] ports = {};
    private boolean shared;

    TicketTerms() {}

    TicketTerms(TicketTerms original) {
        rows = original.rows;
        ports = original.ports;
        shared = true;
        original.shared = true;
    }

    TicketTerm get(int slot) {
        return TicketTerm.newBuilder()
                .setIssuedUs(at(slot, ISSUED_US))
                .setExpiresS(at(slot, EXPIRES_S))
                .setKeyId((int) at(slot, KEY_ID))
                .setPriorityValue(priorityAt(slot) & ~FLAGS)
                .setSharesStream((priorityAt(slot) & SHARES_STREAM) != 0)
                .setRelayed((priorityAt(slot) & RELAYED) != 0)
                .setPort(portAt(slot))
                .build();
    }

    void set(int slot, TicketTerm term) {
        set(
                slot,
                term.getIssuedUs(),
                term.getExpiresS(),
                keyCell(
                        term.getKeyId(),
                        (term.getPriorityValue() & ~FLAGS)
                                | (term.getSharesStream() ? SHARES_STREAM : 0)
                                | (term.getRelayed() ? RELAYED : 0)),
                term.getPort());
    }

    /** Takes one row of a snapshot. */
    void read(SiteSnapshot snapshot, int slot) {
        String port = slot < snapshot.getTicketPortCount() ? snapshot.getTicketPort(slot) : "";
        int priority = slot < snapshot.getTicketPriority().size()
                ? snapshot.getTicketPriority().byteAt(slot)
                : 0;
        if (snapshot.getTicketIssuedUsCount() == 0) {
            set(slot, 0, 0, keyCell(0, priority), port);
        } else {
            rows = rows.length == 0 ? new long[WIDTH * snapshot.getViewerCount()] : rows;
            set(
                    slot,
                    snapshot.getTicketIssuedUs(slot),
                    snapshot.getTicketExpiresS(slot),
                    keyCell(snapshot.getTicketKeyId(slot), priority),
                    port);
        }
    }

    private void set(int slot, long issuedUs, long expiresS, long keyId, String port) {
        if (issuedUs == at(slot, ISSUED_US)
                && expiresS == at(slot, EXPIRES_S)
                && keyId == at(slot, KEY_ID)
                && port.equals(portAt(slot))) {
            return;
        }
        if (shared || WIDTH * slot >= rows.length) {
            rows = Arrays.copyOf(rows, WIDTH * slot < rows.length ? rows.length : WIDTH * (slot + slot / 4 + 8));
            ports = ports.clone();
            shared = false;
        }
        if (!port.equals(portAt(slot))) {
            ports = slot < ports.length ? ports : Arrays.copyOf(ports, rows.length / WIDTH);
            ports[slot] = port;
        }
        rows[WIDTH * slot + ISSUED_US] = issuedUs;
        rows[WIDTH * slot + EXPIRES_S] = expiresS;
        rows[WIDTH * slot + KEY_ID] = keyId;
    }

    void copy(int from, int to) {
        set(to, at(from, ISSUED_US), at(from, EXPIRES_S), at(from, KEY_ID), portAt(from));
    }

    /** Fills its columns, for the snapshot's viewers. Those that would say nothing stay empty. */
    void addTo(SiteSnapshot.Builder snapshot) {
        addPortsTo(snapshot);
        addPrioritiesTo(snapshot);
        boolean anyTerm = false;
        for (int slot = 0; slot < snapshot.getViewerCount(); slot++) {
            anyTerm |= at(slot, ISSUED_US) != 0 || (int) at(slot, KEY_ID) != 0;
        }
        for (int slot = 0; anyTerm && slot < snapshot.getViewerCount(); slot++) {
            snapshot.addTicketIssuedUs(at(slot, ISSUED_US))
                    .addTicketExpiresS(at(slot, EXPIRES_S))
                    .addTicketKeyId((int) at(slot, KEY_ID));
        }
    }

    private void addPrioritiesTo(SiteSnapshot.Builder snapshot) {
        byte[] priorities = new byte[snapshot.getViewerCount()];
        boolean any = false;
        for (int slot = 0; slot < priorities.length; slot++) {
            priorities[slot] = (byte) priorityAt(slot);
            any |= priorities[slot] != 0;
        }
        if (any) {
            snapshot.setTicketPriority(ByteString.copyFrom(priorities));
        }
    }

    private int priorityAt(int slot) {
        return (int) (at(slot, KEY_ID) >>> PRIORITY_SHIFT);
    }

    private static long keyCell(int keyId, int priority) {
        return Integer.toUnsignedLong(keyId) | Byte.toUnsignedLong((byte) priority) << PRIORITY_SHIFT;
    }

    private void addPortsTo(SiteSnapshot.Builder snapshot) {
        int end = Math.min(ports.length, snapshot.getViewerCount());
        while (end > 0 && portAt(end - 1).isEmpty()) {
            end--;
        }
        for (int slot = 0, bytes = 0; slot < end && bytes < MOST_PORT_BYTES; slot++) {
            snapshot.addTicketPort(portAt(slot));
            bytes += CodedOutputStream.computeStringSize(SiteSnapshot.TICKET_PORT_FIELD_NUMBER, portAt(slot));
        }
    }

    long copyAt(int slot, long viewer) {
        int flags = priorityAt(slot) & FLAGS;
        return flags == 0
                ? Copies.MULTICAST
                : Copies.of(viewer, (flags & RELAYED) != 0, (flags & SHARES_STREAM) != 0, portAt(slot));
    }

    String portAt(int slot) {
        return slot < ports.length ? Objects.requireNonNullElse(ports[slot], "") : "";
    }

    private long at(int slot, int column) {
        return WIDTH * slot < rows.length ? rows[WIDTH * slot + column] : 0;
    }
}
