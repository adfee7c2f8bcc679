package tv.tiercast.runtime.real;

import com.sun.jna.NativeLong;
import tv.tiercast.runtime.DatagramPort;

/** Asks Linux when a port's datagrams came, which may be well before a busy or cold process reads them. */
final class KernelArrivals {
    private static final NativeLong SIOCGSTAMPNS = new NativeLong(0x8907);

    private static final class Ioctl {
        static final boolean BOUND = NativeCalls.tryToBind(Ioctl.class);

        static native int ioctl(int fd, NativeLong request, long[] secondsAndNanos);
    }

    private final int descriptor;
    private final long[] stamp = new long[2];

    KernelArrivals(RealDatagramPort port) {
        port.readSingly();
        descriptor = NativeLong.SIZE == Long.BYTES ? port.descriptor() : RealDatagramPort.NO_DESCRIPTOR;
        arrivedUs(); // the first question makes the kernel date what follows
    }

    /** For the port's handler: when the present datagram came, by the time of day. */
    long arrivedUs() {
        boolean dated = descriptor != RealDatagramPort.NO_DESCRIPTOR
                && Ioctl.BOUND
                && Ioctl.ioctl(descriptor, SIOCGSTAMPNS, stamp) == 0;
        return dated ? stamp[0] * 1_000_000 + stamp[1] / 1_000 : DatagramPort.UNDATED;
    }
}
