package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNull;
import static tv.tiercast.runtime.DatagramBatch.MAX_SIZE;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.DatagramBatch;

/**
 * Takes the datagrams of a batch that bring no news but a measurement or a sign of life, which is nearly all of them. It
 * makes no object, and of the viewer it needs little more than its row.
 */
final class ShortWay {
    enum Outcome {
        TAKEN,
        /** It is dealt with, and its viewer should be asked to read the clock again. */
        WRONG_CLOCK,
        /** Nothing has been done with it. */
        UNUSUAL
    }

    private final Entrance lane;
    private final DatagramShedder shedder;
    private final FlatMessage message = new FlatMessage();
    private final SessionRow.Cursor row = new SessionRow.Cursor();
    private final CheckInAnswer answer = new CheckInAnswer();
    private final TickWriter tick = new TickWriter();
    private final @Nullable ViewerMessageHandler[] receptions = new ViewerMessageHandler[MAX_SIZE];
    private final int[] slots = new int[MAX_SIZE];
    private long recipient;
    private long sleptUntilMs;
    private long nowMs;

    ShortWay(Entrance lane, DatagramShedder shedder) {
        this.lane = lane;
        this.shedder = shedder;
    }

    /**
     * Finds the senders' rows, one step for all of them at a time, so that the waits for memory overlap.
     *
     * @param recipient what the address that they wrote to adds to a fingerprint
     */
    void begin(DatagramBatch batch, long recipient, long sleptUntilMs, long nowMs) {
        this.recipient = recipient;
        this.sleptUntilMs = sleptUntilMs;
        this.nowMs = nowMs;
        for (int i = 0; i < batch.size(); i++) {
            byte[] data = batch.data(i);
            ViewerMessageHandler reception = Datagrams.is(Datagrams.FROM_VIEWER, data, batch.length(i))
                    ? lane.reception(Datagrams.site(data))
                    : null;
            receptions[i] = reception;
            if (reception != null) {
                reception.table.prefetchSlot(Datagrams.viewer(data));
            }
        }
        for (int i = 0; i < batch.size(); i++) {
            ViewerMessageHandler reception = receptions[i];
            slots[i] = reception == null ? SessionTable.NONE : reception.table.slotOf(Datagrams.viewer(batch.data(i)));
        }
        for (int i = 0; i < batch.size(); i++) {
            if (slots[i] != SessionTable.NONE) {
                requireNonNull(receptions[i]).table.prefetch(slots[i]);
            }
        }
    }

    /** Null if the datagram is for no site of the lane. */
    @Nullable
    ViewerMessageHandler reception(int index) {
        return receptions[index];
    }

    Outcome take(DatagramBatch batch, int index) {
        ViewerMessageHandler reception = receptions[index];
        byte[] data = batch.data(index);
        int length = batch.length(index);
        if (reception == null || slots[index] == SessionTable.NONE || !message.read(data, length)) {
            return Outcome.UNUSUAL;
        }
        reception.table.point(row, slots[index]);
        if (!row.isAt(batch.fingerprint(index) ^ recipient) || row.usesSpareTicket() || !row.hasSealed(data, length)) {
            return Outcome.UNUSUAL;
        }
        if (message.body == FlatMessage.Body.CHECK_IN) {
            return checkIn(reception, batch, index);
        }
        if (!reception.expects(row, message)) {
            return Outcome.UNUSUAL;
        }
        row.clock().noteSleep(sleptUntilMs);
        return message.body == FlatMessage.Body.REPORT
                ? report(reception, batch, index)
                : reception.onExpectedConfirm(row, message, nowMs) ? Outcome.TAKEN : Outcome.WRONG_CLOCK;
    }

    private Outcome report(ViewerMessageHandler reception, DatagramBatch batch, int index) {
        if (!shedder.wantsReport(row.rank(), nowMs - row.newestReportMs(), nowMs)) {
            return Outcome.TAKEN;
        }
        boolean isNew = message.stampMs > row.newestReportMs();
        boolean taken = reception.onExpectedReport(row, message, nowMs);
        if (taken && isNew && reception.needsTick(row, message, shedder.isBehind(nowMs), nowMs)) {
            int length = tick.write(Datagrams.site(batch.data(index)), row, message.clockId, nowMs);
            batch.reply(index, tick.datagram, length);
        }
        boolean recall = taken
                ? shedder.wantsResync(row.clock(), row.newestReportMs(), nowMs)
                : reception.hasLastingClock(nowMs) && shedder.mayRecall(nowMs);
        return recall ? Outcome.WRONG_CLOCK : Outcome.TAKEN;
    }

    private Outcome checkIn(ViewerMessageHandler reception, DatagramBatch batch, int index) {
        if (!reception.onRoutineCheckIn(slots[index], message, nowMs)) {
            return Outcome.UNUSUAL;
        }
        if (shedder.wantsMessage(batch.fingerprint(index), row.viewer(), nowMs)) {
            int length = answer.write(reception, Datagrams.site(batch.data(index)), row, message.nonce);
            batch.reply(index, answer.datagram, length);
        }
        return Outcome.TAKEN;
    }
}
