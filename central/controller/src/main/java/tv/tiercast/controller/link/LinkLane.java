package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tv.tiercast.runtime.Link.Precedence.AHEAD;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;

/** The agents' links on one loop, and what all of them are told. */
final class LinkLane implements LinkHandler {
    static final long ALL_SHARDS = -1;

    private static final long ROUND_MS = 500;

    /** Nothing tells it when the directory has been checked. */
    private static final long ANNOUNCE_MS = 100;

    private final Loop loop;
    private final NodeContext node;
    private final LinkGuard guard;
    private final AgentFrames frames;
    private final LinkQuota quota;
    private final ChannelPort channels;
    private final Map<Integer, ? extends HostedShard> shards;

    /** An old directory would send agents to controllers that are gone, so until then they are told nothing of it. */
    private final BooleanSupplier directoryChecked;

    private final Map<Link, AgentLink> links = new LinkedHashMap<>();
    private final AtomicLong changedShards = new AtomicLong();
    private volatile int linkCount;
    private @Nullable ClusterView announced;
    private boolean nameless;

    LinkLane(
            Loop loop,
            NodeContext node,
            LinkGuard guard,
            AgentFrames frames,
            LinkQuota quota,
            ChannelPort channels,
            Map<Integer, ? extends HostedShard> shards,
            BooleanSupplier directoryChecked) {
        this.loop = loop;
        this.node = node;
        this.guard = guard;
        this.frames = frames;
        this.quota = quota;
        this.channels = channels;
        this.shards = shards;
        this.directoryChecked = directoryChecked;
        loop.every(ROUND_MS, MILLISECONDS, () -> List.copyOf(links.values()).forEach(this::inspect));
        loop.every(ANNOUNCE_MS, MILLISECONDS, () -> {
            if (!links.isEmpty()) {
                announceNetwork();
            }
        });
    }

    Loop loop() {
        return loop;
    }

    int linkCount() {
        return linkCount;
    }

    /**
     * Tells the agents that ask about these shards, so that they need not poll for a new leader. Any thread
     * may call it.
     */
    void announceSoon(long shardBits) {
        if (changedShards.getAndUpdate(bits -> bits | shardBits) == 0) {
            loop.execute(() -> {
                long bits = changedShards.getAndSet(0);
                if (!links.isEmpty()) {
                    announceNetwork();
                }
                for (AgentLink agent : List.copyOf(links.values())) {
                    if (bits == ALL_SHARDS || (agent.shardBits & bits) != 0) {
                        agent.post(presenceFor(agent));
                    }
                }
            });
        }
    }

    @Override
    public void onOpen(Link link) {
        AgentLink agent = new AgentLink(link, node.counters(), node.fleet().settings());
        if (link.peer().role() != Identity.Role.AGENT) {
            agent.drop("its certificate is not an agent's");
            return;
        }
        if (!quota.admit(link.peer(), node.fleet())) {
            agent.drop(LinkQuota.EXCEEDED);
            return;
        }
        announceNetwork();
        links.put(link, agent);
        linkCount = links.size();
        guard.keepInformed(link, all -> agent.counted(Announcements.revocations(all)));
        if (announced != null) {
            agent.nameCatalog(
                    Announcements.network(announced), announced.lineup().version());
        }
        channels.open(agent);
        agent.send(presenceFor(agent), AHEAD);
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        AgentLink agent = links.get(link);
        if (agent == null || !agent.isOpen()) {
            return;
        }
        agent.silentRounds = 0;
        frames.onFrame(agent, frame, false);
    }

    @Override
    public void onClose(Link link) {
        AgentLink agent = links.remove(link);
        if (agent != null) {
            agent.onClosed();
            quota.onClosed(link.peer());
            linkCount = links.size();
        }
    }

    private void inspect(AgentLink agent) {
        agent.repeatRefusal();
        if (agent.doubts().areOutdatedBy(node.fleet().settings())) {
            agent.drop("other ticket keys count now, so it is to hand back again");
        }
        // Counted in rounds, so that our own pause drops nobody.
        if (++agent.silentRounds > SiteProtocol.DEAD_LINK_MS / ROUND_MS) {
            agent.dropLink("it has been silent for " + SiteProtocol.DEAD_LINK_MS / 1000 + " s");
        }
    }

    private byte[] presenceFor(AgentLink agent) {
        return Announcements.presence(node, shards.values(), agent);
    }

    private void announceNetwork() {
        ClusterView fleet = node.fleet();
        if (nameless && !fleet.settings().getFoundingDue()) {
            // They have had no catalog, and their hellos no answer. Each begins again.
            List.copyOf(links.values()).forEach(AgentLink::close);
        }
        nameless = fleet.settings().getFoundingDue();
        if (!directoryChecked.getAsBoolean()) {
            return;
        }
        ClusterView before = announced;
        announced = fleet;
        if (before == null || (!before.equals(fleet) && Announcements.differ(before, fleet))) {
            byte[] frame = Announcements.network(fleet);
            List.copyOf(links.values())
                    .forEach(agent -> agent.nameCatalog(frame, fleet.lineup().version()));
            shards.values().forEach(HostedShard::onSettingsChanged); // a site's entry follows its catalog's notice
        }
    }
}
