package tv.tiercast.controller.node;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Document;

/**
 * The settings beside their bytes. Nine versions of the configuration are most of those, and an edit makes one new version at
 * most. So each version is parsed, encoded and digested once, and handed on from one edit to the next. Immutable.
 */
public final class StoredSettings {
    public static final StoredSettings NONE = new StoredSettings(Settings.getDefaultInstance(), List.of());

    private static final int CONFIG_TAG = Settings.CONFIG_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int EARLIER_TAG =
            Settings.EARLIER_CONFIGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private record Version(ByteString bytes, NetworkConfig config, Supplier<Document> catalog) {
        static Version parse(ByteString bytes) throws IOException {
            NetworkConfig config = NetworkConfig.parseFrom(bytes);
            // A copy, or it would keep all of these settings' bytes alive.
            return new Version(
                    ByteString.copyFrom(bytes.asReadOnlyByteBuffer()),
                    config,
                    Suppliers.memoize(() -> CatalogContents.documentOf(config)));
        }
    }

    private final Settings settings;
    private final List<Version> versions;

    private StoredSettings(Settings settings, List<Version> versions) {
        this.settings = settings;
        this.versions = versions;
    }

    public Settings settings() {
        return settings;
    }

    /** Parses the settings that follow these. */
    public StoredSettings read(ByteString bytes) throws IOException {
        Settings.Builder next = Settings.newBuilder();
        List<Version> read = new ArrayList<>();
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        int unreadFrom = 0;
        while (!input.isAtEnd()) {
            int start = input.getTotalBytesRead();
            int tag = input.readTag();
            if (tag == CONFIG_TAG || tag == EARLIER_TAG) {
                ByteString field = input.readBytes();
                Optional<Version> known = find(version -> version.bytes.equals(field));
                Version version = known.isPresent() ? known.get() : Version.parse(field);
                read.add(version);
                next.mergeFrom(bytes.substring(unreadFrom, start));
                next = tag == CONFIG_TAG ? next.setConfig(version.config) : next.addEarlierConfigs(version.config);
                unreadFrom = input.getTotalBytesRead();
            } else {
                input.skipField(tag);
            }
        }
        return new StoredSettings(next.mergeFrom(bytes.substring(unreadFrom)).build(), read);
    }

    /** The same bytes as {@code next.toByteString()}. */
    public ByteString encode(Settings next) throws IOException {
        byte[] bytes = new byte[next.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        Settings.newBuilder().setRevision(next.getRevision()).build().writeTo(out);
        if (next.hasConfig()) {
            write(Settings.CONFIG_FIELD_NUMBER, next.getConfig(), out);
        }
        for (NetworkConfig earlier : next.getEarlierConfigsList()) {
            write(Settings.EARLIER_CONFIGS_FIELD_NUMBER, earlier, out);
        }
        next.toBuilder()
                .clearRevision()
                .clearConfig()
                .clearEarlierConfigs()
                .build()
                .writeTo(out);
        out.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** What agents fetch of a configuration, which may be a kept one under another number. */
    Document catalogOf(NetworkConfig config) {
        NetworkConfig contents = CatalogContents.in(config);
        return find(version -> CatalogContents.in(version.config).equals(contents))
                .map(version -> version.catalog.get())
                .orElseGet(() -> CatalogContents.documentOf(config));
    }

    Optional<Document> catalogWith(ByteString digest) {
        return find(version -> version.catalog.get().digest().equals(digest)).map(version -> version.catalog.get());
    }

    private void write(int field, NetworkConfig config, CodedOutputStream out) throws IOException {
        // Another encoder may have spelled the same configuration in other bytes.
        out.writeBytes(
                field,
                find(version -> version.config.equals(config) && version.bytes.size() == config.getSerializedSize())
                        .map(Version::bytes)
                        .orElseGet(config::toByteString));
    }

    private Optional<Version> find(Predicate<Version> wanted) {
        return versions.stream().filter(wanted).findFirst();
    }
}
