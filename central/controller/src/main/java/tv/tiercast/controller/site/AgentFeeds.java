package tv.tiercast.controller.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/** The agents that speak to this replica for one site, and what each has been sent. */
final class AgentFeeds {
    /** An idle owner's summaries renew it. */
    static final long RELAY_MS = 3 * SiteProtocol.IDLE_SUMMARY_MS / 2;

    private static final int MAX_LINKS = 16;

    /** A grant with a ledger is repeated no faster than a link of 8 Mbit/s carries it. */
    private static final int GRANT_BYTES_PER_MS = 1_000;

    private static final class Agent {
        final AgentLink link;
        long clockId;

        /** Of its last claim. An owner that opens its site again goes on sending summaries under its old one. */
        long claimClockId;

        long relayUntilMs = Long.MIN_VALUE;
        long grantAgainMs = Long.MIN_VALUE;
        long sentEntry;
        long sentRevision;
        long sentEpoch;
        long sentKeys;

        /** Of the ports table that it has or has been sent; negative until it has said. */
        long portsVersion = -1;

        boolean askedForPorts;

        /** What its table was planned under; 0 until it has said. After a loss, the log does not know. */
        long tableConfigVersion;

        /** It has been sent one, and has not yet spoken as the owner. */
        boolean lacksGrant;

        Agent(AgentLink link) {
            this.link = link;
            forget();
        }

        boolean isReadingGrant() {
            return lacksGrant && link.hasBacklog() && link.isSpeaking();
        }

        void forget() {
            sentEntry = -1;
            sentRevision = -1;
            sentEpoch = -1;
            sentKeys = -1;
        }
    }

    private final SiteLog log;
    private final SiteHost host;
    private final LostDeclarations lost;
    private final List<Agent> agents = new ArrayList<>(2);
    private final KeyNotes keyNotes = new KeyNotes();

    AgentFeeds(SiteLog log, SiteHost host, LostDeclarations lost) {
        this.lost = lost;
        this.log = log;
        this.host = host;
    }

    /** Answers with whatever the message shows its sender to lack. */
    void onMessage(AgentLink link, FromSite message) {
        Agent agent = agentOn(link);
        agent.clockId = message.getClockId();
        if (message.hasClaim() && agent.claimClockId != message.getClockId()) {
            agent.claimClockId = message.getClockId();
            agent.grantAgainMs = Long.MIN_VALUE;
            agent.lacksGrant = false;
        }
        agent.lacksGrant &= !(message.hasSummary() && message.getClockId() == agent.claimClockId);
        if (message.getRelay()) {
            agent.relayUntilMs = host.nowMs() + RELAY_MS;
        }
        if (message.hasKeyNote() && owns(agent)) {
            keyNotes.take(message.getKeyNote(), log.keeper().granted().getEpoch());
        }
        if (message.hasHello() || message.hasClaim()) {
            agent.tableConfigVersion = message.getTableTerms().getConfigVersion();
            // Claims are repeated while a table is on its way.
            agent.portsVersion = Math.max(message.getPortsVersion(), message.hasHello() ? 0 : agent.portsVersion);
            agent.askedForPorts &= !message.hasHello();
        }
        if (message.hasHello()) {
            agent.forget();
        } else if (message.hasSummary()) {
            agent.sentEntry = Math.min(agent.sentEntry, message.getSummary().getEntryVersion());
            agent.sentRevision =
                    Math.min(agent.sentRevision, message.getSummary().getKnownRevision());
            agent.sentKeys = Math.min(agent.sentKeys, message.getKeysVersion());
            agent.sentEpoch = owns(agent) ? agent.sentEpoch : -1;
        }
        push(agent);
    }

    /** A snapshot has replaced the site. Its standby would not speak again for long. */
    void inherit(AgentFeeds former) {
        agents.addAll(former.agents);
    }

    void push() {
        for (int i = 0; i < agents.size(); i++) {
            push(agents.get(i));
        }
    }

    void repeatRevision(AgentLink link) {
        Agent agent = agentOn(link);
        agent.sentRevision = -1;
        push(agent);
    }

    void send(SiteGrant grant) {
        for (Agent agent : agents) {
            boolean onItsWay = host.nowMs() < agent.grantAgainMs || agent.isReadingGrant();
            if (agent.claimClockId == grant.getAsker() && looksToUs(agent) && !onItsWay) {
                agent.grantAgainMs = host.nowMs() + grant.getSerializedSize() / GRANT_BYTES_PER_MS;
                agent.clockId = grant.getAsker();
                agent.lacksGrant = true;
                agent.forget();
                ToSite.Builder message = newsFor(agent, host.node().fleet()).setGrant(grant);
                if (owns(agent)) {
                    addInheritance(agent, message);
                }
                host.node().counters().add(Counter.SNAPSHOTS_SENT, grant.hasChain() ? 1 : 0);
                host.outbox().add(agent.link, message);
            }
        }
    }

    /** Whether the owner is in touch, and cannot yet speak as the owner because a thin path is still carrying its grant. */
    boolean isGrantOnItsWay() {
        for (Agent agent : agents) {
            if (agent.isReadingGrant() && log.keeper().isGranted(agent.claimClockId)) {
                return true;
            }
        }
        return false;
    }

    void send(SiteReceipt receipt) {
        for (Agent agent : agents) {
            if (agent.clockId == receipt.getAsker() && looksToUs(agent)) {
                host.outbox().post(agent.link, toSite().setReceipt(receipt));
            }
        }
    }

    /** For what the log does not hold, so that a relay would not send it by itself. */
    void reply(MessageOrigin origin, ToSite.Builder message) {
        message.setSite(log.site());
        if (origin.link() != null && message.hasReceipt()) {
            host.outbox().post(origin.link(), message);
        } else if (origin.link() != null) {
            host.outbox().add(origin.link(), message);
        } else {
            host.tell(origin.passedOnBy(), PeerMessage.newBuilder().setPassBack(message));
        }
    }

    /** Takes such a reply of the leader's. */
    void onPassBack(ToSite message) {
        for (Agent agent : agents) {
            if (host.nowMs() < agent.relayUntilMs) {
                host.outbox().add(agent.link, message.toByteString());
            }
        }
    }

    private void push(Agent agent) {
        ClusterView fleet = host.node().fleet();
        if (lacksDeclared(agent, fleet)) {
            // By itself, so that it fits a datagram.
            host.outbox().post(agent.link, addDeclared(agent, toSite()));
        }
        if (lacksGranted(agent)
                || lacksEntry(agent, fleet)
                || lacksKeys(agent, fleet)
                || lacksPorts(agent)
                || hasLostPorts(agent, fleet)) {
            host.outbox().add(agent.link, newsFor(agent, fleet));
        }
    }

    private ToSite.Builder newsFor(Agent agent, ClusterView fleet) {
        ToSite.Builder news = toSite();
        if (lacksGranted(agent)) {
            agent.sentEpoch =
                    news.setGranted(log.keeper().granted()).getGranted().getEpoch();
        }
        if (lacksDeclared(agent, fleet)) {
            addDeclared(agent, news);
        }
        if (lacksEntry(agent, fleet)) {
            agent.sentEntry = fleet.lineup().version();
            news.setEntry(fleet.entryOf(log.site()));
            long allowedIn = news.getEntry().getParkingAllowedIn();
            if (plannedUnder(agent).anyMatch(version -> version < allowedIn)) {
                fleet.wantedAt(log.site())
                        .exactly(allowedIn)
                        .ifPresent(config -> news.addEarlierCatalogs(fleet.nameOf(config, log.site())));
            }
        }
        if (lacksKeys(agent, fleet)) {
            agent.sentKeys = fleet.keysVersion(log.site());
            news.setKeys(fleet.keysOf(log.site()));
        }
        if (lacksPorts(agent)) {
            agent.portsVersion = log.ports().getVersion();
            news.setPorts(log.ports());
        } else if (hasLostPorts(agent, fleet)) {
            agent.askedForPorts = true;
            news.setWantPorts(true);
        }
        return news;
    }

    private ToSite.Builder addDeclared(Agent agent, ToSite.Builder news) {
        agent.sentRevision = log.declared().revision();
        agent.link.awaitConfirmation(log.site(), agent.sentRevision);
        return news.setDeclared(log.declared().message());
    }

    private boolean lacksPorts(Agent agent) {
        return agent.portsVersion >= 0 && agent.portsVersion < log.ports().getVersion() && looksToUs(agent);
    }

    private boolean hasLostPorts(Agent agent, ClusterView fleet) {
        return !agent.askedForPorts && log.hasLostPorts(agent.portsVersion, fleet) && looksToUs(agent);
    }

    private boolean lacksGranted(Agent agent) {
        return agent.sentEpoch != log.keeper().granted().getEpoch();
    }

    private boolean lacksDeclared(Agent agent, ClusterView fleet) {
        return agent.sentRevision != log.declared().revision()
                && host.isServed()
                && lost.toTakeBack().isEmpty()
                && !log.awaitsClaim(fleet)
                && !host.node().awaitsGeneration(fleet);
    }

    private boolean lacksEntry(Agent agent, ClusterView fleet) {
        long version = fleet.lineup().version();
        return agent.sentEntry != version && agent.link.configVersion() == version && !log.awaitsClaim(fleet);
    }

    private boolean lacksKeys(Agent agent, ClusterView fleet) {
        return owns(agent) && agent.sentKeys != fleet.keysVersion(log.site()) && !log.awaitsClaim(fleet);
    }

    private void addInheritance(Agent agent, ToSite.Builder message) {
        Optional.ofNullable(keyNotes.before(log.keeper().granted().getEpoch())).ifPresent(message::setKeyNote);
        ClusterView fleet = host.node().fleet();
        SiteTerms.Wanted wanted = fleet.wantedAt(log.site());
        plannedUnder(agent)
                .flatMap(version -> wanted.earlierFor(version).stream())
                .distinct()
                .forEach(config -> message.addEarlierCatalogs(fleet.nameOf(config, log.site())));
    }

    /** The versions of the configuration under which the site's viewers may have got their tiers. */
    private Stream<Long> plannedUnder(Agent agent) {
        return Stream.concat(
                Stream.of(log.delivered(), log.stored())
                        .filter(facts -> facts.viewers() > 0)
                        .map(SiteFacts::configVersion),
                Stream.of(agent.tableConfigVersion).filter(version -> version > 0));
    }

    private boolean owns(Agent agent) {
        return log.keeper().isGranted(agent.clockId);
    }

    private boolean looksToUs(Agent agent) {
        return agent.link.isOpen() && (host.isLeading() || host.nowMs() < agent.relayUntilMs);
    }

    private Agent agentOn(AgentLink link) {
        for (Agent agent : agents) {
            if (agent.link.equals(link)) {
                return agent;
            }
        }
        agents.removeIf(agent -> !agent.link.isOpen());
        if (agents.size() == MAX_LINKS) {
            agents.remove(0);
        }
        Agent added = new Agent(link);
        agents.add(added);
        return added;
    }

    private ToSite.Builder toSite() {
        return ToSite.newBuilder().setSite(log.site());
    }
}
