package tv.tiercast.controller.link;

import static tv.tiercast.runtime.Link.Precedence.AHEAD;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.node.RefusedAgents;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.restore.LostSettings;
import tv.tiercast.controller.site.OutdatedTables;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Echo;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;

/** The agents' links on one loop. It checks who may speak for which site, and sorts messages by shard. */
final class LinkLane implements LinkHandler {
    static final long ALL_SHARDS = -1;

    private static final int MAX_SILENT_TICKS = 100;

    private final Loop loop;
    private final NodeContext node;
    private final LinkGuard guard;
    private final SiteTraffic traffic;
    private final LinkQuota quota;
    private final ProbePort probes;
    private final LostSettings lostSettings;
    private final RefusedAgents refused;
    private final CatalogDesk catalogs;
    private final Map<Integer, ? extends HostedShard> shards;

    /** An old directory would send agents to controllers that are gone, so until then they are told nothing of it. */
    private final BooleanSupplier directoryChecked;

    private final Map<Link, AgentLink> links = new LinkedHashMap<>();
    private final AgentOutbox outbox = new AgentOutbox();
    private final AtomicLong changedShards = new AtomicLong();
    private volatile int linkCount;
    private @Nullable ClusterView announced;
    private boolean nameless;

    LinkLane(
            Loop loop,
            NodeContext node,
            LinkGuard guard,
            SiteTraffic traffic,
            LinkQuota quota,
            ProbePort probes,
            LostSettings lostSettings,
            RefusedAgents refused,
            CatalogDesk catalogs,
            Map<Integer, ? extends HostedShard> shards,
            BooleanSupplier directoryChecked) {
        this.loop = loop;
        this.node = node;
        this.guard = guard;
        this.traffic = traffic;
        this.quota = quota;
        this.probes = probes;
        this.lostSettings = lostSettings;
        this.refused = refused;
        this.catalogs = catalogs;
        this.shards = shards;
        this.directoryChecked = directoryChecked;
        new LinkRounds<>(loop, SiteProtocol.PRESENCE_MS, links.values(), this::beat);
    }

    Loop loop() {
        return loop;
    }

    int linkCount() {
        return linkCount;
    }

    /**
     * Tells the agents that have spoken for these shards at once, and leaves the others to their next beat. Any thread
     * may call it.
     */
    void announceSoon(long shardBits) {
        if (changedShards.getAndUpdate(bits -> bits | shardBits) == 0) {
            loop.execute(() -> {
                long bits = changedShards.getAndSet(0);
                sendPresence(links.values().stream()
                        .filter(agent -> bits == ALL_SHARDS || (agent.shardBits & bits) != 0)
                        .toList());
            });
        }
    }

    /** Shards may share a bit. */
    static long bitOf(int shard) {
        return 1L << (shard % Long.SIZE);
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
        guard.keepInformed(link, Announcements::revocations);
        if (announced != null) {
            agent.nameCatalog(
                    Announcements.network(announced), announced.lineup().version());
        }
        agent.probeKey = probes.issueKey();
        agent.send(
                ControllerFrame.newBuilder().setProbeKey(agent.probeKey).build().toByteArray());
        agent.send(presence(), AHEAD);
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        AgentLink agent = links.get(link);
        if (agent == null || !agent.isOpen()) {
            return;
        }
        agent.silentTicks.set(0);
        try {
            UnreadFrame unread = UnreadFrame.of(frame);
            long nowMs = loop.nowMs();
            AgentFrame parsed = traffic.readRest(unread.rest(), agent.certificate(), nowMs);
            if (parsed.getNowMs() >= agent.agentMs) { // or else a heartbeat has overtaken it
                agent.agentMs = parsed.getNowMs();
                agent.readMs = nowMs;
            }
            if (guard.revoke(parsed.getRevocationsList())) {
                lostSettings.wake();
            }
            if (parsed.getOfAnotherCluster()) {
                refused.add(agent.certificate(), KeptSettings.OF_ANOTHER_CLUSTER);
            }
            if (parsed.hasWantCatalog()) {
                catalogs.onRequest(agent, parsed.getWantCatalog());
            }
            if (parsed.hasCatalog() && lostSettings.onCatalog(parsed.getCatalog(), agent.certificate())) {
                agent.doubts().addAll();
            }
            if (!unread.messages().isEmpty() && parsed.getProtocol() != SiteProtocol.VERSION) {
                agent.refuse(
                        UnreadFrame.siteOf(unread.messages().get(0)),
                        SiteProtocol.mismatch(parsed.getProtocol(), SiteProtocol.VERSION));
            } else {
                route(agent, admitted(agent, unread.messages(), nowMs));
            }
        } catch (BadInputException e) {
            agent.drop(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            agent.drop("it sent a malformed frame: " + e.getMessage());
        }
    }

    @Override
    public void onClose(Link link) {
        AgentLink agent = links.remove(link);
        if (agent != null) {
            agent.onClosed();
            quota.onClosed(link.peer());
            probes.withdraw(agent.probeKey);
            linkCount = links.size();
        }
    }

    /** Parses those that the agent may send. It is told of the others, unless they are only too many. */
    private List<FromSite> admitted(AgentLink agent, List<ByteString> encoded, long nowMs) throws IOException {
        List<FromSite> admitted = new ArrayList<>(encoded.size());
        for (ByteString bytes : encoded) {
            int site = UnreadFrame.siteOf(bytes);
            try {
                FromSite message = traffic.read(bytes, SiteTraffic.accountOf(site, agent, node.fleet()), nowMs);
                if (message == null) {
                    node.counters().count(Counter.MESSAGES_THROTTLED);
                } else if (agent.mayServe(site)) {
                    admitted.add(message);
                } else {
                    String error = "site " + Integer.toUnsignedString(site) + " is outside this agent's certificate";
                    outbox.add(agent, ToSite.newBuilder().setSite(site).setError(error));
                }
            } catch (BadInputException e) {
                outbox.add(agent, ToSite.newBuilder().setSite(site).setError(String.valueOf(e.getMessage())));
            }
        }
        outbox.flush();
        return admitted;
    }

    private void route(AgentLink agent, List<FromSite> messages) {
        ClusterView fleet = node.fleet();
        Int2ObjectMap<List<FromSite>> byShard = new Int2ObjectArrayMap<>();
        boolean urgent = false;
        for (FromSite message : messages) {
            int site = message.getSite();

            if (message.hasFigures()) {
                if (fleet.hasSite(site)) {
                    node.counters().figures().take(site, message.getFigures());
                }
                continue;
            }
            if (message.hasAttach() || (message.hasHello() && message.hasKeptKeys())) {
                if (lostSettings.isOfAnotherCluster(message.getKeptKeys())) {
                    refuse(agent, site, KeptSettings.OF_ANOTHER_CLUSTER);
                    continue;
                }
                takeKept(agent, message, fleet);
                if (lostSettings.needsTrust(site, message.getKeptKeys(), fleet)) {
                    agent.doubts().add(site);
                }
            }
            if (agent.doubts().cover(site)) {
                refuse(agent, site, SealDoubts.CAUSE);
                continue;
            }
            if (nameless) {
                continue;
            }
            if (message.hasClaim() && lostSettings.delays(message, loop.nowMs())) {
                continue;
            }
            if ((message.hasClaim() || message.hasAppend()) && lostSettings.awaitsGeneration()) {
                continue;
            }
            urgent |= agent.isUrgent(message);
            byShard.computeIfAbsent(fleet.shardOf(site), unused -> new ArrayList<>())
                    .add(agent.vouchFor(message));
        }
        for (Int2ObjectMap.Entry<List<FromSite>> batch : byShard.int2ObjectEntrySet()) {
            agent.shardBits |= bitOf(batch.getIntKey());
            HostedShard shard = shards.get(batch.getIntKey());
            if (shard != null) {
                shard.inbox().offer(agent, batch.getValue(), urgent);
            }
        }
    }

    private void refuse(AgentLink agent, int site, String cause) {
        refused.add(agent.certificate(), cause);
        outbox.add(agent, ToSite.newBuilder().setSite(site).setError(cause));
        outbox.flush();
    }

    private void takeKept(AgentLink agent, FromSite message, ClusterView fleet) {
        int site = message.getSite();
        SiteKeys kept = message.getKeptKeys();
        SiteOrigin origin = fleet.originOf(site);
        // Whatever is offered counts as the site's report.
        if (origin.hasUnheard()
                && (message.getMovedAway()
                        || OutdatedTables.isBehind(message, origin.getUnheard().getOpener()))) {
            return;
        }
        // The table that an agent has not read comes with the keys that an earlier one kept.
        boolean unheard = origin.hasUnheard()
                && (kept.hasSealed()
                        || (message.hasAttach() && !message.getAttach().getTableUnread()));
        boolean differs =
                !kept.getSealed().getSettings().equals(fleet.settingsOf(site).toByteString());
        if ((unheard || differs) && !agent.doubts().cover(site)) {
            lostSettings.onSite(site, kept, unheard);
        }
        List<Long> marks = message.hasHello()
                ? message.getHello().getRevokedTokensList()
                : message.getAttach().getRevokedTokensList();
        if (!marks.equals(fleet.settings().getRevokedTokensList())) {
            lostSettings.onRevokedTokens(marks, agent.certificate());
        }
    }

    private void beat(List<AgentLink> due) {
        for (AgentLink agent : due) {
            agent.repeatRefusal();
            if (agent.doubts().areOutdatedBy(node.fleet().settings())) {
                agent.drop("other ticket keys count now, so it is to hand back again");
            }
            if (agent.silentTicks.incrementAndGet() > MAX_SILENT_TICKS) {
                agent.drop("it has been silent for " + MAX_SILENT_TICKS * SiteProtocol.PRESENCE_MS / 1000 + " s");
            }
        }
        sendPresence(due);
    }

    private void sendPresence(List<AgentLink> agents) {
        if (!agents.isEmpty()) {
            announceNetwork();
            byte[] presence = presence();
            long nowMs = loop.nowMs();
            // Two encoded frames in a row read as one.
            agents.forEach(agent -> agent.send(Bytes.concat(presence, echo(agent, nowMs)), AHEAD));
        }
    }

    /** A cluster without a name serves no site. */
    private byte[] presence() {
        return Announcements.presence(node.id(), node.clock().likeliestMs(), nameless ? List.of() : shards.values());
    }

    private static byte[] echo(AgentLink agent, long nowMs) {
        Echo.Builder echo =
                Echo.newBuilder().setAgentMs(agent.agentMs).setHeldMs(agent.agentMs == 0 ? 0 : nowMs - agent.readMs);
        return ControllerFrame.newBuilder()
                .setEcho(echo.setOvertakes(agent.hasBacklog()))
                .build()
                .toByteArray();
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
