package tv.tiercast.api.setup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.model.Founding;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.runtime.BadInputException;

/** The API tokens that a controller's key folder vouches for: those that founded the cluster, and those of any profile there. */
public final class KeyFolderTokens {
    private static final Logger LOG = LoggerFactory.getLogger(KeyFolderTokens.class);

    private KeyFolderTokens() {}

    public static Set<ByteString> hashesIn(Path controllerKeys) {
        Set<ByteString> hashes = new HashSet<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(controllerKeys, "*.json")) {
            files.forEach(file -> add(file, hashes));
        } catch (IOException e) {
            LOG.warn("{} cannot be listed, so it vouches for no token: {}", controllerKeys, e.toString());
        }
        return hashes;
    }

    private static void add(Path file, Set<ByteString> hashes) {
        try {
            if (file.endsWith(ClusterKeys.FOUNDING)) {
                JsonFiles.read(file, Founding.newBuilder())
                        .getTokensList()
                        .forEach(token -> hashes.add(token.getSha256()));
            } else {
                hashes.add(BearerTokens.hash(ClientProfile.load(file).contents().getToken()));
            }
        } catch (BadInputException e) {
            LOG.warn("{} vouches for no token: {}", file, e.getMessage());
        }
    }
}
