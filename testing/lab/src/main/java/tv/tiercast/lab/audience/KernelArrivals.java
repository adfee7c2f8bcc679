package tv.tiercast.lab.audience;

import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import java.time.Instant;
import tv.tiercast.runtime.DatagramPort;

/** Asks Linux how long datagrams have lain in a socket. A real viewer has a processor of its own, and reads at once. */
final class KernelArrivals {
    private static final NativeLong SIOCGSTAMPNS = new NativeLong(0x8907);

    private static final class Ioctl {
        static {
            Native.register(Platform.C_LIBRARY_NAME);
        }

        static native int ioctl(int fd, NativeLong request, long[] secondsAndNanos);
    }

    private final int descriptor;
    private final long[] stamp = new long[2];

    KernelArrivals(DatagramPort port) {
        port.readSingly();
        descriptor = port.descriptor();
        waitedUs(); // the first question makes the kernel date what follows
    }

    /** For the port's handler: the wait of the present datagram. It is 0 where the kernel does not tell. */
    long waitedUs() {
        if (descriptor == DatagramPort.NO_DESCRIPTOR) {
            return 0;
        }
        Instant now = Instant.now();
        if (Ioctl.ioctl(descriptor, SIOCGSTAMPNS, stamp) != 0) {
            return 0;
        }
        return Math.max(0, (now.getEpochSecond() - stamp[0]) * 1_000_000 + (now.getNano() - stamp[1]) / 1_000);
    }
}
