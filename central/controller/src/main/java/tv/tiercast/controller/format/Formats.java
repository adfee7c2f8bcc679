package tv.tiercast.controller.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.runtime.OperationFailedException;

/** Decodes what a shard stores. Anything unreadable stops the node, with the cause. */
public final class Formats {
    /** The format in which entries are written. Releases up to 0.7.0 wrote the lower ones. */
    public static final int ENTRY = 4;

    /** The same for a site's image. */
    public static final int IMAGE = 3;

    /** An image that has a ledger in place of a chain. */
    static final int LEDGER_IMAGE = 1;

    private Formats() {}

    public static ShardEntry entry(ByteString bytes) {
        ShardEntry entry = parse(ShardEntry.parser(), bytes, "log entry");
        requireKnown(entry.getFormat(), ENTRY, "log entry");
        return entry;
    }

    public static SiteRecord recordOf(SiteStep step) {
        return parse(SiteRecord.parser(), step.getRecord(), "record");
    }

    public static SiteImage image(ByteString bytes) {
        SiteImage image = parse(SiteImage.parser(), bytes, "snapshot");
        requireKnown(image.getFormat(), IMAGE, "snapshot");
        return image;
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes, String what) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a shard's " + what + " cannot be read: " + e.getMessage(), e);
        }
    }

    private static void requireKnown(int format, int newest, String what) {
        if (format < 1 || format > newest) {
            throw new OperationFailedException("a shard's " + what + " has format " + format
                    + ", and this version of Tiercast reads formats up to " + newest);
        }
    }
}
