package tv.tiercast.core.chain;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.List;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Makes and reads the steps of a chain. */
public final class Steps {
    private Steps() {}

    public static ChainStep of(SiteRecord record) {
        return ChainStep.newBuilder().setRecord(record).build();
    }

    public static ChainStep of(SiteSnapshot opening) {
        return ChainStep.newBuilder().setOpening(opening).build();
    }

    public static long versionOf(ChainStep step) {
        return step.hasOpening()
                ? step.getOpening().getVersion()
                : step.getRecord().getVersion();
    }

    /** Throws {@link BrokenRuleException} if the bytes are no step. */
    public static ChainStep parse(ByteString step) {
        try {
            return ChainStep.parseFrom(step);
        } catch (InvalidProtocolBufferException e) {
            throw malformed(e);
        }
    }

    public static List<ChainStep> parsed(List<ByteString> steps) {
        return steps.stream().map(Steps::parse).toList();
    }

    /** As they go in an append. It is a view. */
    public static List<ByteString> encoded(List<ChainStep> steps) {
        return Lists.transform(steps, ChainStep::toByteString);
    }

    /** Whether any is a record with a budget, as far as they can be read. */
    public static boolean changeBudget(List<ByteString> steps) {
        try {
            for (int i = 0; i < steps.size(); i++) {
                if (new StoredStep(steps.get(i)).changesBudget()) {
                    return true;
                }
            }
            return false;
        } catch (BrokenRuleException refusedLater) {
            return false;
        }
    }

    /** The record as of about the time of its delivery. The time is 0 if it was not late. */
    public static SiteRecord dated(SiteRecord record, long lateWallMs) {
        return lateWallMs == 0
                ? record
                : record.toBuilder().setWallMs(lateWallMs).build();
    }

    static BrokenRuleException malformed(IOException cause) {
        return new BrokenRuleException(BrokenRule.UNFIT_STEP, "it is malformed: " + cause.getMessage());
    }

    /** An owner's chain has its steps without counts, and a replica's with them. Both must agree on what is in reach. */
    static int uncountedBytes(ChainStep step) {
        return step.getSerializedSize()
                - (step.hasCounts()
                        ? CodedOutputStream.computeMessageSize(ChainStep.COUNTS_FIELD_NUMBER, step.getCounts())
                        : 0);
    }

    /** Whether a chain must copy or build a whole ledger to take it. */
    static boolean needsCopy(ChainStep step) {
        return needsCopy(step.getRecord());
    }

    static boolean needsCopy(SiteRecord record) {
        return onlyLowers(record) || record.getVersion() != record.getParent() + 1;
    }

    /** Whether it must pass for a {@code CutRecord}. */
    static boolean onlyLowers(SiteRecord record) {
        return record.getEarly() || record.hasCohorts();
    }

    /** What stands for a version that was voided. It changes nothing but a ledger's version. */
    static SiteRecord skipping(int site, long version) {
        return SiteRecord.newBuilder().setSite(site).setVersion(version).build();
    }
}
