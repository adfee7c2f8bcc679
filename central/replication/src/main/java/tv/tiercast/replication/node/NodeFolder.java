package tv.tiercast.replication.node;

import java.io.IOException;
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
record NodeFolder(NodeStore store, Optional<DirectoryFile> file) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);

    static NodeFolder open(Platform platform, ClusterSettings settings) {
        DataFolder folder = new DataFolder(platform.disk(settings.folder()));
        try {
            Optional<DirectoryFile> file = readDirectory(folder, settings);
            Optional<Directory> directory =
                    file.map(DirectoryFile::getDirectory).map(Directories::view);
            NodeStore store = new NodeStore(
                    platform,
                    folder,
                    shard ->
                            directory.map(known -> hasOtherCopies(known, shard)).orElse(true));
            return new NodeFolder(store, file);
        } catch (IOException e) {
            throw new OperationFailedException("cannot use " + settings.folder() + ": " + e.getMessage(), e);
        }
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
