package tv.tiercast.controller.link;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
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
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Question;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.Loop;

/** Reads agents' frames on one loop, from links or datagrams. It checks who may speak for which site, and sorts messages by shard. */
final class AgentFrames {
    private final Loop loop;
    private final NodeContext node;
    private final LinkGuard guard;
    private final SiteTraffic traffic;
    private final LostSettings lostSettings;
    private final RefusedAgents refused;
    private final CatalogDesk catalogs;
    private final Map<Integer, ? extends HostedShard> shards;
    private final AgentOutbox outbox = new AgentOutbox(null);

    AgentFrames(
            Loop loop,
            NodeContext node,
            LinkGuard guard,
            SiteTraffic traffic,
            LostSettings lostSettings,
            RefusedAgents refused,
            CatalogDesk catalogs,
            Map<Integer, ? extends HostedShard> shards) {
        this.loop = loop;
        this.node = node;
        this.guard = guard;
        this.traffic = traffic;
        this.lostSettings = lostSettings;
        this.refused = refused;
        this.catalogs = catalogs;
        this.shards = shards;
    }

    /** Returns whether a site's quota has paid for it. An agent's link and its datagrams are read on different loops. */
    boolean onFrame(AgentLink agent, byte[] frame, boolean byDatagram) {
        synchronized (agent) {
            return read(agent, frame, byDatagram);
        }
    }

    private boolean read(AgentLink agent, byte[] frame, boolean byDatagram) {
        try {
            UnreadFrame unread = UnreadFrame.of(frame);
            long nowMs = loop.nowMs();
            AgentFrame parsed = traffic.readRest(unread.rest(), agent.certificate(), nowMs);
            agent.onHeard(parsed.getNowMs(), byDatagram, nowMs);
            if (byDatagram || parsed.getHearsNoDatagrams()) {
                agent.hearsNoDatagrams = parsed.getHearsNoDatagrams();
            }
            agent.channel.isLossy = byDatagram ? parsed.getLosesDatagrams() : agent.channel.isLossy;
            if (parsed.getWantsDatagramKeys()) {
                agent.channel.wantsKeys = true;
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
                List<FromSite> admitted = admitted(agent, unread.messages(), nowMs);
                route(agent, admitted);
                if (parsed.hasQuestion()) {
                    answer(agent, parsed.getQuestion(), byDatagram);
                }
                return !admitted.isEmpty();
            }
        } catch (BadInputException e) {
            agent.drop(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            agent.drop("it sent a malformed frame: " + e.getMessage());
        }
        return false;
    }

    /** No shard's loop is needed for it, unless the agent lacks a revision. */
    private void answer(AgentLink agent, Question question, boolean byDatagram) {
        agent.lacksLinks = question.getLacksLinks();
        agent.shardBits = question.getShards() == 0 ? LinkLane.ALL_SHARDS : question.getShards();
        if (agent.hasPassedLastRepeat(question)) {
            repeatRevisions(agent);
        }
        byte[] answer = Announcements.presence(node, shards.values(), agent);
        if (!byDatagram || !agent.channel.send(answer)) {
            agent.send(answer, Link.Precedence.AHEAD);
        }
    }

    /** Returns whether any was due. */
    boolean repeatRevisions(AgentLink agent) {
        Collection<Integer> sites = agent.takeRepeats(loop.nowMs());
        if (!sites.isEmpty()) {
            Multimaps.index(sites, node.fleet()::shardOf).asMap().forEach((number, its) -> {
                HostedShard shard = shards.get(number);
                if (shard != null) {
                    shard.repeatRevisions(agent, its);
                }
            });
        }
        return !sites.isEmpty();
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

            if (message.getHadRevision() != 0) {
                agent.onConfirmed(site, message.getHadRevision());
                continue;
            }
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
            if (fleet.settings().getFoundingDue()) {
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
}
