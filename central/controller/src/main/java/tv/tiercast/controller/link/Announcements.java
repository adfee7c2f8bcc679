package tv.tiercast.controller.link;

import java.util.List;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;

/** What a controller tells agents of itself and of the cluster. */
final class Announcements {
    private Announcements() {}

    /** Of the shards that this agent has asked about. A cluster without a name serves no site. */
    static byte[] presence(NodeContext node, Iterable<? extends HostedShard> shards, AgentLink agent) {
        Echo.Builder echo = agent.echo().setOvertakes(agent.hasBacklog());
        Presence.Builder presence = Presence.newBuilder()
                .setController(node.id())
                .setProtocol(SiteProtocol.VERSION)
                .setWallMs(node.clock().likeliestMs());
        long wanted = node.fleet().settings().getFoundingDue() ? 0 : agent.shardBits;
        for (HostedShard shard : shards) {
            if ((SiteProtocol.bitOf(shard.number()) & wanted) != 0) {
                presence.addShards(shard.presence());
            }
        }
        return ControllerFrame.newBuilder()
                .setPresence(presence)
                .setEcho(echo)
                .build()
                .toByteArray();
    }

    static byte[] revocations(List<String> all) {
        return ControllerFrame.newBuilder().addAllRevocations(all).build().toByteArray();
    }

    /** The topology, and the catalog's notice unless the cluster has yet to get its name. */
    static byte[] network(ClusterView fleet) {
        ControllerFrame.Builder frame = ControllerFrame.newBuilder().setTopology(topology(fleet.directory()));
        return (fleet.settings().getFoundingDue() ? frame : frame.setCatalog(fleet.catalogNotice()))
                .build()
                .toByteArray();
    }

    /** Most edits of the settings change nothing that all agents need to hear. */
    static boolean differ(ClusterView one, ClusterView other) {
        return one.lineup().version() != other.lineup().version()
                || one.settings().getFoundingDue() != other.settings().getFoundingDue()
                || !topology(one.directory())
                        .clearVersion()
                        .build()
                        .equals(topology(other.directory()).clearVersion().build());
    }

    private static Topology.Builder topology(Directory directory) {
        Topology.Builder topology =
                Topology.newBuilder().setVersion(directory.version()).setShardCount(directory.shardCount());
        for (Member member : directory.members()) {
            if (directory.gone().contains(member.id())) {
                continue; // its address may be a newcomer's now
            }
            Topology.Controller.Builder controller = topology.addControllersBuilder()
                    .setId(member.id())
                    .setSiteAddress(member.siteAddress().toString())
                    .setApiAddress(member.apiAddress().toString());
            for (int shard = 0; shard < directory.shardCount(); shard++) {
                if (directory.shards().get(shard).replicas().contains(member.id())) {
                    controller.addShards(shard);
                }
            }
        }
        return topology;
    }
}
