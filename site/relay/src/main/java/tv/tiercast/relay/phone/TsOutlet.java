package tv.tiercast.relay.phone;

import com.google.protobuf.ByteString;

/** One endless transport stream. A reader that falls 4 s behind misses what comes until it has caught up. */
final class TsOutlet implements PhoneOutlet {
    /** Long enough to measure a link by, and a quarter of what players buffer. */
    private static final long BURST_MS = 250;

    /** A player that has no picture yet gets each part at once. */
    private static final long HURRY_MS = 1_000;

    private static final int MOST_BURSTS = 16;
    private static final int PIECE_BYTES = 32 << 10;

    private final PhoneConnection reader;
    private final ByteString.Output burst = ByteString.newOutput(PIECE_BYTES);
    private boolean begun;
    private boolean skipping;
    private long hurryUntilMs;
    private long sentMs;

    TsOutlet(PhoneConnection reader) {
        this.reader = reader;
    }

    @Override
    public void append(byte[] packets, int at, int length) {
        if (!skipping) {
            burst.write(packets, at, length);
        }
    }

    @Override
    public void endSegment(long durationMs, boolean timesJump) {
        skipping = !reader.isOpen() || reader.backlog() >= (skipping ? MOST_BURSTS / 4 : MOST_BURSTS);
    }

    @Override
    public void sendDue(long nowMs) {
        hurryUntilMs = begun ? hurryUntilMs : nowMs + HURRY_MS;
        if (burst.size() > 0 && (nowMs < hurryUntilMs || nowMs - sentMs >= BURST_MS)) {
            begun = true;
            sentMs = nowMs;
            reader.stream(burst.toByteString());
            burst.reset();
        }
    }

    @Override
    public boolean isRead() {
        return reader.isOpen();
    }

    @Override
    public void end(int status, String why) {
        if (begun) {
            reader.close();
        } else {
            reader.refuse(status, why);
        }
    }
}
