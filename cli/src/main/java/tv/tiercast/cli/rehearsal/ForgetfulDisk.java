package tv.tiercast.cli.rehearsal;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/** A disk that takes every write and stays empty, so that no restart can find a rehearsal's tables. */
final class ForgetfulDisk implements Disk, DiskFile {
    @Override
    public DiskFile open(String name) {
        return this;
    }

    @Override
    public List<String> list() {
        return List.of();
    }

    @Override
    public void rename(String from, String to) {}

    @Override
    public void delete(String name) {}

    @Override
    public void syncFolder() {}

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long size() {
        return 0;
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
        throw new EOFException("a rehearsal's disk keeps nothing");
    }

    @Override
    public void write(long position, ByteBuffer from) {
        from.position(from.limit());
    }

    @Override
    public void truncate(long size) {}

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
