package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.CatalogRequest;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.Presence;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.Survey;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** Three replicas of one site. They keep its chain, and show tests its end and its owner's link states. */
final class ScriptedControllers {
    static final int SITE = 7;
    static final int JOIN_KBPS = 2_500;
    static final int RAISED_KBPS = 4_500;
    static final long BUDGET_KBPS = 1_000_000;

    ChainKeeper keeper = new ChainKeeper(new Ledger(SITE));

    final List<SiteAppend> appends = new ArrayList<>();
    long uplinkKbps = BUDGET_KBPS;
    long commitMs;

    /** What a history would have as the time of the last delivery. */
    long datedWallMs;

    /** So many grants are committed, and lost on their way. */
    int lostGrants;

    private final List<SiteRecord> delivered = new ArrayList<>();
    private long questions;
    private long answeredQuestion;
    Ledger ledger = new Ledger(SITE);
    EndedCut endedCut = EndedCut.getDefaultInstance();
    final Measurements measurements = new Measurements();
    final List<SiteRecord> log = new ArrayList<>();
    final List<SiteRequest> settled = new ArrayList<>();
    /** The address of each agent whose claim was let through. */
    final Set<String> grantees = new HashSet<>();

    final List<Address> addresses = new ArrayList<>();

    /** Replicas that neither speak nor listen. */
    final Set<Integer> mute = new HashSet<>();

    List<TicketKey> masters;
    int leader;
    long term = 1;
    int replicas = 3;
    ViewerOverrides overrides = ViewerOverrides.getDefaultInstance();
    long keysVersionHeard;
    /** Keys that they can only name, as after a restore. */
    List<Integer> lostKeys = List.of();

    KeyNote keyNote;
    boolean withholding;
    boolean deafToStrangers;
    String replaced = "";
    boolean hadSecondAgent;
    /** Without echoes the site has no lease, and never falls back. */
    boolean echoes = true;

    /** The last time that they heard of the agent's; 0 while they hear it. */
    long echoedMs;

    long echoLagMs;

    /** For how long they say that they have held the time that they echo. */
    long echoHeldMs;

    long announcedCommitMs;
    boolean busy;
    long clockAheadMs;
    boolean served = true;
    boolean grantsClaims = true;
    boolean settlesRequests = true;

    /** Sent to agents that connect from now on. */
    NetworkConfig network = network(120);

    List<Integer> missedFallbacks = List.of();
    SiteSummary summary = SiteSummary.getDefaultInstance();
    List<NodeVitals> vitals = List.of();
    final Set<Refusal> localRefusals = new HashSet<>();
    int attaches;
    Attach lastAttach = Attach.getDefaultInstance();

    final Loop loop;
    final LongSupplier wallMs;
    final Map<Link, Integer> replicaOf = new LinkedHashMap<>();
    final Map<Long, Link> linkOfClock = new HashMap<>();
    long ownerHeardMs;
    private final Map<Link, Long> agentMs = new HashMap<>();
    private final Map<ByteString, Document> catalogs = new HashMap<>();
    private Link ownersLink;
    private long firstBidMs;
    private long bidMs;
    long siteMinusOwnMs;

    ScriptedControllers(Platform platform, TicketKey master, List<Address> listen) {
        masters = List.of(master);
        wallMs = platform::wallMs;
        loop = platform.newLoop("controllers");
        for (Address address : listen) {
            addresses.add(platform.network()
                    .listen(address, () -> loop, platform.network().paced(new Replica(addresses.size())))
                    .address());
        }
    }

    /** In each of its channels a television's goal is {@link #JOIN_KBPS}. */
    static NetworkConfig network(int channels) {
        NetworkConfig.Builder network = BuiltIn.network(channels).toBuilder();
        network.getChannelsBuilderList().forEach(channel -> channel.setComplexity(0.6));
        network.getPolicyBuilder().clearMinScore().addAllMinScore(List.of(3.8, 3.8, 3.8, 3.8));
        return network.build();
    }

    void leaveRoomForGroups(int groups) {
        withdrawLowTiers();
        declare((long) groups * JOIN_KBPS);
    }

    /** Makes {@link #JOIN_KBPS} the lowest tier. */
    void withdrawLowTiers() {
        NetworkConfig.Builder next = network.toBuilder().setVersion(network.getVersion() + 1);
        for (ChannelConfig.Builder channel : next.getChannelsBuilderList()) {
            while (channel.getTiers(0).getKbps() < JOIN_KBPS) {
                channel.removeTiers(0);
            }
        }
        publish(next.build());
    }

    int kbpsOf(long viewer) {
        return ledger.kbps(ledger.slotOf(viewer));
    }

    boolean hasFreshStates() {
        return measurements.isFresh(owner().getClockId(), siteNowMs());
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

    void toOwner(ToSite.Builder message) {
        toAgent(ledger.owner().getClockId(), message);
    }

    void toAgent(long clockId, ToSite.Builder message) {
        send(linkOfClock.get(clockId), message);
    }

    private void sendCatalog(Link link) {
        NetworkConfig.Builder catalog = network.toBuilder();
        catalog.getChannelsBuilder(119).getTiersBuilder(0).setInvented(true);
        Document contents = CatalogContents.documentOf(catalog.build());
        catalogs.put(contents.digest(), contents);
        send(link, ControllerFrame.newBuilder().setCatalog(CatalogContents.noticeOf(network.getVersion(), contents)));
    }

    private void answer(Link link, CatalogRequest request) {
        Document base = catalogs.getOrDefault(request.getBase(), Document.EMPTY);
        send(link, CatalogContents.answerWith(catalogs.get(request.getDigest()), base));
    }

    void announce() {
        replicaOf.keySet().forEach(link -> send(link, ControllerFrame.newBuilder()));
    }

    Owner owner() {
        return keeper.granted();
    }

    /** Commits an operator's figure. */
    void declare(long kbps) {
        Declaration cut = Declaration.newBuilder()
                .setSource("operator")
                .setSequence(keeper.declared().revision())
                .setKbps(kbps)
                .build();
        revise(declared -> declared.declare(cut));
    }

    void revise(UnaryOperator<Declared> change) {
        keeper.revise(change);
        replicaOf.keySet().forEach(link -> send(link, standing()));
    }

    void publish(NetworkConfig next) {
        network = next;
        replicaOf.keySet().forEach(this::sendCatalog);
        replicaOf.keySet().forEach(link -> send(link, standing().clearDeclared()));
    }

    void ratePorts(String pattern, int kbps) {
        NetworkConfig.Builder next = network.toBuilder();
        next.setVersion(next.getVersion() + 1).getPolicyBuilder().putPortKbps(pattern, kbps);
        publish(next.build());
    }

    /** Makes {@link #RAISED_KBPS} everyone's goal. */
    void raiseGoals() {
        NetworkConfig.Builder next = network.toBuilder().setVersion(network.getVersion() + 1);
        next.getPolicyBuilder().clearMinScore().addAllMinScore(List.of(4.2, 4.2, 4.2, 4.2));
        publish(next.build());
    }

    long linkKbps() {
        return ledger.budget().getLinkKbps();
    }

    long oldestMeasurementMs() {
        SiteRecord newest = log.get(log.size() - 1);
        assertThat(newest.hasOldestMeasurementMs()).isTrue();
        return newest.getOldestMeasurementMs();
    }

    boolean hasSurveyOfOwner() {
        return summary.getOpen() && hasFreshStates();
    }

    void onMessage(Link link, FromSite message) {
        boolean owner = keeper.isGranted(message.getClockId());
        message.getHello().getLocalRefusalsList().forEach(local -> localRefusals.add(local.getRefusal()));
        if (owner) {
            onOwner(link, message);
        } else if ((message.hasHello() || message.hasSummary()) && !deafToStrangers) {
            send(link, standing().setGranted(owner()));
        }
        if (replicaOf.get(link) != leader && !message.getRelay()) {
            return;
        }
        linkOfClock.put(message.getClockId(), link);
        if (message.hasClaim()) {
            claim(link, message, owner);
        }
        if (message.hasAppend()) {
            appends.add(message.getAppend());
            if (settlesRequests && (owner || !deafToStrangers)) {
                afterACommit(() -> store(link, message.getAppend()));
            }
        }
    }

    private void afterACommit(Runnable apply) {
        if (commitMs == 0) {
            apply.run();
        } else {
            loop.schedule(commitMs, TimeUnit.MILLISECONDS, apply);
        }
    }

    /** Each record that an owner has sent, whether or not it was stored or voided. */
    List<SiteRecord> proposed() {
        return appends.stream()
                .flatMap(append -> Steps.parsed(append.getStepsList()).stream())
                .filter(ChainStep::hasRecord)
                .map(ChainStep::getRecord)
                .distinct()
                .toList();
    }

    /** A rebuild for each append would take too long, so it is kept for those that do more than extend the chain. */
    private void followEnd(SiteAppend append) {
        for (ChainStep step : Steps.parsed(append.getStepsList())) {
            if (step.hasRecord()
                    && step.getRecord().getParent() == ledger.version()
                    && Steps.versionOf(step) <= keeper.end().version()) {
                ledger = Chain.follow(ledger, step);
            }
        }
        if (!SiteFacts.of(ledger).equals(keeper.end())) {
            ledger = keeper.chain().end();
        }
    }

    private void store(Link link, SiteAppend append) {
        long storedVersion = keeper.end().version();
        SiteReceipt receipt = keeper.append(append, (stored, lateWallMs, before) -> {
            ChainStep step = Steps.parse(stored.bytes());
            delivered.add(step.hasOpening() ? requestsKeptBy(step.getOpening()) : step.getRecord());
            datedWallMs = Steps.dated(step.getRecord(), lateWallMs).getWallMs();
            endedCut = step.hasEndedCut() ? step.getEndedCut() : endedCut;
        });
        send(link, ToSite.newBuilder().setReceipt(receipt));
        followEnd(append);
        log.clear();
        log.addAll(delivered);
        keeper.tail().forEach(step -> log.add(Steps.parse(step.bytes()).getRecord()));
        log.stream().filter(record -> record.getVersion() > storedVersion).forEach(this::noteRequests);
    }

    /** A record of the requests that an opening has and the delivered records have not. */
    private SiteRecord requestsKeptBy(SiteSnapshot opening) {
        Map<Long, Long> keys = new HashMap<>();
        delivered.stream()
                .flatMap(record -> record.getChangesList().stream())
                .filter(change -> change.getRequestKey() != 0)
                .forEach(change -> keys.put(change.getViewer(), change.getRequestKey()));
        Ledger opened = Ledger.fromSnapshot(opening);
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(opened.version()).setOwner(opened.owner());
        for (int slot = 0; slot < opened.size(); slot++) {
            if (opened.requestKey(slot) != keys.getOrDefault(opened.viewer(slot), 0L)) {
                record.addChangesBuilder().setViewer(opened.viewer(slot)).setRequestKey(opened.requestKey(slot));
            }
        }
        return record.build();
    }

    /** As far as their record shows them. A measured request's link carries at least the tier that it got. */
    private void noteRequests(SiteRecord record) {
        record.getChangesList().stream()
                .filter(change -> change.getRequestKey() != 0)
                .forEach(change -> settled.add(SiteRequest.newBuilder()
                        .setViewer(change.getViewer())
                        .setPriority(change.getPriority())
                        .setLink(record.hasOldestMeasurementMs() ? LinkState.of(change.getKbps(), 0) : LinkState.NONE)
                        .build()));
    }

    private void onOwner(Link link, FromSite message) {
        ownerHeardMs = loop.nowMs();
        ownersLink = replicaOf.get(link) == leader ? link : ownersLink;
        siteMinusOwnMs = message.getNowMs() - loop.nowMs();
        keysVersionHeard = message.getKeysVersion();
        if (message.hasHello()) {
            attaches += replicaOf.get(link) == leader ? 1 : 0;
            sendWithKeys(link, standing().setGranted(owner()), owner());
        }
        if (message.hasKeyNote()) {
            keyNote = message.getKeyNote().toBuilder()
                    .setEpoch(owner().getEpoch())
                    .build();
        }
        if (message.hasSummary()) {
            take(message.getSummary());
            boolean behind = summary.getKnownRevision() < keeper.declared().revision()
                    || summary.getEntryVersion() < network.getVersion();
            send(link, (behind ? standing() : ToSite.newBuilder()).setWantLinkStates(++questions));
            surveyUntilNextSummary(link, questions);
        }
        // An answer can come long after newer ones, on a connection that a partition had stalled.
        if (message.getLinkStates().getId() > answeredQuestion) {
            LinkStates states = message.getLinkStates();
            answeredQuestion = states.getId();
            measurements.accept(
                    message.getClockId(),
                    Survey.newBuilder()
                            .setFull(true)
                            .setOldestMeasurementMs(message.getNowMs())
                            .addAllViewer(states.getViewerList())
                            .addAllLink(states.getLinkList())
                            .build());
        }
    }

    /** An owner surveys in each period, though it sends a summary only in every fourth. */
    private void surveyUntilNextSummary(Link link, long last) {
        loop.schedule(SiteProtocol.SUMMARY_MS + 1, TimeUnit.MILLISECONDS, () -> {
            if (questions == last) {
                send(link, ToSite.newBuilder().setWantLinkStates(++questions));
                surveyUntilNextSummary(link, questions);
            }
        });
    }

    private ToSite.Builder standing() {
        ToSite.Builder message = ToSite.newBuilder();
        message.getEntryBuilder()
                .setConfigVersion(network.getVersion())
                .setParkingAllowedIn(network.getVersion())
                .getConfigBuilder()
                .setUplinkKbps(uplinkKbps)
                .setTvShare(1);
        return served ? message.setDeclared(keeper.declared().message()) : message;
    }

    private void claim(Link link, FromSite message, boolean owner) {
        attaches++;
        lastAttach = message.getAttach();
        if (!mayReplace(keeper.granted(), message.getAttach()) && !owner) {
            send(link, ToSite.newBuilder().setGranted(keeper.granted()));
            return;
        }
        SiteClaim claim = message.getClaim().toBuilder()
                .setOwner(successorOf(keeper.granted(), message))
                .build();
        SiteGrant grant = keeper.claim(claim, wallMs.getAsLong());
        ownerHeardMs = loop.nowMs();
        if (lostGrants-- <= 0) {
            sendWithKeys(link, standing().setGrant(grant), grant.getOwner());
        }
        if (!deafToStrangers) {
            replicaOf.keySet().forEach(each -> send(each, ToSite.newBuilder().setGranted(grant.getOwner())));
        }
    }

    boolean mayReplace(Owner owner, Attach attach) {
        firstBidMs = firstBidMs <= ownerHeardMs || loop.nowMs() - bidMs > 2_500 ? loop.nowMs() : firstBidMs;
        bidMs = loop.nowMs();
        boolean hungUp = attach.getLostForwarder() && ownersLink != null && !replicaOf.containsKey(ownersLink);
        boolean bidBefore = bidMs - firstBidMs >= (hungUp ? 750 : 1_000);
        boolean isWellElsewhere =
                attach.getNeverMet() && !summary.getForwarderDown() && loop.nowMs() - ownerHeardMs <= 1_500;
        return grantsClaims
                && (!attach.getStandby()
                        || (attach.getFailedEpoch() >= owner.getEpoch() && !isWellElsewhere)
                        || (loop.nowMs() - ownerHeardMs >= (hungUp ? 1_000 : 3_000) && bidBefore));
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

    long timeOfAgentAt(Link link) {
        return agentMs.containsKey(link) ? agentMs.get(link) + loop.nowMs() : 0;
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
                        .setProtocol(SiteProtocol.VERSION)
                        .setWallMs(wallMs.getAsLong() + clockAheadMs)
                        .addShards(ShardPresence.newBuilder()
                                .setTerm(term)
                                .setLeader(leader)
                                .setCommitMs(announcedCommitMs)
                                .setBusy(busy)
                                .setServed(served)));
        if (echoes) {
            frame.getEchoBuilder()
                    .setControllerMs(loop.nowMs())
                    .setHeldMs(echoHeldMs)
                    .setAgentMs(echoedMs == 0 ? Math.max(0, timeOfAgentAt(link) - echoLagMs) : echoedMs);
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
                    if (read.hasQuestion()) {
                        ownerHeardMs = link.equals(ownersLink) ? loop.nowMs() : ownerHeardMs;
                        send(link, ControllerFrame.newBuilder());
                    }
                    if (read.hasWantCatalog()) {
                        answer(link, read.getWantCatalog());
                    }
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
