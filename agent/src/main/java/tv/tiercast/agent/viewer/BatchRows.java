package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNull;
import static tv.tiercast.runtime.DatagramBatch.MAX_SIZE;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.DatagramBatch;

/** Finds the rows of a batch's senders, one step for all of them at a time, so that the waits for memory overlap. */
final class BatchRows {
    private final Entrance lane;
    private final @Nullable Reception[] receptions = new Reception[MAX_SIZE];
    private final @Nullable SessionTable[] tables = new SessionTable[MAX_SIZE];
    private final int[] slots = new int[MAX_SIZE];

    BatchRows(Entrance lane) {
        this.lane = lane;
    }

    void find(DatagramBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            byte[] data = batch.data(i);
            boolean framed = Datagrams.is(Datagrams.FROM_VIEWER, data, batch.length(i));
            Reception reception = framed ? lane.reception(Datagrams.site(data)) : null;
            receptions[i] = reception;
            tables[i] = reception == null ? null : reception.reporters();
        }
        for (int i = 0; i < batch.size(); i++) {
            SessionTable table = tables[i];
            slots[i] = table == null ? SessionTable.NONE : table.slotOf(Datagrams.viewer(batch.data(i)));
        }
        for (int i = 0; i < batch.size(); i++) {
            if (slots[i] != SessionTable.NONE) {
                requireNonNull(tables[i]).prefetch(slots[i]);
            }
        }
    }

    /** Null unless its sender has a session at a site that takes reports. */
    @Nullable
    SessionRow row(int index) {
        return slots[index] == SessionTable.NONE
                ? null
                : requireNonNull(tables[index]).row(slots[index]);
    }

    /** For a datagram that has a row. */
    Reception reception(int index) {
        return requireNonNull(receptions[index]);
    }
}
