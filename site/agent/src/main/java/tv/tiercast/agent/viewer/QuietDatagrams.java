package tv.tiercast.agent.viewer;

import static tv.tiercast.agent.viewer.FlatMessage.CHECK_IN_TAG;
import static tv.tiercast.agent.viewer.FlatMessage.CLOCK_TAG;
import static tv.tiercast.agent.viewer.FlatMessage.CONFIRM_TAG;
import static tv.tiercast.agent.viewer.FlatMessage.HELD_TAG;
import static tv.tiercast.agent.viewer.FlatMessage.REPORT_TAG;
import static tv.tiercast.agent.viewer.FlatMessage.WAITING_TAG;
import static tv.tiercast.runtime.DatagramSieve.AT_ONCE;
import static tv.tiercast.runtime.DatagramSieve.MAY_WAIT;
import static tv.tiercast.runtime.DatagramSieve.ifBits;
import static tv.tiercast.runtime.DatagramSieve.ifByte;

import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.runtime.DatagramSieve;

/**
 * The datagrams that may wait for the lane's next tick, as nobody waits for them: reports, Confirms and routine
 * check-ins. They are known by their fields being in protobuf's usual order. Any other is read at once.
 */
final class QuietDatagrams {
    private static final int HELD_AT = Datagrams.HEADER_BYTES + 1 + Long.BYTES;
    private static final int MOST_HELD_BYTES = 6;
    private static final int VARINT_GOES_ON = 0x80;

    static final DatagramSieve SIEVE = ifByte(
            0,
            Datagrams.FROM_VIEWER,
            ifByte(
                    Datagrams.HEADER_BYTES,
                    CLOCK_TAG,
                    ifByte(HELD_AT, HELD_TAG, heldNumberAt(HELD_AT + 1), bodyAt(HELD_AT)),
                    AT_ONCE),
            AT_ONCE);

    private QuietDatagrams() {}

    private static DatagramSieve heldNumberAt(int at) {
        return at > HELD_AT + MOST_HELD_BYTES
                ? AT_ONCE
                : ifBits(at, VARINT_GOES_ON, heldNumberAt(at + 1), bodyAt(at + 1));
    }

    private static DatagramSieve bodyAt(int at) {
        DatagramSieve unlessWaiting = ifByte(-Datagrams.TAG_BYTES - 2, WAITING_TAG, AT_ONCE, MAY_WAIT);
        return ifByte(
                at,
                REPORT_TAG,
                MAY_WAIT,
                ifByte(at, CONFIRM_TAG, MAY_WAIT, ifByte(at, CHECK_IN_TAG, unlessWaiting, AT_ONCE)));
    }
}
