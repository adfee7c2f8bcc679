package tv.tiercast.runtime.real;

import com.sun.jna.NativeLong;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import tv.tiercast.runtime.DatagramPort;

/** Asks Linux when a port's datagrams came, which may be well before a busy or cold process reads them. */
public final class KernelArrivals {
    private static final NativeLong SIOCGSTAMPNS = new NativeLong(0x8907);

    private static final class Ioctl {
        static final boolean BOUND = NativeCalls.tryToBind(Ioctl.class);

        static native int ioctl(int fd, NativeLong request, long[] secondsAndNanos);
    }

    private final int descriptor;
    private final long[] stamp = new long[2];

    public KernelArrivals(DatagramPort port) {
        port.readSingly();
        descriptor = NativeLong.SIZE == Long.BYTES ? port.descriptor() : DatagramPort.NO_DESCRIPTOR;
        arrivedUs(); // the first question makes the kernel date what follows
    }

    /** For the port's handler: the wait of the present datagram. It is 0 where the kernel does not tell. */
    public long waitedUs() {
        if (descriptor == DatagramPort.NO_DESCRIPTOR) {
            return 0;
        }
        long nowUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        long arrivedUs = arrivedUs();
        return arrivedUs == DatagramPort.UNDATED ? 0 : Math.max(0, nowUs - arrivedUs);
    }

    /** For the port's handler: when the present datagram came, by the time of day. */
    long arrivedUs() {
        boolean dated = descriptor != DatagramPort.NO_DESCRIPTOR
                && Ioctl.BOUND
                && Ioctl.ioctl(descriptor, SIOCGSTAMPNS, stamp) == 0;
        return dated ? stamp[0] * 1_000_000 + stamp[1] / 1_000 : DatagramPort.UNDATED;
    }
}
