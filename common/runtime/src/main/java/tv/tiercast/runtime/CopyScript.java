package tv.tiercast.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Spells out a string of bytes as stretches of another, with new bytes between them. It knows nothing of their meaning, so no
 * new field can be forgotten. The script is deflated: the result's length, and then for each step the new bytes behind their
 * length, and the offset and length of a stretch of the base. All numbers are varints.
 */
final class CopyScript {
    /** A stretch is found once it covers a whole block of the base. */
    private static final int BLOCK_BYTES = 4 * Long.BYTES;

    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final ByteBuffer base;

    /** By a block's hash, the offset of the first block that has it, plus 1. */
    private final int[] blocks;

    private CopyScript(ByteBuffer base) {
        this.base = base;
        blocks = new int[Integer.highestOneBit(base.limit() / BLOCK_BYTES + 1) * 4];
        for (int at = (base.limit() / BLOCK_BYTES - 1) * BLOCK_BYTES; at >= 0; at -= BLOCK_BYTES) {
            blocks[slotOf(base, at)] = at + 1;
        }
    }

    static ByteString write(ByteString base, ByteString result) {
        ByteString.Output script = ByteString.newOutput();
        try (OutputStream deflated = new DeflaterOutputStream(script)) {
            CodedOutputStream out = CodedOutputStream.newInstance(deflated);
            new CopyScript(base.asReadOnlyByteBuffer().slice()).spell(result, out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return script.toByteString();
    }

    /** @throws IOException if the script is damaged, or reaches outside the base */
    static ByteString run(ByteString script, ByteString base) throws IOException {
        try (InputStream inflated = new InflaterInputStream(script.newInput())) {
            CodedInputStream in = CodedInputStream.newInstance(inflated);
            ByteBuffer result = ByteBuffer.allocate(readUpTo(Network.MAX_FRAME_BYTES, in));
            while (result.hasRemaining()) {
                result.put(in.readRawBytes(readUpTo(result.remaining(), in)));
                int from = readUpTo(base.size(), in);
                int length = readUpTo(Math.min(result.remaining(), base.size() - from), in);
                base.substring(from, from + length).copyTo(result);
            }
            return UnsafeByteOperations.unsafeWrap(result.array());
        }
    }

    private static int readUpTo(int most, CodedInputStream in) throws IOException {
        int number = in.readUInt32();
        if (number < 0 || number > most) {
            throw new IOException("a length or an offset is out of bounds");
        }
        return number;
    }

    private void spell(ByteString bytes, CodedOutputStream out) throws IOException {
        ByteBuffer result = bytes.asReadOnlyByteBuffer().slice();
        out.writeUInt32NoTag(bytes.size());
        int spelled = 0;
        for (int at = 0; at + BLOCK_BYTES <= bytes.size(); at++) {
            int from = blocks[slotOf(result, at)] - 1;
            int length = from < 0 ? 0 : commonLength(from, result, at);
            if (length >= BLOCK_BYTES) {
                int back = 0;
                while (at - back > spelled && from > back && result.get(at - back - 1) == base.get(from - back - 1)) {
                    back++;
                }
                writeStep(bytes.substring(spelled, at - back), from - back, length + back, out);
                spelled = at + length;
                at = spelled - 1;
            }
        }
        if (spelled < bytes.size()) {
            writeStep(bytes.substring(spelled), 0, 0, out);
        }
    }

    private static void writeStep(ByteString added, int from, int length, CodedOutputStream out) throws IOException {
        out.writeBytesNoTag(added);
        out.writeUInt32NoTag(from);
        out.writeUInt32NoTag(length);
    }

    private int commonLength(int from, ByteBuffer result, int at) {
        int most = Math.min(base.limit() - from, result.limit() - at);
        int length = base.getLong(from) == result.getLong(at)
                ? base.slice(from, most).mismatch(result.slice(at, most))
                : 0;
        return length < 0 ? most : length;
    }

    private int slotOf(ByteBuffer bytes, int at) {
        long hash = 0;
        for (int word = at; word < at + BLOCK_BYTES; word += Long.BYTES) {
            hash = (Long.rotateLeft(hash, Integer.SIZE) ^ bytes.getLong(word)) * MIXER;
        }
        return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(blocks.length)));
    }
}
