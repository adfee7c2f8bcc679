package tv.tiercast.api.server;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Function;
import tv.tiercast.api.service.ApiException;
import tv.tiercast.runtime.BadInputException;

/** Receives bodies before their calls take a place, so that a sender who stalls holds only its own token's memory. */
final class BodyReader {
    /** A body's first piece is not counted, so a small one is never refused. */
    private static final int PIECE_BYTES = 256 << 10;

    private static final int BYTES_PER_TOKEN = 64 << 20;

    private final Multiset<String> heldBytes = ConcurrentHashMultiset.create();

    <T> T withBody(Context http, String token, int limit, Function<byte[], T> call) {
        int counted = 0;
        try {
            requireWithin(limit, http.req().getContentLengthLong());
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            while (true) {
                byte[] piece = http.bodyInputStream().readNBytes(Math.min(PIECE_BYTES, limit + 1));
                body.writeBytes(piece);
                requireWithin(limit, body.size());
                if (piece.length < PIECE_BYTES) {
                    return call.apply(body.toByteArray());
                }
                counted += PIECE_BYTES;
                if (heldBytes.add(token, PIECE_BYTES) >= BYTES_PER_TOKEN) {
                    throw new ApiException(429, "a token may be sending " + (BYTES_PER_TOKEN >> 20) + " MiB at once");
                }
            }
        } catch (IOException e) {
            throw new BadInputException("the body cannot be read: " + e.getMessage(), e);
        } finally {
            heldBytes.remove(token, counted);
        }
    }

    private static void requireWithin(int limit, long bytes) {
        if (bytes > limit) {
            throw new ApiException(413, "this call takes a body of at most " + limit + " bytes");
        }
    }
}
