package tv.tiercast.controller;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.runtime.Address;

/**
 * How one controller runs.
 *
 * @param siteListen where to accept agents' links; null for this member's site address. Port 0 stands
 *     for the port of that address.
 * @param foundingKey the cluster's first ticket key, if the key folder has it
 */
public record ControllerSettings(
        ClusterSettings cluster,
        @Nullable Address siteListen,
        QueryHandler queries,
        @Nullable TicketKey foundingKey) {

    public ControllerSettings(ClusterSettings cluster, @Nullable Address siteListen, QueryHandler queries) {
        this(cluster, siteListen, queries, null);
    }
}
