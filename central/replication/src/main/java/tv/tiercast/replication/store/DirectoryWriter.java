package tv.tiercast.replication.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.runtime.Document;

/**
 * Saves each directory as its difference from the last whole one, since the settings in it take megabytes and an edit changes
 * a few bytes. Once the differences have cost as much as a whole one, it writes that. Calls block.
 */
final class DirectoryWriter {
    private final DataFolder folder;
    private @Nullable Document whole;
    private long bytesSinceWhole;

    DirectoryWriter(DataFolder folder) {
        this.folder = folder;
    }

    void write(DirectoryFile file) throws IOException {
        Document next = new Document(file.toByteString());
        if (whole != null) {
            ByteString difference = next.differenceFrom(whole);
            bytesSinceWhole += difference.size();
            if (bytesSinceWhole < next.bytes().size()) {
                folder.writeDirectoryDifference(difference);
                return;
            }
        }
        folder.writeDirectory(next.bytes());
        whole = next;
        bytesSinceWhole = 0;
    }
}
