package tv.tiercast.simulator;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/** An open folder. Changes to its names survive a crash in order, up to some point. */
final class SimFolder implements Disk {
    private final SimDisk disk;
    private final SimProcess process;
    private final Cached<Map<String, Cached<Content>>> names;

    SimFolder(SimDisk disk, SimProcess process, Cached<Map<String, Cached<Content>>> names) {
        this.disk = disk;
        this.process = process;
        this.names = names;
    }

    @Override
    public DiskFile open(String name) throws IOException {
        Cached<Content> content = names.visible().get(name);
        if (content == null) {
            Cached<Content> created = disk.newFile(new Content());
            edit(files -> files.put(name, created));
            content = created;
        }
        return new SimFile(disk, process, content);
    }

    @Override
    public List<String> list() {
        return List.copyOf(names.visible().keySet());
    }

    @Override
    public void rename(String from, String to) throws IOException {
        if (!names.visible().containsKey(from)) {
            throw new NoSuchFileException(from);
        }
        edit(files -> files.put(to, files.remove(from)));
    }

    @Override
    public void delete(String name) throws IOException {
        edit(files -> files.remove(name));
    }

    @Override
    public void syncFolder() throws IOException {
        requireAlive();
        disk.awaitSync(process);
        names.sync();
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    private void edit(Consumer<Map<String, Cached<Content>>> change) throws IOException {
        requireAlive();
        names.edit(new Cached.Edit<>() {
            @Override
            public void apply(Map<String, Cached<Content>> files) {
                change.accept(files);
            }

            @Override
            public boolean applyTorn(Map<String, Cached<Content>> files, SplittableRandom random) {
                boolean survives = random.nextInt(3) != 0;
                if (survives) {
                    change.accept(files);
                }
                return survives;
            }
        });
    }

    private void requireAlive() throws IOException {
        if (!process.isAlive()) {
            throw new ClosedChannelException();
        }
    }
}
