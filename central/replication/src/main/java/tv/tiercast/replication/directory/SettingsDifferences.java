package tv.tiercast.replication.directory;

import com.google.protobuf.ByteString;
import java.util.Optional;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.runtime.Document;

/** Puts a difference in the place of a directory's settings for its way to a peer or into the log, and takes it out again. */
public final class SettingsDifferences {
    private SettingsDifferences() {}

    public static DirectoryState shortened(DirectoryState directory, Document settings, Document base) {
        return directory.toBuilder()
                .clearSettings()
                .setSettingsDifference(settings.differenceFrom(base))
                .build();
    }

    /** Empty if the directory has a difference from other settings than these. */
    public static Optional<Document> settingsOf(DirectoryState directory, Document base) {
        ByteString difference = directory.getSettingsDifference();
        return difference.isEmpty() ? Optional.of(new Document(directory.getSettings())) : base.apply(difference);
    }

    public static DirectoryState completed(DirectoryState directory, Document settings) {
        return directory.toBuilder()
                .clearSettingsDifference()
                .setSettings(settings.bytes())
                .build();
    }
}
