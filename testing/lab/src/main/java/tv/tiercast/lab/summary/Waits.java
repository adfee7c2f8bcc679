package tv.tiercast.lab.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tv.tiercast.runtime.BadInputException;

/** A distribution of durations, to three significant digits, rounded up. */
public final class Waits {
    private final Histogram micros;

    public Waits() {
        this(3);
    }

    private Waits(int digits) {
        micros = new Histogram(digits);
    }

    /** To two digits, in an eighth of the memory. */
    public static Waits coarse() {
        return new Waits(2);
    }

    public void record(long durationUs) {
        record(durationUs, 1);
    }

    public void record(long durationUs, long count) {
        if (count > 0) {
            micros.recordValueWithCount(Math.max(0, durationUs), count);
        }
    }

    public void add(Waits other) {
        micros.add(other.micros);
    }

    public void add(ByteString encoded) {
        if (encoded.isEmpty()) {
            return;
        }
        try {
            micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.toByteArray()), 0));
        } catch (DataFormatException | IllegalArgumentException e) {
            throw new BadInputException("the history holds a damaged histogram", e);
        }
    }

    public ByteString encode() {
        ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        micros.encodeIntoCompressedByteBuffer(bytes);
        return ByteString.copyFrom(bytes.flip());
    }

    public long count() {
        return micros.getTotalCount();
    }

    /** 0 if there are none. */
    public double percentileMs(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1_000.0;
    }
}
