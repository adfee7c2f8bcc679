package tv.tiercast.cli;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.StreamSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel supply memory before the heap grows into it. ZGC takes it up to 32 MiB at a time, on whichever thread needs
 * it and with every safepoint waiting, so where a page's first use is slow, as in a virtual machine, the whole process stands
 * still for long enough to be taken for dead. On Linux its heap is a file in memory. Reading that file's next pages through a
 * mapping changes nothing, and holds nobody up. With another collector or system this does nothing. See
 * journal/controller-gc.md.
 */
public final class HeapHeadroom {
    private static final Logger LOG = LoggerFactory.getLogger(HeapHeadroom.class);
    private static final Path OPEN_FILES = Path.of("/proc/self/fd");
    private static final long LEAST_BYTES = 64 << 20;
    private static final long MOST_BYTES = 256 << 20;
    private static final int MAP_BYTES = 16 << 20;
    /** A safepoint may have to wait for one step. */
    private static final int STEP_BYTES = 128 << 10;

    private static final long LOOK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private volatile LongSupplier expectedBytes = () -> 0;
    private volatile long suppliedBytes;

    /** Keeps ahead of the heap from now on, on a thread of its own. */
    public static HeapHeadroom keep() {
        HeapHeadroom headroom = new HeapHeadroom();
        Thread thread = new Thread(headroom::run, "heap-headroom");
        thread.setDaemon(true);
        thread.start();
        return headroom;
    }

    /** The heap may soon be this large, which is asked again and again. No more than half its limit is supplied on that account. */
    public void expect(LongSupplier bytes) {
        expectedBytes = bytes;
    }

    /** How far it keeps ahead of a heap of this size. */
    public static long aheadOf(long heapBytes) {
        return Math.max(LEAST_BYTES, Math.min(MOST_BYTES, heapBytes / 4));
    }

    /** Where it does nothing, nothing needs to be waited for, and this is the heap's limit. */
    public long suppliedBytes() {
        return suppliedBytes;
    }

    /** Has the file supplied as far as is due for a heap of this size, and returns how far that is. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // one thread supplies
    long supply(FileChannel heap, long heapBytes) throws IOException {
        long limit = heap.size();
        long wanted = Math.max(Math.min(expectedBytes.getAsLong(), limit / 2), heapBytes + aheadOf(heapBytes));
        suppliedBytes = Math.max(suppliedBytes, heapBytes);
        while (suppliedBytes < Math.min(limit, wanted)) {
            int bytes = (int) Math.min(MAP_BYTES, Math.min(limit, wanted) - suppliedBytes);
            MappedByteBuffer piece = heap.map(FileChannel.MapMode.READ_ONLY, suppliedBytes, bytes);
            for (int at = 0; at < bytes; at += STEP_BYTES) {
                piece.slice(at, Math.min(STEP_BYTES, bytes - at)).load();
            }
            suppliedBytes += bytes;
        }
        return suppliedBytes;
    }

    private void run() {
        heapFile().ifPresent(this::keepSupplying);
        suppliedBytes = Runtime.getRuntime().maxMemory();
    }

    private void keepSupplying(Path file) {
        try (FileChannel heap = FileChannel.open(file)) {
            while (true) {
                supply(heap, Runtime.getRuntime().totalMemory());
                LockSupport.parkNanos(LOOK_EVERY_NANOS);
            }
        } catch (IOException e) {
            LOG.warn("Memory cannot be taken ahead of need, so this process may stall while its heap grows", e);
        }
    }

    static Optional<Path> heapFile() {
        try (DirectoryStream<Path> open = Files.newDirectoryStream(OPEN_FILES, HeapHeadroom::isHeap)) {
            return StreamSupport.stream(open.spliterator(), false).findFirst();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    private static boolean isHeap(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap");
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}
