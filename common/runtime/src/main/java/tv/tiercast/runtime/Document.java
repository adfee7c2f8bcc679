package tv.tiercast.runtime;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A large value that changes a little at a time, such as the catalog or the settings, and so travels and is stored as
 * differences. A difference names both its ends by their digests, never by a version, since a cluster that has lost history
 * uses numbers again. So it gives exactly the document that it was made for, or nothing. Immutable.
 */
public final class Document {
    public static final Document EMPTY = new Document(ByteString.EMPTY);

    private static final int DIGEST_BYTES = 16;

    private final ByteString bytes;
    private volatile @Nullable ByteString digest;

    public Document(ByteString bytes) {
        this.bytes = bytes;
    }

    public ByteString bytes() {
        return bytes;
    }

    /** The first half of its SHA-256. */
    public ByteString digest() {
        ByteString known = digest;
        if (known == null) {
            byte[] hash =
                    Hashing.sha256().hashBytes(bytes.asReadOnlyByteBuffer()).asBytes();
            known = ByteString.copyFrom(hash, 0, DIGEST_BYTES);
            digest = known;
        }
        return known;
    }

    /** The digests of the base and of this, and then a {@link CopyScript}. From {@link #EMPTY} it is the whole, compressed. */
    public ByteString differenceFrom(Document base) {
        return base.digest().concat(digest()).concat(CopyScript.write(base.bytes, bytes));
    }

    /** The digest of the only document to which a difference applies. */
    public static ByteString baseOf(ByteString difference) {
        return difference.substring(0, Math.min(DIGEST_BYTES, difference.size()));
    }

    /** Empty if the difference was made from another document, or is damaged. */
    public Optional<Document> apply(ByteString difference) {
        if (difference.size() < 2 * DIGEST_BYTES || !baseOf(difference).equals(digest())) {
            return Optional.empty();
        }
        try {
            return Optional.of(new Document(CopyScript.run(difference.substring(2 * DIGEST_BYTES), bytes)))
                    .filter(result -> result.digest().equals(difference.substring(DIGEST_BYTES, 2 * DIGEST_BYTES)));
        } catch (IOException damaged) {
            return Optional.empty();
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Document document && digest().equals(document.digest());
    }

    @Override
    public int hashCode() {
        return digest().hashCode();
    }
}
