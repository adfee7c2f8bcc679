package tv.tiercast.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.protocol.CatalogFetcher;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Question;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** An agent's links to the controllers. It only asks for signs of life by itself, and sends everything to all of them. */
class LinkedAgent implements LinkHandler {
    static final byte[] QUESTION = AgentFrame.newBuilder()
            .setQuestion(Question.getDefaultInstance())
            .build()
            .toByteArray();

    final Machine machine;
    final int site;
    final Loop loop;
    final Platform platform;
    final Map<Integer, Link> links = new TreeMap<>();
    final List<ToSite> received = new ArrayList<>();
    ShardPresence presence = ShardPresence.getDefaultInstance();
    NetworkConfig catalog = NetworkConfig.getDefaultInstance();
    int topologiesHeard;
    private final CatalogFetcher<Link> fetcher;

    LinkedAgent(Machine machine, int site) {
        this.site = site;
        this.machine = machine;
        this.platform = machine.boot();
        this.loop = platform.newLoop("lane");
        this.fetcher = new CatalogFetcher<>(loop, loop, new CatalogFetcher.Listener<>() {
            @Override
            public void ask(Link link, CatalogRequest request) {
                link.send(
                        AgentFrame.newBuilder().setWantCatalog(request).build().toByteArray());
            }

            @Override
            public void onCatalog(Link link, CatalogNotice notice, NetworkConfig named) {
                catalog = named;
            }

            @Override
            public void onMessage(Link link, ToSite message) {
                LinkedAgent.this.onMessage(message);
            }
        });
        for (int id = 0; id < 4; id++) {
            new Redialer(platform.network(), TestCluster.member(id).siteAddress(), loop, 4000, this);
        }
        loop.every(SiteProtocol.ASK_MS, MILLISECONDS, () -> sendBytes(QUESTION));
    }

    static Machine machineIn(World world, SiteSet certified) {
        String name = "agent-" + world.machines().size();
        return world.machine(name, new Identity(Identity.Role.AGENT, name, certified));
    }

    int leader() {
        return presence.getLeader();
    }

    void send(FromSite.Builder message) {
        sendBytes(AgentFrame.newBuilder()
                .setProtocol(SiteProtocol.VERSION)
                .setNowMs(nowMs())
                .addMessages(message)
                .build()
                .toByteArray());
    }

    void sendBytes(byte[] frame) {
        links.values().forEach(link -> link.send(frame));
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] bytes) {
        ControllerFrame frame = parse(bytes);
        fetcher.onFrame(link, frame);
        topologiesHeard += frame.hasTopology() ? 1 : 0;
        if (frame.hasPresence()) {
            links.put(frame.getPresence().getController(), link);
        }
        for (ShardPresence shard : frame.getPresence().getShardsList()) {
            if (shard.getShard() == site % TestCluster.SHARDS
                    && shard.hasLeader()
                    && shard.getTerm() > presence.getTerm()) {
                presence = shard;
            }
        }
        frame.getMessagesList().forEach(message -> fetcher.onMessage(link, message));
    }

    @Override
    public void onClose(Link link) {
        links.values().remove(link);
        fetcher.onClose(link);
    }

    static ControllerFrame parse(byte[] bytes) {
        try {
            return ControllerFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    public long nowMs() {
        return loop.nowMs() & 0xff_ffff_ffffL;
    }

    void onMessage(ToSite message) {
        received.add(message);
    }
}
