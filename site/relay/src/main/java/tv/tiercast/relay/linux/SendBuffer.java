package tv.tiercast.relay.linux;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;

/** Native memory for as much as the kernel takes in one call. All streams of one thread share it. */
final class SendBuffer {
    private static final ThreadLocal<SendBuffer> OWN = ThreadLocal.withInitial(SendBuffer::new);

    final ByteBuffer bytes = ByteBuffer.allocateDirect(1 << 16);
    final long at = Pointer.nativeValue(Native.getDirectBufferPointer(bytes));

    private SendBuffer() {}

    static SendBuffer ofThisThread() {
        return OWN.get();
    }
}
