package tv.tiercast.controller.format;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;

/** Cuts a site's image into chunks of a snapshot, and joins them. Only the largest sites need more than one. */
public final class ImagePieces {
    static final int PIECE_BYTES = Replica.MAX_ENTRY_BYTES / 2;

    private ByteString gathered = ByteString.EMPTY;

    /** The image is taken when the first chunk is asked for. */
    public static Supplier<ByteString> of(Supplier<SiteImage> image) {
        return new ShardMachine.ChunkSeries() {
            private ByteString left = ByteString.EMPTY;

            @Override
            public ByteString get() {
                if (!hasMore()) {
                    ByteString whole = image.get().toByteString();
                    if (whole.size() <= PIECE_BYTES) {
                        return whole;
                    }
                    left = whole;
                }
                ByteString piece = left.substring(0, Math.min(PIECE_BYTES, left.size()));
                left = left.substring(piece.size());
                return SiteImage.newBuilder()
                        .setFormat(Formats.IMAGE)
                        .setPiece(piece)
                        .setMorePieces(hasMore())
                        .build()
                        .toByteString();
            }

            @Override
            public boolean hasMore() {
                return !left.isEmpty();
            }
        };
    }

    /** Takes a snapshot's chunks in order. Returns null while an image is not whole. */
    public @Nullable SiteImage add(ByteString chunk) {
        SiteImage image = Formats.image(chunk);
        if (image.getPiece().isEmpty()) {
            return image;
        }
        ByteString joined = gathered.concat(image.getPiece());
        gathered = image.getMorePieces() ? joined : ByteString.EMPTY;
        return image.getMorePieces() ? null : Formats.image(joined);
    }
}
