package tv.tiercast.replication.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.directory.Directories;
import tv.tiercast.replication.store.DataFolder;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.DamagedFileException;

/** A controller's folder at start-up, with the directory file that it holds, if any. */
record NodeFolder(DataFolder folder, Path path, Optional<DirectoryFile> file) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);

    static NodeFolder open(Platform platform, ClusterSettings settings) {
        DataFolder folder = new DataFolder(platform.disk(settings.folder()));
        try {
            return new NodeFolder(folder, settings.folder(), readDirectory(folder, settings));
        } catch (IOException e) {
            throw unusable(settings.folder(), e);
        }
    }

    /** Reads the snapshots and the log, which is most of a start's work on the disk. */
    NodeStore readStore(Platform platform) {
        Optional<Directory> directory = file.map(DirectoryFile::getDirectory).map(Directories::view);
        try {
            return new NodeStore(
                    platform,
                    folder,
                    shard ->
                            directory.map(known -> hasOtherCopies(known, shard)).orElse(true));
        } catch (IOException e) {
            throw unusable(path, e);
        }
    }

    private static OperationFailedException unusable(Path path, IOException cause) {
        return new OperationFailedException("cannot use " + path + ": " + cause.getMessage(), cause);
    }

    private static Optional<DirectoryFile> readDirectory(DataFolder folder, ClusterSettings settings)
            throws IOException {
        Optional<DirectoryFile> file;
        try {
            file = folder.readDirectory();
        } catch (DamagedFileException e) {
            if (settings.peers().isEmpty()) {
                throw new IOException(e.getMessage() + "; give the other controllers' addresses to fetch it again", e);
            }
            LOG.warn("The directory will be copied from a peer: {}", e.getMessage());
            return Optional.empty();
        }
        if (file.isEmpty() && settings.peers().isEmpty()) {
            throw new BadInputException(settings.folder() + " holds no cluster. Create one with 'tiercast init', or"
                    + " give the other controllers' addresses to join theirs");
        }
        if (file.isPresent() && file.get().getMember() != settings.id()) {
            throw new BadInputException(
                    settings.folder() + " belongs to controller " + file.get().getMember() + ", not " + settings.id());
        }
        file.ifPresent(own -> requirePeer(Directories.view(own.getDirectory()), settings));
        return file;
    }

    /** A disk from days when it was alone would name nobody else, and no folder can prove that there were none. */
    private static void requirePeer(Directory directory, ClusterSettings settings) {
        List<Address> own = directory.members().stream()
                .filter(member -> member.id() == settings.id())
                .map(Member::peerAddress)
                .toList();
        if (directory.keepers().replicas().size() > 1 && own.containsAll(settings.peers())) {
            throw new BadInputException(
                    "a controller of a cluster of several needs the others' addresses in --peer, to notice an old disk");
        }
    }

    private static boolean hasOtherCopies(Directory directory, int shard) {
        int known = shard < directory.shardCount() ? shard : Cluster.NO_SHARD;
        return directory.placement(known).replicas().size() > 1;
    }
}
