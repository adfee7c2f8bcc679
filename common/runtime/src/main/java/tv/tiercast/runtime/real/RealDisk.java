package tv.tiercast.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Folders;
import tv.tiercast.runtime.OperationFailedException;

/**
 * A folder of the file system, locked while it is open. Its files hold ticket keys, so only their owner may read them.
 * The folder's own mode is left alone, since a slip may have named one that others need.
 */
final class RealDisk implements Disk, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RealDisk.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
    private static final String LOCK = ".lock";
    private static final String IN_USE = " is in use by another node";
    private static final int SCRATCH_BYTES = 64 << 10;

    private final Path folder;
    private final Set<FileChannel> open = ConcurrentHashMap.newKeySet();
    private FileChannel lock;

    /** The file system is read-only, so the lock is a shared one, and files can only be read. */
    private boolean readOnly;

    RealDisk(Path folder) throws IOException {
        this.folder = folder;
        Folders.createDurably(folder);
        try {
            lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
        } catch (FileSystemException e) {
            if (e instanceof AccessDeniedException || !Files.isRegularFile(folder.resolve(LOCK))) {
                throw e;
            }
            lock = FileChannel.open(folder.resolve(LOCK), READ);
            readOnly = true;
        }
        if (!tryLock(lock, readOnly)) {
            lock.close();
            throw new OperationFailedException(folder + IN_USE);
        }
    }

    private static boolean tryLock(FileChannel file, boolean shared) throws IOException {
        try {
            return file.tryLock(0, Long.MAX_VALUE, shared) != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }

    /** Takes the whole lock, once a read-only file system has become writable. */
    private synchronized void lockForWriting() throws IOException {
        if (readOnly) {
            FileChannel writable = FileChannel.open(folder.resolve(LOCK), WRITE);
            lock.close();
            lock = writable;
            if (!tryLock(lock, false)) {
                throw new IOException(folder + IN_USE);
            }
            readOnly = false;
        }
    }

    @Override
    public DiskFile open(String name) throws IOException {
        Path file = folder.resolve(name);
        try {
            lockForWriting();
        } catch (IOException unwritable) {
            if (!Files.exists(file)) {
                throw unwritable;
            }
            return new OpenFile(name, FileChannel.open(file, READ), unwritable);
        }
        FileChannel channel =
                FileChannel.open(file, Set.of(CREATE, READ, WRITE), PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        closeToOthers(file);
        return new OpenFile(name, channel, null);
    }

    /** For a file that was copied here, or that an earlier release made. */
    private static void closeToOthers(Path file) {
        try {
            if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(file))) {
                Files.setPosixFilePermissions(file, OWNER_ONLY);
            }
        } catch (IOException e) {
            LOG.warn("{} may hold keys, and cannot be closed to other users: {}", file, e.toString());
        }
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> !name.equals(LOCK))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        lockForWriting();
        Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        closeToOthers(folder.resolve(to)); // a file may be set aside unread
    }

    @Override
    public void delete(String name) throws IOException {
        lockForWriting();
        Files.deleteIfExists(folder.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        Folders.sync(folder);
    }

    @Override
    public long freeBytes() throws IOException {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public synchronized void close() throws IOException {
        for (FileChannel channel : open) {
            channel.close();
        }
        lock.close();
    }

    private final class OpenFile implements DiskFile {
        private final String name;
        private final FileChannel channel;
        private final @Nullable IOException unwritable;

        OpenFile(String name, FileChannel channel, @Nullable IOException unwritable) {
            open.add(channel);
            this.unwritable = unwritable;
            this.name = name;
            this.channel = channel;
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            for (long at = position; into.hasRemaining(); ) {
                int read = channel.read(into, at);
                if (read < 0) {
                    throw new EOFException(folder.resolve(name) + " ends at byte " + at);
                }
                at += read;
            }
        }

        /** It is read through first, since a bad sector under a mapping would end the process without a cause. */
        @Override
        public ByteBuffer map() throws IOException {
            long size = size();
            ByteBuffer scratch = ByteBuffer.allocateDirect(SCRATCH_BYTES);
            for (long at = 0; at < size; at += SCRATCH_BYTES) {
                read(at, scratch.clear().limit((int) Math.min(SCRATCH_BYTES, size - at)));
            }
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, size);
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            for (long at = position; from.hasRemaining(); ) {
                at += writable().write(from, at);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            writable().truncate(size);
        }

        private FileChannel writable() throws IOException {
            if (unwritable != null) {
                throw unwritable;
            }
            return channel;
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            open.remove(channel);
            channel.close();
        }
    }
}
