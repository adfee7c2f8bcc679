package tv.tiercast.protocol;

import com.google.common.base.Suppliers;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Supplier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogAnswer;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Document;

/**
 * A configuration without its version and its sites, which is what a catalog's digest covers. So an edit of a site, a restore
 * or a rollback gives an agent nothing to fetch. All the lanes of a process share one copy.
 */
public final class CatalogContents {
    private static final Interner<CatalogContents> SHARED = Interners.newWeakInterner();

    private final Document document;
    private final Supplier<NetworkConfig> parsed = Suppliers.memoize(this::parse);

    private CatalogContents(Document document) {
        this.document = document;
    }

    public static NetworkConfig in(NetworkConfig config) {
        return config.toBuilder().clearVersion().clearSites().build();
    }

    public static Document documentOf(NetworkConfig config) {
        return new Document(in(config).toByteString());
    }

    /** Without seals, and for no cluster. */
    public static CatalogNotice.Builder noticeOf(long version, Document contents) {
        return CatalogNotice.newBuilder().setVersion(version).setDigest(contents.digest());
    }

    /** For an agent that has {@code base}. */
    public static ControllerFrame.Builder answerWith(Document contents, Document base) {
        return ControllerFrame.newBuilder()
                .setCatalogAnswer(CatalogAnswer.newBuilder()
                        .setDigest(contents.digest())
                        .setDifference(contents.differenceFrom(base)));
    }

    static CatalogContents of(Document document) {
        return SHARED.intern(new CatalogContents(document));
    }

    Document document() {
        return document;
    }

    ByteString digest() {
        return document.digest();
    }

    /** The first call parses them. */
    NetworkConfig.Builder toBuilder() {
        return parsed.get().toBuilder();
    }

    private NetworkConfig parse() {
        try {
            return NetworkConfig.parseFrom(document.bytes());
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("a controller has sent a catalog that cannot be read", e);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CatalogContents contents && document.equals(contents.document);
    }

    @Override
    public int hashCode() {
        return document.hashCode();
    }
}
