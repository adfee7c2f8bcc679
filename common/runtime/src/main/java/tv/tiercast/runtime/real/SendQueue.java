package tv.tiercast.runtime.real;

import com.sun.jna.NativeLong;

/** Asks Linux how much of a socket's send buffer is in use. */
final class SendQueue {
    private static final NativeLong SIOCOUTQ = new NativeLong(0x5411);
    private static final boolean READABLE = NativeCalls.tryToBind(LibC.class);

    private SendQueue() {}

    /** 0 where that cannot be read. */
    static int bytes(int descriptor) {
        int[] bytes = {0};
        return READABLE && LibC.ioctl(descriptor, SIOCOUTQ, bytes) == 0 ? bytes[0] : 0;
    }

    private static final class LibC {
        static native int ioctl(int descriptor, NativeLong request, int[] value);
    }
}
