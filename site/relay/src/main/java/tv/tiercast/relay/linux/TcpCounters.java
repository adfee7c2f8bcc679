package tv.tiercast.relay.linux;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tv.tiercast.relay.phone.TcpGauge;

/** Tells a gauge what the kernel has counted of one connection. Only that connection's thread may read them. */
final class TcpCounters {
    /** Netty's own reading of {@code struct tcp_info} ends before these fields. */
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("TCP_INFO_WHOLE", 6, 11, 184);

    private static final int CONGESTION_STATE_AT = 1;
    private static final int UNACKED_AT = 24;
    private static final int LAST_DATA_RECV_AT = 52;
    private static final int RTT_AT = 68;
    private static final int BYTES_ACKED_AT = 120;
    private static final int NOTSENT_BYTES_AT = 144;
    private static final int MIN_RTT_AT = 148;
    private static final int BUSY_TIME_AT = 168;
    private static final int RWND_LIMITED_AT = 176;

    private static final long READ_AFTER_MS = 200;

    private final EpollSocketChannel channel;
    private final AtomicBoolean advanced = new AtomicBoolean();
    private @Nullable TcpGauge gauge;
    private @Nullable Future<?> nextReading;
    private long readNanos;
    private long ackedBytes;
    private long busyUs;
    private boolean idle = true;
    private boolean beganIdle;

    TcpCounters(EpollSocketChannel channel) {
        this.channel = channel;
    }

    void reportTo(TcpGauge next) {
        gauge = next;
    }

    /** Whether more has been acknowledged since the last call. Any thread may ask. */
    boolean hasAdvanced() {
        return advanced.getAndSet(false);
    }

    /** How long ago the kernel last received any bytes, to within one of its ticks. */
    long sinceReceivedNanos() {
        return channel.isActive() ? MILLISECONDS.toNanos(Integer.toUnsignedLong(info().getInt(LAST_DATA_RECV_AT))) : 0;
    }

    void beforeWriting() {
        if (idle) {
            readNanos = System.nanoTime();
        } else {
            read();
        }
        beganIdle = idle;
        idle = false;
        readSoon();
    }

    void read() {
        if (gauge == null || !channel.isActive()) {
            return;
        }
        ByteBuffer info = info();
        long acked = info.getLong(BYTES_ACKED_AT);
        long busy = info.getLong(BUSY_TIME_AT) - info.getLong(RWND_LIMITED_AT);
        // After a pause of this thread, nobody can tell when those bytes were sent.
        if (System.nanoTime() - readNanos < SECONDS.toNanos(1) && !waitsOnlyForDistance(info)) {
            gauge.add(acked - ackedBytes, busy - busyUs, beganIdle ? Math.max(0, info.getInt(MIN_RTT_AT)) : 0);
        }
        if (acked > ackedBytes) {
            advanced.set(true);
        }
        readNanos = System.nanoTime();
        ackedBytes = acked;
        busyUs = busy;
        beganIdle = false;
        idle = info.getInt(UNACKED_AT) == 0 && info.getInt(NOTSENT_BYTES_AT) == 0 && channel.isWritable();
        if (!idle) {
            readSoon();
        }
    }

    /**
     * On a long round trip something is always on its way, however fast the link is. That says nothing of its rate, unless bytes wait to
     * be sent, are lost, or queue up on the way.
     */
    static boolean waitsOnlyForDistance(ByteBuffer info) {
        return info.getInt(UNACKED_AT) > 0
                && info.getInt(NOTSENT_BYTES_AT) == 0
                && info.get(CONGESTION_STATE_AT) == 0
                && 2L * info.getInt(RTT_AT) < 3L * info.getInt(MIN_RTT_AT);
    }

    private ByteBuffer info() {
        return channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
    }

    private void readSoon() {
        if (nextReading != null) {
            nextReading.cancel(false);
        }
        nextReading = channel.eventLoop().schedule(this::read, READ_AFTER_MS, MILLISECONDS);
    }
}
