package tv.tiercast.core.chain;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.StepCounts;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * A step as a replica holds it: its bytes, and the few fields by which it is checked and described. A record's rows are most
 * of what a controller is sent, and it needs none of them, so they are stepped over, and only a {@link Rebuild} parses them.
 * The fields come from the very bytes that a rebuild reads, so the two cannot disagree. An opening is rare, and is parsed whole.
 */
public final class StoredStep {
    // Tags. That of a varint is its field's number, shifted.
    private static final int NESTED = WIRETYPE_LENGTH_DELIMITED;
    private static final int RECORD = ChainStep.RECORD_FIELD_NUMBER << 3 | NESTED;
    private static final int OPENING = ChainStep.OPENING_FIELD_NUMBER << 3 | NESTED;
    private static final int COUNTS = ChainStep.COUNTS_FIELD_NUMBER << 3 | NESTED;

    /** The limits on a step and on a tail leave them out. */
    private static final int MAX_COUNTS_BYTES = 128;

    /** For a link's number and its load, beside those. */
    private static final int MAX_LINK_BYTES = 12;

    /** A rebuild applies an empty record for each version that a void skips. */
    private static final int ROWS_PER_SKIP = 8;

    private static final ExtensionRegistryLite NO_EXTENSIONS = ExtensionRegistryLite.getEmptyRegistry();

    private final ByteString bytes;
    private @Nullable ChainStep opening;
    private @Nullable StepCounts counts;
    private SiteRecord terms = SiteRecord.getDefaultInstance();
    private boolean hasRecord;
    private int countsBytes;
    private int site;
    private long version;
    private long parent;
    private long configVersion;
    private boolean settlesRequests;
    private boolean early;
    private boolean hasCohorts;
    private int changes;
    private int refusals;
    private long[] viewers = LongArrays.EMPTY_ARRAY;

    /** Throws {@link BrokenRuleException} if the bytes are no step. Its rows may still be malformed. */
    public StoredStep(ByteString bytes) {
        this.bytes = bytes;
        try {
            readStep(bytes.newCodedInput());
        } catch (IOException e) {
            throw Steps.malformed(e);
        }
        StepLimits.require(hasRecord != isOpening(), "it is of an unknown kind");
    }

    public ByteString bytes() {
        return bytes;
    }

    public int site() {
        return site;
    }

    public long version() {
        return version;
    }

    /** 0 for an opening. */
    public long parent() {
        return parent;
    }

    public boolean isOpening() {
        return opening != null;
    }

    /** Call it only if this is one. */
    public ChainStep opening() {
        return requireNonNull(opening);
    }

    /** Whether it is a record with a budget. */
    public boolean changesBudget() {
        return terms.hasBudget();
    }

    /** That of an opening or of such a record. */
    public Budget budget() {
        return opening != null ? opening.getOpening().getBudget() : terms.getBudget();
    }

    public boolean isEarly() {
        return early;
    }

    /** How many viewers a record moves. For a cut's rules, that is its owner's word. */
    public long moves() {
        return hasCohorts ? Integer.toUnsignedLong(counts().getMoved()) : changes;
    }

    public int refusals() {
        return refusals;
    }

    /** Those whom it places or refuses. */
    public void forEachViewer(LongConsumer visit) {
        for (int i = 0; i < changes + refusals; i++) {
            visit.accept(viewers[i]);
        }
        if (opening != null) {
            SiteSnapshot ledger = opening.getOpening();
            for (int i = 0; i < ledger.getViewerCount(); i++) {
                visit.accept(ledger.getViewer(i));
            }
            ledger.getRefusalsList()
                    .forEach(kept -> visit.accept(kept.getRefusal().getViewer()));
        }
    }

    /** How many of a ledger's rows a rebuild visits to take it, beside those that it names. */
    public int rowsVisited(SiteFacts before) {
        if (needsCopy()) {
            int skipped = isOpening() ? 0 : (int) Longs.constrainToRange(version - parent, 0, VersionSpans.ACCEPTED);
            return ROWS_PER_SKIP * skipped
                    + Math.max(before.viewers(), Math.min(Ledger.MAX_VIEWERS, counts().getViewers()));
        }
        return changesBudget() ? before.groups() : 0;
    }

    /** As {@link Steps#needsCopy}. */
    boolean needsCopy() {
        return early || hasCohorts || version != parent + 1;
    }

    /** Whether its load may be above the declarations, if it is falling. */
    boolean mayCut() {
        return isOpening() || (changesBudget() && !settlesRequests);
    }

    boolean hasCounts() {
        return counts != null;
    }

    StepCounts counts() {
        return counts != null ? counts : StepCounts.getDefaultInstance();
    }

    /** A record with only its budget, holds, owner and time. It is empty if it has none of the first three. */
    SiteRecord terms() {
        return terms;
    }

    /** 0 if a record leaves it unchanged. */
    long configVersion() {
        return configVersion;
    }

    /** As {@link Steps#uncountedBytes}. */
    int uncountedBytes() {
        return bytes.size() - countsBytes;
    }

    private void readStep(CodedInputStream input) throws IOException {
        for (int start = 0, tag; (tag = input.readTag()) != 0; start = input.getTotalBytesRead()) {
            // A parser would merge the two.
            StepLimits.require(
                    !(tag == RECORD && hasRecord)
                            && !(tag == COUNTS && hasCounts())
                            && !(tag == OPENING && isOpening()),
                    "it has a part twice");
            if (tag == RECORD) {
                int outer = input.pushLimit(input.readRawVarint32());
                readRecord(input);
                input.popLimit(outer);
                hasRecord = true;
            } else if (tag == COUNTS) {
                counts = input.readMessage(StepCounts.parser(), NO_EXTENSIONS);
                countsBytes = input.getTotalBytesRead() - start;
                StepLimits.require(
                        countsBytes
                                <= MAX_COUNTS_BYTES
                                        + MAX_LINK_BYTES * Math.min(counts.getLinkCount(), LinkTree.MAX_LINKS),
                        "its counts are too long");
            } else {
                if (tag == OPENING) {
                    opening = Steps.parse(bytes);
                    site = opening.getOpening().getSite();
                    version = opening.getOpening().getVersion();
                    configVersion = opening.getOpening().getConfigVersion();
                }
                skip(input, tag);
            }
        }
    }

    private void readRecord(CodedInputStream input) throws IOException {
        SiteRecord.Builder found = null;
        long wallMs = 0;
        for (int tag; (tag = input.readTag()) != 0; ) {
            switch (tag) {
                case SiteRecord.SITE_FIELD_NUMBER << 3 -> site = input.readUInt32();
                case SiteRecord.VERSION_FIELD_NUMBER << 3 -> version = input.readUInt64();
                case SiteRecord.PARENT_FIELD_NUMBER << 3 -> parent = input.readUInt64();
                case SiteRecord.CONFIG_VERSION_FIELD_NUMBER << 3 -> configVersion = input.readUInt64();
                case SiteRecord.THROUGH_SEQ_FIELD_NUMBER << 3 -> settlesRequests = input.readUInt64() != 0;
                case SiteRecord.WALL_MS_FIELD_NUMBER << 3 -> wallMs = input.readUInt64();
                case SiteRecord.EARLY_FIELD_NUMBER << 3 -> early = input.readBool();
                case SiteRecord.CHANGES_FIELD_NUMBER << 3 | NESTED -> {
                    readViewer(input, Change.VIEWER_FIELD_NUMBER);
                    changes++;
                }
                case SiteRecord.REFUSALS_FIELD_NUMBER << 3 | NESTED -> {
                    readViewer(input, Refusal.VIEWER_FIELD_NUMBER);
                    refusals++;
                }
                case SiteRecord.COHORTS_FIELD_NUMBER << 3 | NESTED -> {
                    hasCohorts = true;
                    skip(input, tag);
                }
                case SiteRecord.BUDGET_FIELD_NUMBER << 3 | NESTED -> {
                    found = begun(found);
                    input.readMessage(found.getBudgetBuilder(), NO_EXTENSIONS);
                }
                case SiteRecord.HOLDS_FIELD_NUMBER << 3 | NESTED -> {
                    found = begun(found);
                    input.readMessage(found.getHoldsBuilder(), NO_EXTENSIONS);
                }
                case SiteRecord.OWNER_FIELD_NUMBER << 3 | NESTED -> {
                    found = begun(found);
                    input.readMessage(found.getOwnerBuilder(), NO_EXTENSIONS);
                }
                default -> skip(input, tag);
            }
        }
        terms = found == null ? terms : found.setWallMs(wallMs).build();
    }

    /** It is a row's first field. A site that writes it elsewhere only hides its own viewer from a search. */
    private void readViewer(CodedInputStream input, int field) throws IOException {
        int row = changes + refusals;
        StepLimits.checkRows(row + 1);
        viewers = LongArrays.grow(viewers, row + 1);
        int outer = input.pushLimit(input.readRawVarint32());
        viewers[row] = input.readTag() == field << 3 ? input.readUInt64() : 0;
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outer);
    }

    private static SiteRecord.Builder begun(SiteRecord.@Nullable Builder terms) {
        return terms != null ? terms : SiteRecord.newBuilder();
    }

    private static void skip(CodedInputStream input, int tag) throws IOException {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !input.skipField(tag)) {
            throw new InvalidProtocolBufferException("it nests as no step does");
        }
    }
}
