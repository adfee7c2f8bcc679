package tv.tiercast.controller.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.DatagramKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.runtime.SleepWatch;

/**
 * The UDP port of the site port's number, where agents post their small frames. It issues keys for each link, and holds them
 * only in memory. They outlive the link, since a congested uplink that no link survives still passes some datagrams.
 */
final class ChannelPort {
    /** An agent without a link that is silent for so long has gone. */
    private static final long SILENCE_MS = 30_000;

    /** Keys are looked after this often, and an agent is issued new ones no more often. */
    private static final long SWEEP_MS = 250;

    /** The datagrams of one agent for which no site's quota pays. */
    private static final long UNPAID_PER_SECOND = 500;

    private static final long UNPAID_BURST_MS = 2_000;
    private static final byte[] NO_FRAME = {};

    private static final class Keyed {
        final AgentLink agent;
        final SealedChannel channel;
        final Allowance unpaid = new Allowance(UNPAID_PER_SECOND, UNPAID_BURST_MS);
        long heardMs;
        boolean countedAsUnlinked;

        Keyed(AgentLink agent, SealedChannel channel, long nowMs) {
            this.agent = agent;
            this.channel = channel;
            this.heardMs = nowMs;
        }
    }

    private final Platform platform;
    private final Network network;
    private final Loop loop;
    private final AgentFrames frames;
    private final NodeContext node;
    private final LinkQuota unlinked = new LinkQuota();
    private final LossyAgents lossy;
    private final SleepWatch sleepWatch;
    private final HashFunction cookies;
    private final long startMs;
    private final Long2ObjectMap<Keyed> keyed = new Long2ObjectLinkedOpenHashMap<>();
    private volatile @Nullable DatagramPort port;

    ChannelPort(Platform platform, Loop loop, AgentFrames frames, NodeContext node) {
        this.platform = platform;
        this.network = platform.network();
        this.loop = loop;
        this.frames = frames;
        this.node = node;
        this.lossy = new LossyAgents(loop, agent -> agent.channel.hasAddress() && frames.repeatRevisions(agent));
        this.sleepWatch = new SleepWatch(platform, loop);
        this.cookies = Hashing.sipHash24(platform.randomLong(), platform.randomLong());
        this.startMs = loop.nowMs();
        loop.every(SWEEP_MS, MILLISECONDS, () -> sweep(sleepWatch.hasJustWoken()));
    }

    /** Call it before any key is issued. */
    void bind(Address address) {
        port = network.bindForChannels(address, loop, this::onDatagram);
    }

    /** Sends the agent its keys. Any thread may call it. */
    void open(AgentLink agent) {
        loop.execute(() -> issueKeys(agent));
    }

    private void issueKeys(AgentLink agent) {
        byte[] toAgent = randomKey();
        byte[] toController = randomKey();
        long id = platform.randomLong();
        SealedChannel channel = new SealedChannel(id, network.sealer(toAgent), network.sealer(toController));
        keyed.put(id, new Keyed(agent, channel, loop.nowMs()));
        DatagramKeys.Builder keys = DatagramKeys.newBuilder()
                .setId(id)
                .setToAgent(ByteString.copyFrom(toAgent))
                .setToController(ByteString.copyFrom(toController));
        agent.send(ControllerFrame.newBuilder().setDatagramKeys(keys).build().toByteArray());
    }

    private byte[] randomKey() {
        return Bytes.concat(Longs.toByteArray(platform.randomLong()), Longs.toByteArray(platform.randomLong()));
    }

    private void withdraw(Keyed ended) {
        keyed.remove(ended.channel.id());
        ended.agent.channel.way = null;
        if (ended.countedAsUnlinked) {
            unlinked.onClosed(ended.agent.peer());
        }
    }

    private void onDatagram(InetSocketAddress from, byte[] data, int length) {
        if (sleepWatch.hasJustWoken()) {
            sweep(true);
        }
        Keyed sender = SealedChannel.isOne(data, length) ? keyed.get(SealedChannel.idOf(data)) : null;
        SealedChannel.Opened opened =
                sender == null || !mayGoOn(sender.agent) ? null : sender.channel.open(data, length);
        if (sender == null || opened == null) {
            node.counters().count(Counter.DATAGRAMS_REFUSED);
            return;
        }
        sender.heardMs = loop.nowMs();
        if (!sender.unpaid.draw(1, sender.heardMs - startMs)) {
            node.counters().count(Counter.MESSAGES_THROTTLED);
            return;
        }
        follow(sender, from, opened);
        if (frames.onFrame(sender.agent, opened.frame(), true)) {
            sender.unpaid.refund(1);
        }
        if (sender.agent.channel.isLossy) {
            lossy.add(sender.agent);
        }
    }

    private boolean mayGoOn(AgentLink agent) {
        return agent.isOpen() && network.guard().trusts(agent.peer());
    }

    /**
     * Answers go to the newest address that has echoed its cookie. Any other gets only that cookie, in the smallest datagram
     * that there is, so a forged source gains nothing.
     */
    private void follow(Keyed sender, InetSocketAddress from, SealedChannel.Opened opened) {
        AgentChannel.Way way = sender.agent.channel.way;
        if (opened.skipped() < 0 || (way != null && way.to().equals(from))) {
            return;
        }
        DatagramPort back = requireNonNull(port).replyPort();
        long cookie = cookieOf(from, sender.channel.id());
        boolean echoed = opened.cookie() == cookie || inheritsAddress(sender, opened.cookie(), from);
        if (echoed) {
            sender.agent.channel.way = new AgentChannel.Way(sender.channel, back, from);
        }
        back.sendAtOnce(from, sender.channel.seal(echoed ? 0 : cookie, NO_FRAME));
    }

    /** An agent's first cookie is the id of its last keys, which end now. Their address needs no new proof. */
    private boolean inheritsAddress(Keyed sender, long formerId, InetSocketAddress from) {
        Keyed former = keyed.get(formerId);
        if (former == null || former == sender || !former.agent.certificate().equals(sender.agent.certificate())) {
            return false;
        }
        AgentChannel.Way way = former.agent.channel.way;
        withdraw(former);
        former.agent.closeIfUnlinked();
        return way != null && way.to().equals(from);
    }

    private long cookieOf(InetSocketAddress address, long id) {
        long hash = cookies.newHasher()
                .putLong(id)
                .putInt(address.getPort())
                .putBytes(address.getAddress().getAddress())
                .hash()
                .asLong();
        return hash | 1; // 0 stands for none
    }

    private boolean mayOutliveItsLink(Keyed each, long nowMs) {
        each.countedAsUnlinked = each.countedAsUnlinked || unlinked.admit(each.agent.peer(), node.fleet());
        return each.countedAsUnlinked && nowMs - each.heardMs <= SILENCE_MS && mayGoOn(each.agent);
    }

    /** A machine that has slept may be a copy of itself, whose nonces have been used. */
    private void sweep(boolean slept) {
        long nowMs = loop.nowMs();
        List<Keyed> ended = new ArrayList<>();
        for (Keyed each : keyed.values()) {
            AgentLink agent = each.agent;
            if (slept
                    || agent.channel.wantsKeys
                    || !agent.isOpen()
                    || (!agent.isLinked() && !mayOutliveItsLink(each, nowMs))) {
                ended.add(each);
            }
        }
        for (Keyed each : ended) {
            withdraw(each);
            each.agent.channel.wantsKeys = false;
            each.agent.closeIfUnlinked();
            if (each.agent.isOpen()) {
                issueKeys(each.agent);
            }
        }
    }
}
