package tv.tiercast.controller.site;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteImageOrBuilder;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.OperationFailedException;

/** Encodes and decodes what a shard stores. Anything unreadable stops the node, with the cause. */
public final class Formats {
    /** The format of an entry in which a site has several steps. */
    private static final int SEVERAL_STEPS = 2;

    static final int VERSION = 1;

    /** The formats of entries and of snapshots where the sites plan. */
    public static final int WRITES = 3;

    public static final int KEPT = 2;

    private Formats() {}

    /** A site's steps must stand together. */
    public static ByteString entry(List<LogStep> steps) {
        boolean several = IntStream.range(1, steps.size())
                .anyMatch(i -> steps.get(i).record().getSite()
                        == steps.get(i - 1).record().getSite());
        return ShardEntry.newBuilder()
                .setFormat(several ? SEVERAL_STEPS : VERSION)
                .addAllSteps(Lists.transform(steps, LogStep::encoded))
                .build()
                .toByteString();
    }

    public static List<LogStep> steps(ByteString bytes) {
        return steps(entry(bytes, SEVERAL_STEPS));
    }

    public static ShardEntry entry(ByteString bytes, int newestFormat) {
        ShardEntry entry = parse(ShardEntry.parser(), bytes, "log entry");
        requireKnown(entry.getFormat(), newestFormat, "log entry");
        return entry;
    }

    public static List<LogStep> steps(ShardEntry entry) {
        List<LogStep> steps = new ArrayList<>(entry.getStepsCount());
        for (SiteStep step : entry.getStepsList()) {
            steps.add(new LogStep(step, parse(SiteRecord.parser(), step.getRecord(), "record")));
        }
        return steps;
    }

    public static SiteImage image(ByteString bytes) {
        return image(bytes, VERSION);
    }

    public static SiteImage image(ByteString bytes, int newestFormat) {
        SiteImage image = parse(SiteImage.parser(), bytes, "snapshot");
        requireKnown(image.getFormat(), newestFormat, "snapshot");
        return image;
    }

    /** The ledger that the image's history leads to. */
    static SiteSnapshot ledgerOf(SiteImageOrBuilder image) {
        return image.hasKept() ? image.getKept().getChain().getBase() : image.getLedger();
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes, String what) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a shard's " + what + " cannot be read: " + e.getMessage(), e);
        }
    }

    private static void requireKnown(int format, int newest, String what) {
        if (format < VERSION || format > newest) {
            throw new OperationFailedException("a shard's " + what + " has format " + format
                    + ", and this version of Tiercast reads formats up to " + newest);
        }
    }
}
