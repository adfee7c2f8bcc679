package tv.tiercast.relay.repair;

import java.nio.ByteBuffer;
import tv.tiercast.protocol.ts.Retransmissions;
import tv.tiercast.protocol.ts.TsDatagrams;

/**
 * Sends one stream's datagrams to one line again. A line that is too narrow loses packets too, and repairs make that worse. So they
 * may add only a tenth to the stream.
 */
final class Resender {
    private static final int DATAGRAMS_PER_REPAIR = 10;
    private static final int MOST_AT_ONCE = 100;

    private final LineRepairs line;
    private int number;
    /** In datagrams of the stream. */
    private long credit = MOST_AT_ONCE * DATAGRAMS_PER_REPAIR / 2;

    private long credited = -1;

    Resender(LineRepairs line, int firstNumber) {
        this.line = line;
        this.number = firstNumber;
    }

    /** Returns whether it has gone out. */
    boolean resend(SentDatagrams.Kept kept, SentDatagrams of, RepairOutlet outlet, long nowMs) {
        credit = Math.min(MOST_AT_ONCE * DATAGRAMS_PER_REPAIR, credit + (credited < 0 ? 0 : of.added() - credited));
        credited = of.added();
        if (credit < DATAGRAMS_PER_REPAIR) {
            return false;
        }
        credit -= DATAGRAMS_PER_REPAIR;
        ByteBuffer datagram = outlet.buffer();
        // GStreamer takes a stream's repairs only under the first SSRC that it has seen, so every relay uses the same.
        Retransmissions.wrap(kept.data, kept.length, ~TsDatagrams.rtpSender(kept.data), number++, datagram);
        line.onSent(datagram.position(), nowMs);
        return outlet.send(datagram.position());
    }
}
