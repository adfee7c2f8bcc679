package tv.tiercast.controller.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.node.RefusedAgents;
import tv.tiercast.controller.restore.LostSettings;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Urgency;

/** Where agents connect. Their links get loops of their own, so that TLS and parsing delay no shard. */
public final class SitePort implements LinkHandler {
    private static final int MAX_LANES = 8;

    /** Up to this many links, half of the lanes do, and are woken less often. */
    private static final int FEW_LINKS = 512;

    private final Network network;
    private final ChannelPort channels;
    private final List<LinkLane> lanes = new ArrayList<>();
    private final AtomicInteger accepted = new AtomicInteger();

    /** Starts the lanes; {@code shards} is read from all of them. */
    public SitePort(
            Platform platform,
            NodeContext node,
            LostSettings lostSettings,
            RefusedAgents refused,
            Map<Integer, ? extends HostedShard> shards,
            BooleanSupplier directoryChecked) {
        this.network = platform.network();
        CatalogDesk catalogs = new CatalogDesk(platform.newLoop("catalogs"), node);
        List<Loop> loops = IntStream.range(0, Math.min(MAX_LANES, platform.cores()))
                .mapToObj(i -> platform.newLoop("sites-" + i))
                .toList();
        SiteTraffic traffic = new SiteTraffic(loops.get(0).nowMs());
        LinkQuota quota = new LinkQuota();
        Function<Loop, AgentFrames> reader =
                loop -> new AgentFrames(loop, node, network.guard(), traffic, lostSettings, refused, catalogs, shards);
        Loop datagrams = platform.newLoop("datagrams", Urgency.STORING);
        this.channels = new ChannelPort(platform, datagrams, reader.apply(datagrams), node);
        for (Loop loop : loops) {
            lanes.add(new LinkLane(
                    loop, node, network.guard(), reader.apply(loop), quota, channels, shards, directoryChecked));
        }
    }

    /** Call it once the node knows its fleet. */
    public void listen(Address address) {
        channels.bind(address);
        network.listen(address, this::nextLoop, network.paced(this));
    }

    /** Tells agents what has changed for them, if anything. Any thread may call it. */
    public void onDirectory(@Nullable ClusterView previous, ClusterView next) {
        if (previous == null || Announcements.differ(previous, next)) {
            announce();
        }
    }

    /** Tells all agents the topology, the catalog and the presence. Any thread may call it. */
    public void announce() {
        lanes.forEach(lane -> lane.announceSoon(LinkLane.ALL_SHARDS));
    }

    /** Tells a shard's agents of a change in its presence. Any thread may call it. */
    public void announce(int shard) {
        lanes.forEach(lane -> lane.announceSoon(SiteProtocol.bitOf(shard)));
    }

    public int linkCount() {
        return lanes.stream().mapToInt(LinkLane::linkCount).sum();
    }

    @Override
    public void onOpen(Link link) {
        laneOf(link).onOpen(link);
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        laneOf(link).onFrame(link, frame);
    }

    @Override
    public void onClose(Link link) {
        laneOf(link).onClose(link);
    }

    private Loop nextLoop() {
        int inUse = linkCount() > FEW_LINKS ? lanes.size() : Math.max(1, lanes.size() / 2);
        return lanes.get(Math.floorMod(accepted.getAndIncrement(), inUse)).loop();
    }

    private LinkLane laneOf(Link link) {
        for (LinkLane lane : lanes) {
            if (lane.loop().equals(link.loop())) {
                return lane;
            }
        }
        throw new IllegalStateException("an agent's link runs on a loop that is not a lane's");
    }
}
