package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.AppliedBudget;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/**
 * Three replicas of one site that share a ledger and plan next to nothing: every join gets one rate, and every other
 * move is the test's own. A mend puts viewers back where they are.
 */
class ScriptedControllers {
    static final int SITE = 7;
    static final int JOIN_KBPS = 2_500;
    static final int RAISED_KBPS = 4_500;
    static final long BUDGET_KBPS = 1_000_000;

    Ledger ledger = new Ledger(SITE);
    final Measurements measurements = new Measurements();
    final List<SiteRecord> log = new ArrayList<>();
    final List<SiteRequest> settled = new ArrayList<>();
    final List<Mend> mends = new ArrayList<>();
    /** The address of each agent whose claim was let through. */
    final Set<String> grantees = new HashSet<>();

    final List<Address> addresses = new ArrayList<>();

    /** Replicas that neither speak nor listen. */
    final Set<Integer> mute = new HashSet<>();

    List<TicketKey> masters;
    int leader;
    long term = 1;
    int replicas = 3;
    boolean snapshotsOnly;
    ViewerOverrides overrides = ViewerOverrides.getDefaultInstance();
    AppliedBudget appliedBudget = AppliedBudget.getDefaultInstance();
    long keysVersionHeard;
    /** Keys that they can only name, as after a restore. */
    List<Integer> lostKeys = List.of();

    KeyNote keyNote;
    boolean withholding;
    boolean deafToStrangers;
    String replaced = "";
    boolean hadSecondAgent;
    boolean mendsAreStale;
    long staleAgeMs = 6_000;
    /** Without echoes the site has no lease, and never falls back. */
    boolean echoes;

    /** The last time that they heard of the agent's; 0 while they hear it. */
    long echoedMs;

    long echoLagMs;
    long announcedCommitMs;
    boolean served = true;
    boolean grantsClaims = true;
    boolean answersMends = true;
    boolean settlesRequests = true;

    /** Sent to agents that connect from now on. */
    NetworkConfig network = network(120);

    List<Integer> missedFallbacks = List.of();
    Digest lastDigest = Digest.getDefaultInstance();
    SiteSummary summary = SiteSummary.getDefaultInstance();
    List<NodeVitals> vitals = List.of();
    final Set<Refusal> localRefusals = new HashSet<>();
    SiteSnapshot adopted;
    int attaches;
    int mendCopies;

    final Loop loop;
    final LongSupplier wallMs;
    final Map<Link, Integer> replicaOf = new LinkedHashMap<>();
    final Map<Long, Link> linkOfClock = new HashMap<>();
    long ownerHeardMs;
    private final Map<Link, Long> agentMs = new HashMap<>();
    private long firstBidMs;
    private long bidMs;
    long siteMinusOwnMs;

    ScriptedControllers(Platform platform, TicketKey master, List<Address> listen) {
        masters = List.of(master);
        wallMs = platform::wallMs;
        loop = platform.newLoop("controllers");
        for (Address address : listen) {
            addresses.add(platform.network()
                    .listen(address, () -> loop, new Replica(addresses.size()))
                    .address());
        }
        append(SiteRecord.newBuilder().setBudget(Budgets.of(BUDGET_KBPS)));
        loop.every(100, MILLISECONDS, this::announce);
    }

    static ScriptedControllers of(Planning planning, Platform platform, TicketKey master, List<Address> listen) {
        return planning == Planning.AT_SITES
                ? new KeepingControllers(platform, master, listen)
                : new ScriptedControllers(platform, master, listen);
    }

    /** In each of its channels a television's goal is {@link #JOIN_KBPS}. */
    static NetworkConfig network(int channels) {
        NetworkConfig.Builder network = BuiltIn.network(channels).toBuilder();
        network.getChannelsBuilderList().forEach(channel -> channel.setComplexity(0.6));
        network.getPolicyBuilder().clearMinScore().addAllMinScore(List.of(3.8, 3.8, 3.8, 3.8));
        return network.build();
    }

    Planning planning() {
        return Planning.AT_CONTROLLERS;
    }

    /** The agent that was last granted the site. */
    Owner owner() {
        return ledger.owner();
    }

    /** Commits an operator's figure. If the site is over it, its viewers are lowered or parked. */
    void declare(long kbps) {
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setBudget(Budgets.of(kbps)).setWallMs(wallMs.getAsLong());
        List<Integer> channels = IntStream.range(0, ledger.size())
                .mapToObj(ledger::channel)
                .distinct()
                .toList();
        int tierKbps = network.getChannels(0).getTiersList().stream()
                .map(TierConfig::getKbps)
                .reduce((lower, higher) -> (long) higher * channels.size() <= kbps ? higher : lower)
                .orElseThrow();
        for (int slot = 0; slot < ledger.size() && ledger.loadKbps() > kbps; slot++) {
            int toKbps = channels.indexOf(ledger.channel(slot)) < kbps / tierKbps ? tierKbps : 0;
            if (toKbps < ledger.kbps(slot)) {
                record.addChanges(
                        place(ledger.viewer(slot), ledger.channel(slot), toKbps).setReason(Reason.BUDGET));
            }
        }
        commit(record);
        appliedBudget = AppliedBudget.newBuilder()
                .setVersion(ledger.version())
                .setKbps(kbps)
                .build();
    }

    /** Sets a move down on its way. Here it rests on a measurement; at a site that plans, only a cut outlives its owner. */
    void lower(long viewer, int kbps) {
        move(viewer, kbps, 0);
    }

    /** Everyone goes back to {@link #JOIN_KBPS}. A site that plans finds its own reason, and its own time. */
    void endCut(Reason reason) {
        declare(BUDGET_KBPS);
        for (int slot = 0; slot < ledger.size(); slot++) {
            SiteRecord.Builder raise = moveOf(ledger.viewer(slot), JOIN_KBPS);
            raise.getChangesBuilder(0).setReason(reason);
            commit(raise.setOldestMeasurementMs(siteNowMs()));
        }
    }

    void leaveRoomForGroups(int groups) {
        withdrawLowTiers();
        declare((long) groups * JOIN_KBPS);
    }

    /** Makes {@link #JOIN_KBPS} the lowest tier. */
    private void withdrawLowTiers() {
        NetworkConfig.Builder next = network.toBuilder().setVersion(network.getVersion() + 1);
        for (ChannelConfig.Builder channel : next.getChannelsBuilderList()) {
            while (channel.getTiers(0).getKbps() < JOIN_KBPS) {
                channel.removeTiers(0);
            }
        }
        publish(next.build());
    }

    /** Makes {@link #RAISED_KBPS} everyone's goal. */
    void raiseGoals() {
        IntStream.range(0, ledger.size()).forEach(slot -> move(ledger.viewer(slot), RAISED_KBPS, 0));
    }

    /** Puts a fact of the site's into its budget, which a site that plans does by itself. */
    void takeFromSite(UnaryOperator<Budget> fact) {
        commit(SiteRecord.newBuilder().setBudget(fact.apply(ledger.budget())));
    }

    /** The reading that the site counts. */
    long linkKbps() {
        return lastDigest.getLinkCapacityKbps();
    }

    /** Lowers a viewer whose link state calls for it, and returns its rate in the log. */
    int followLine(long viewer) {
        int ceilingKbps = LinkState.ceilingKbps(measurements.link(viewer));
        if (ceilingKbps < kbpsOf(viewer)) {
            move(viewer, ceilingKbps, 0);
        }
        return kbpsOf(viewer);
    }

    int kbpsOf(long viewer) {
        return ledger.kbps(ledger.slotOf(viewer));
    }

    boolean hasFreshStates() {
        return measurements.isFresh(owner().getClockId(), siteNowMs());
    }

    /** Behind the link states that the site has last shown, which a site that plans does only in a record. */
    long oldestMeasurementMs() {
        return lastDigest.getOldestMeasurementMs();
    }

    boolean hasSurveyOfOwner() {
        return lastDigest.getSurveyedVersion() == ledger.version();
    }

    void take(SiteSummary newest) {
        summary = newest;
        missedFallbacks = summary.getMissedCutsList();
        summary.getLocalRefusalsList().forEach(local -> localRefusals.add(local.getRefusal()));
        vitals = summary.getVitalsCount() == 0 ? vitals : summary.getVitalsList();
    }

    long siteNowMs() {
        return loop.nowMs() + siteMinusOwnMs;
    }

    /** Moves a viewer on the strength of a measurement of this age. */
    void move(long viewer, int kbps, long ageMs) {
        commit(moveOf(viewer, kbps).setOldestMeasurementMs(siteNowMs() - ageMs));
    }

    SiteRecord.Builder moveOf(long viewer, int kbps) {
        return SiteRecord.newBuilder().addChanges(place(viewer, ledger.channel(ledger.slotOf(viewer)), kbps));
    }

    void commit(SiteRecord.Builder draft) {
        append(draft);
    }

    private void append(SiteRecord.Builder draft) {
        SiteRecord record = draft.setSite(SITE).setVersion(ledger.version() + 1).build();
        ledger.apply(record);
        log.add(record);
        toOwner(ToSite.newBuilder().addRecords(record));
    }

    /** Commits records so that they reach the owner in one message. */
    void commitTogether(SiteRecord.Builder... drafts) {
        int from = log.size();
        withholding = true;
        List.of(drafts).forEach(this::commit);
        withholding = false;
        toOwner(ToSite.newBuilder().addAllRecords(log.subList(from, log.size())));
    }

    /** An answer to the newest question, from a leader that reads its table. */
    SiteRecord.Builder answering(SiteRecord.Builder draft) {
        Mend question = mends.get(mends.size() - 1);
        return draft.setMendId(question.getId()).setMendsFrom(question.getTableVersion() + 1);
    }

    /** If the site has asked for a mend, it gets one that leaves this viewer on this tier. */
    void mendIfAsked(long viewer, int kbps) {
        if (!mends.isEmpty()) {
            commit(answering(moveOf(viewer, kbps)));
        }
    }

    /** From now on the site may fall back. */
    void allowFallbacks() {
        echoes = true;
        commit(SiteRecord.newBuilder().setConfigVersion(BuiltIn.network(120).getVersion()));
    }

    void toOwner(ToSite.Builder message) {
        toAgent(ledger.owner().getClockId(), message);
    }

    void toAgent(long clockId, ToSite.Builder message) {
        send(linkOfClock.get(clockId), message);
    }

    void publish(NetworkConfig next) {
        network = next;
        replicaOf.keySet().forEach(this::sendCatalog);
    }

    private void sendCatalog(Link link) {
        ControllerFrame.Builder frame = ControllerFrame.newBuilder().setConfig(network);
        frame.getConfigBuilder().getChannelsBuilder(119).getTiersBuilder(0).setInvented(true);
        send(link, frame);
    }

    void announce() {
        replicaOf.keySet().forEach(link -> send(link, ControllerFrame.newBuilder()));
    }

    void onMessage(Link link, FromSite message) {
        mendCopies += message.hasMend() ? 1 : 0;
        if (message.hasAdopt()) {
            adopted = message.getAdopt();
        }
        boolean owner = message.getClockId() == ledger.owner().getClockId();
        keysVersionHeard = owner ? message.getKeysVersion() : keysVersionHeard;
        if (owner && message.hasKeyNote()) {
            keyNote = message.getKeyNote().toBuilder()
                    .setEpoch(ledger.owner().getEpoch())
                    .build();
        }
        if (owner && message.hasDigest()) {
            lastDigest = message.getDigest();
            take(SiteSummary.newBuilder()
                    .setForwarderDown(lastDigest.getForwarderDown())
                    .setSentKbps(lastDigest.getSentKbps())
                    .setLinkKbps(lastDigest.getLinkCapacityKbps())
                    .addAllUntold(lastDigest.getUntoldList())
                    .addAllVitals(lastDigest.getVitalsList())
                    .addAllLocalRefusals(lastDigest.getLocalRefusalsList())
                    .addAllMissedCuts(message.getMissedFallbacksList())
                    .build());
            if (!measurements.accept(message.getClockId(), lastDigest)) {
                send(link, ToSite.newBuilder().setWantFullDigest(true));
            }
        }
        if (replicaOf.get(link) != leader && !message.getRelay()) {
            return;
        }
        linkOfClock.put(message.getClockId(), link);
        if (message.hasAttach()) {
            attaches++;
            attach(link, message, owner);
        } else if (!owner && !deafToStrangers) {
            send(link, ToSite.newBuilder().setFencedBy(ledger.owner()));
        } else if (owner) {
            ownerHeardMs = loop.nowMs();
            siteMinusOwnMs = message.getNowMs() - loop.nowMs();
            if (message.getCatchUp()) {
                send(link, since(message.getHaveVersion()));
            }
            message.getRequestsList().forEach(this::settle);
            if (message.hasMend() && !mends.contains(message.getMend())) {
                mend(message.getMend());
            }
        }
    }

    boolean mayReplace(Owner owner, Attach attach) {
        firstBidMs = firstBidMs <= ownerHeardMs || loop.nowMs() - bidMs > 2_500 ? loop.nowMs() : firstBidMs;
        bidMs = loop.nowMs();
        boolean bidBefore = bidMs - firstBidMs >= 1_000;
        boolean isWellElsewhere =
                attach.getNeverMet() && !summary.getForwarderDown() && loop.nowMs() - ownerHeardMs <= 1_500;
        return grantsClaims
                && (!attach.getStandby()
                        || (attach.getFailedEpoch() >= owner.getEpoch() && !isWellElsewhere)
                        || (loop.nowMs() - ownerHeardMs >= 3_000 && bidBefore));
    }

    Owner.Builder successorOf(Owner owner, FromSite claim) {
        grantees.add(claim.getAttach().getViewerAddress());
        return Owner.newBuilder()
                .setReplaced(replaced)
                .setHadSecondAgent(hadSecondAgent)
                .setFormerAddress(owner.getViewerAddress())
                .setClockId(claim.getClockId())
                .setViewerAddress(claim.getAttach().getViewerAddress());
    }

    void sendWithKeys(Link link, ToSite.Builder message, Owner owner) {
        send(
                link,
                message.setKeys(MasterKeys.forSite(masters, masters.size(), SITE).toBuilder()
                        .addAllKeys(lostKeys.stream()
                                .map(id -> TicketKey.newBuilder().setId(id).build())
                                .toList())
                        .setOverrides(overrides)));
        if (keyNote != null && keyNote.getEpoch() < owner.getEpoch()) {
            send(link, ToSite.newBuilder().setKeyNote(keyNote));
        }
    }

    private void attach(Link link, FromSite message, boolean owner) {
        Attach attach = message.getAttach();
        boolean allowed = mayReplace(ledger.owner(), attach);
        boolean spent = log.stream().anyMatch(record -> record.getOwner().getClockId() == message.getClockId());
        if (!owner && (spent || !allowed)) {
            send(link, ToSite.newBuilder().setFencedBy(ledger.owner()).setAppliedBudget(appliedBudget));
            return;
        }
        if (!owner) {
            ownerHeardMs = loop.nowMs();
            siteMinusOwnMs = message.getNowMs() - loop.nowMs();
            mends.clear();
            long epoch = Math.max(attach.getForwarderEpoch(), ledger.owner().getEpoch()) + 1;
            commit(SiteRecord.newBuilder()
                    .setOwner(successorOf(ledger.owner(), message).setEpoch(epoch)));
        }
        sendWithKeys(link, since(message.getHaveVersion()), ledger.owner());
    }

    private void settle(SiteRequest request) {
        if (request.getSeq() != ledger.throughSeq() + 1 || !settlesRequests) {
            return;
        }
        settled.add(request);
        SiteRecord.Builder record = SiteRecord.newBuilder().setThroughSeq(request.getSeq());
        boolean opensGroup = ledger.groups().find(request.getChannel(), JOIN_KBPS) == Ledger.NONE;
        if (request.getChannel() == 0) {
            record.addChanges(Change.newBuilder()
                    .setViewer(request.getViewer())
                    .setGone(true)
                    .setRequestKey(request.getRequestKey())
                    .setReason(request.getExpired() ? Reason.EXPIRED : Reason.LEFT));
        } else if (onlyRenews(request)) {
            record.addRenewalsBuilder().setViewer(request.getViewer()).setTicket(request.getTicket());
        } else if (opensGroup && ledger.loadKbps() + JOIN_KBPS > ledger.budgetKbps()) {
            record.addRefusals(Refusal.newBuilder()
                    .setViewer(request.getViewer())
                    .setRequestKey(request.getRequestKey())
                    .setReason(Reason.BUDGET));
        } else {
            record.addChanges(place(request.getViewer(), request.getChannel(), JOIN_KBPS)
                    .setReason(Reason.REQUESTED)
                    .setRequestKey(request.getRequestKey())
                    .setPriority(request.getPriority())
                    .setTicket(request.getTicket())
                    .setDevice(request.getDevice()));
        }
        commit(record);
    }

    private boolean onlyRenews(SiteRequest request) {
        int slot = ledger.slotOf(request.getViewer());
        return slot != Ledger.NONE
                && ledger.requestKey(slot) == request.getRequestKey()
                && ledger.priority(slot) == request.getPriority()
                && !ledger.ticket(slot).equals(request.getTicket());
    }

    private void mend(Mend mend) {
        mends.add(mend);
        if (!answersMends) {
            return;
        }
        while (ledger.version() < mend.getAboveVersion()) {
            commit(SiteRecord.newBuilder());
        }
        SiteRecord.Builder record = SiteRecord.newBuilder().setMendId(mend.getId());
        for (int i = 0; i < mend.getViewerCount(); i++) {
            long viewer = mend.getViewer(i);
            if (mendsAreStale && measurements.link(viewer) != 0) {
                record.setOldestMeasurementMs(siteNowMs() - staleAgeMs);
            } else if (ledger.contains(viewer)) {
                int channel = ledger.channel(ledger.slotOf(viewer));
                record.addChanges(place(viewer, channel, channel == mend.getChannel(i) ? mend.getKbps(i) : JOIN_KBPS));
            }
        }
        commit(record);
    }

    private ToSite.Builder since(long version) {
        return snapshotsOnly
                ? ToSite.newBuilder().setSnapshot(ledger.snapshot())
                : ToSite.newBuilder().addAllRecords(log.subList((int) version, log.size()));
    }

    long timeToEcho(Link link) {
        return siteNowMs();
    }

    long timeOfAgentAt(Link link) {
        return agentMs.containsKey(link) ? agentMs.get(link) + loop.nowMs() : 0;
    }

    private static Change.Builder place(long viewer, int channel, int kbps) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(kbps)
                .setAddress(BuiltIn.address(channel, 0))
                .setReason(Reason.OWN_LINK);
    }

    void send(Link link, ToSite.Builder message) {
        if (!withholding && replicaOf.containsKey(link)) {
            send(link, ControllerFrame.newBuilder().addMessages(message.setSite(SITE)));
        }
    }

    private void send(Link link, ControllerFrame.Builder frame) {
        int id = replicaOf.get(link);
        if (mute.contains(id)) {
            return;
        }
        Topology.Builder topology = Topology.newBuilder().setVersion(replicas).setShardCount(1);
        IntStream.range(0, replicas)
                .forEach(each -> topology.addControllers(Topology.Controller.newBuilder()
                        .setId(each)
                        .setSiteAddress(addresses.get(each).toString())
                        .addShards(0)));
        frame.setTopology(topology)
                .setPresence(Presence.newBuilder()
                        .setController(id)
                        .setProtocol(planning().protocol())
                        .setWallMs(wallMs.getAsLong())
                        .addShards(ShardPresence.newBuilder()
                                .setTerm(term)
                                .setLeader(leader)
                                .setCommitMs(announcedCommitMs)
                                .setServed(served)));
        if (echoes) {
            frame.getEchoBuilder().setAgentMs(echoedMs == 0 ? Math.max(0, timeToEcho(link) - echoLagMs) : echoedMs);
        }
        link.send(frame.build().toByteArray());
    }

    private final class Replica implements LinkHandler {
        private final int id;

        Replica(int id) {
            this.id = id;
        }

        @Override
        public void onOpen(Link link) {
            replicaOf.put(link, id);
            sendCatalog(link);
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            try {
                if (!mute.contains(id)) {
                    AgentFrame read = AgentFrame.parseFrom(frame);
                    agentMs.put(link, read.getNowMs() - loop.nowMs());
                    read.getMessagesList().forEach(message -> onMessage(link, message));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void onClose(Link link) {
            replicaOf.remove(link);
        }
    }
}
