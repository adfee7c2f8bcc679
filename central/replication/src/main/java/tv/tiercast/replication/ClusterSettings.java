package tv.tiercast.replication;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;

/**
 * How one controller takes part in its cluster.
 *
 * @param listen where to accept other controllers' links; null for this member's peer address, and
 *     port 0 for that address's port
 * @param peers peer addresses of other controllers. An empty folder gets its directory
 *     from them, and any other compares its own with theirs.
 * @param routes from an advertised address to the one to dial in its place
 */
public record ClusterSettings(
        int id, Path folder, @Nullable Address listen, List<Address> peers, Map<Address, Address> routes) {

    public ClusterSettings {
        peers = List.copyOf(peers);
        routes = Map.copyOf(routes);
    }

    public static ClusterSettings of(int id, Path folder) {
        return new ClusterSettings(id, folder, null, List.of(), Map.of());
    }
}
