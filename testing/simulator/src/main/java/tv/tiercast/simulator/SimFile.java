package tv.tiercast.simulator;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.SplittableRandom;
import tv.tiercast.runtime.DiskFile;

/** An open file. */
final class SimFile implements DiskFile {
    private final SimDisk disk;
    private final SimProcess process;
    private final Cached<Content> content;
    private boolean closed;

    SimFile(SimDisk disk, SimProcess process, Cached<Content> content) {
        this.disk = disk;
        this.process = process;
        this.content = content;
    }

    @Override
    public long size() throws IOException {
        requireOpen();
        return content.visible().size();
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
        if (position + into.remaining() > size()) {
            throw new EOFException("read past the end of the file");
        }
        disk.requireReadable();
        content.visible().read(Math.toIntExact(position), into);
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
        long room = Math.max(0, size() - position) + disk.freeBytes();
        byte[] data = new byte[(int) Math.min(from.remaining(), room)];
        from.get(data);
        content.edit(new Write(Math.toIntExact(position), data));
        if (from.hasRemaining()) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public void truncate(long size) throws IOException {
        requireOpen();
        content.edit(new Truncate(Math.toIntExact(size)));
    }

    @Override
    public void sync() throws IOException {
        requireOpen();
        disk.awaitSync(process);
        content.sync();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void requireOpen() throws IOException {
        if (closed || !process.isAlive()) {
            throw new ClosedChannelException();
        }
    }

    private static final class Write implements Cached.Edit<Content> {
        private final int position;
        private final byte[] data;

        Write(int position, byte[] data) {
            this.position = position;
            this.data = data;
        }

        @Override
        public void apply(Content state) {
            state.write(position, data, 0, data.length);
        }

        @Override
        public boolean applyTorn(Content state, SplittableRandom random) {
            int cut = random.nextInt(data.length + 1);
            switch (random.nextInt(6)) {
                case 0, 1 -> apply(state);
                case 2 -> state.write(position, data, 0, cut);
                case 3 -> state.write(position + cut, data, cut, data.length - cut);
                default -> {}
            }
            return random.nextInt(4) != 0;
        }
    }

    private record Truncate(int size) implements Cached.Edit<Content> {
        @Override
        public void apply(Content state) {
            state.truncate(size);
        }

        @Override
        public boolean applyTorn(Content state, SplittableRandom random) {
            if (random.nextBoolean()) {
                apply(state);
            }
            return true;
        }
    }
}
