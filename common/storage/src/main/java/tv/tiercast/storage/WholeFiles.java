package tv.tiercast.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/** The ways to get at all of a file's bytes. */
enum WholeFiles {
    COPIED,
    /** See {@link DiskFile#map}. */
    MAPPED;

    static final int MAX_BYTES = 1 << 30;

    static byte[] toArray(ByteBuffer part) {
        byte[] bytes = new byte[part.remaining()];
        part.get(part.position(), bytes);
        return bytes;
    }

    ByteBuffer read(Disk disk, String name) throws IOException {
        try (DiskFile file = disk.open(name)) {
            if (file.size() > MAX_BYTES) {
                throw new DamagedFileException(name, "it is larger than " + MAX_BYTES + " bytes");
            }
            return this == MAPPED ? file.map() : file.copy();
        }
    }
}
