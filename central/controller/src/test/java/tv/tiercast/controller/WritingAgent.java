package tv.tiercast.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;

/** A bare agent that writes its site's records, exactly as a test tells it to. It repeats nothing by itself. */
final class WritingAgent implements LinkHandler {
    static final int KBPS = 1_000;

    /** A message, and the controller that sent it. */
    record Heard(int from, ToSite message) {}

    final Machine machine;
    final int site;
    final List<Heard> heard = new ArrayList<>();
    /** As the leader has last dated a receipt. */
    ShardPresence echoed = ShardPresence.getDefaultInstance();

    final SiteSummary.Builder summary = SiteSummary.newBuilder();
    final LinkStates.Builder linkStates = LinkStates.newBuilder();
    SiteGrant grant = SiteGrant.getDefaultInstance();
    DeclaredBudget declared = DeclaredBudget.getDefaultInstance();
    long clockId;

    /** Of the last step that it has made. */
    long version;

    long deliveredVersion;
    long savedRevision;
    boolean answersSurveys = true;
    int protocol = SiteProtocol.VERSION;

    /** Writes to this controller alone, as to a relay. */
    Integer relay;

    private final Map<Long, Ledger> ledgers = new HashMap<>();
    private final TestCluster cluster;
    private final Platform platform;
    private final Loop loop;
    private final BiMap<Integer, Link> links = HashBiMap.create();
    private ShardPresence presence = ShardPresence.getDefaultInstance();
    private long keysVersion;

    /** The owner that this one plays, under its next certificate. */
    WritingAgent renews;

    WritingAgent(TestCluster cluster, int site) {
        this.cluster = cluster;
        this.site = site;
        machine = LinkedAgent.machineIn(cluster.world, SiteSet.ALL);
        platform = machine.boot();
        loop = platform.newLoop("lane");
        for (int id = 0; id < 4; id++) {
            new Redialer(
                    platform.network(),
                    TestCluster.member(id).siteAddress(),
                    loop,
                    1000,
                    platform.network().paced(this));
        }
        loop.every(
                SiteProtocol.ASK_MS,
                MILLISECONDS,
                () -> links.values().forEach(link -> link.send(LinkedAgent.QUESTION)));
        loop.every(250, MILLISECONDS, this::beat);
        cluster.await("a leader", () -> links.size() >= 2 && presence.hasLeader() && links.containsKey(leader()));
        cluster.run(100);
    }

    /** An owner whose delivered opening has this many viewers. */
    static WritingAgent owning(TestCluster cluster, int site, int viewers) {
        WritingAgent agent = new WritingAgent(cluster, site);
        agent.open(viewers);
        return agent;
    }

    void open(int viewers) {
        claim();
        assertThat(store(opening(viewers)).getStoredVersion()).isEqualTo(version);
        deliver();
    }

    int leader() {
        return presence.getLeader();
    }

    int follower() {
        return (leader() + 1) % 3;
    }

    /** The claim of a new clock, for which the newest owner has failed. */
    FromSite.Builder newClaim() {
        clockId = platform.randomLong();
        long epoch = Math.max(
                grant.getOwner().getEpoch(),
                all(ToSite::hasGranted).stream()
                        .mapToLong(message -> message.getGranted().getEpoch())
                        .max()
                        .orElse(0));
        return header().setAttach(Attach.newBuilder()
                        .setViewerAddress((renews == null ? this : renews).machine.name() + ":1")
                        .setReopens(renews != null)
                        .setStandby(true)
                        .setFailedEpoch(epoch))
                .setClaim(SiteClaim.newBuilder()
                        .setOwner(Owner.newBuilder().setClockId(clockId))
                        .setReplacesEpoch(epoch)
                        .setKnownEpoch(epoch)
                        .setKnownVersion(version)
                        .setKnownRevision(declared.getRevision()));
    }

    void claim() {
        FromSite.Builder claim = newClaim();
        for (int tries = 0; tries < 50 && !owns(); tries++) {
            send(claim);
            cluster.run(100);
        }
        assertThat(owns()).as("granted").isTrue();
    }

    boolean owns() {
        return clockId != 0 && grant.getOwner().getClockId() == clockId;
    }

    /** The viewers are numbered from 1, and share ten channels. */
    ChainStep opening(int viewers) {
        SiteRecord.Builder all = SiteRecord.newBuilder()
                .setSite(site)
                .setVersion(1)
                .setOwner(grant.getOwner())
                .setBudget(budget())
                .setConfigVersion(summary.getEntryVersion());
        IntStream.rangeClosed(1, viewers).forEach(viewer -> all.addChanges(joining(viewer, 1 + viewer % 10)));
        Ledger ledger = new Ledger(site);
        ledger.apply(all.build());
        version = Math.max(version + 1, grant.getFirstVersion());
        return Steps.of(ledger.snapshot().toBuilder()
                .setVersion(version)
                .clearNumber()
                .addAllNumber(Collections.nCopies(viewers, version))
                .build());
    }

    static Change.Builder joining(long viewer, int channel) {
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(KBPS)
                .setAddress(BuiltIn.address(channel, 0))
                .setTicket(TicketTerm.newBuilder().setIssuedUs(1L << 50).setExpiresS(1L << 31))
                .setPriority(Priority.STANDARD)
                .setDevice("tv")
                .setRequestKey(viewer)
                .setReason(Reason.REQUESTED);
    }

    SiteRecord.Builder next() {
        return SiteRecord.newBuilder()
                .setSite(site)
                .setParent(version)
                .setVersion(++version)
                .setWallMs(platform.wallMs());
    }

    ChainStep join(long viewer, int channel) {
        return Steps.of(next().addChanges(joining(viewer, channel)).build());
    }

    /** Under the newest revision that it has been sent. */
    Budget budget() {
        return new Declared(declared)
                .asBudget().toBuilder().setBaseKbps(TestCluster.BASE_KBPS).build();
    }

    FromSite.Builder append(ChainStep... steps) {
        return header().setAppend(SiteAppend.newBuilder()
                .setEpoch(grant.getOwner().getEpoch())
                .setClockId(clockId)
                .addAllSteps(Stream.of(steps)
                        .map(this::counted)
                        .map(ChainStep::toByteString)
                        .toList())
                .setDeliveredVersion(deliveredVersion)
                .setSavedRevision(savedRevision)
                .setKnownRevision(declared.getRevision()));
    }

    /** A step that no ledger takes gets the counts of its parent. */
    private ChainStep counted(ChainStep step) {
        Ledger ledger = ledgers.getOrDefault(step.getRecord().getParent(), new Ledger(site));
        try {
            if (!step.hasRecord() || step.getRecord().getVersion() - ledger.version() < 100_000) {
                ledger = Chain.follow(new Ledger(ledger), step);
            }
        } catch (RejectedRecordException expected) {
            // The test means it to be unfit.
        }
        ledgers.put(Steps.versionOf(step), ledger);
        return step.hasCounts() ? step : SiteFacts.of(ledger).countedIn(step);
    }

    /** Sends an append, and waits for its receipt. */
    SiteReceipt store(ChainStep... steps) {
        return ask(append(steps), ToSite::hasReceipt).getReceipt();
    }

    /** Says that all its steps are delivered and saved. */
    SiteReceipt deliver() {
        deliveredVersion = version;
        savedRevision = declared.getRevision();
        return store();
    }

    ToSite ask(FromSite.Builder message, Predicate<ToSite> answer) {
        int before = all(answer).size();
        send(message);
        cluster.await("an answer", () -> all(answer).size() > before);
        return all(answer).get(before);
    }

    List<ToSite> all(Predicate<ToSite> kind) {
        return heard.stream().map(Heard::message).filter(kind).toList();
    }

    List<Integer> sendersOf(Predicate<ToSite> kind) {
        return heard.stream()
                .filter(one -> kind.test(one.message))
                .map(Heard::from)
                .toList();
    }

    FromSite.Builder header() {
        return FromSite.newBuilder()
                .setSite(site)
                .setClockId(clockId)
                .setNowMs(loop.nowMs() & 0xff_ffff_ffffL)
                .setKeysVersion(keysVersion)
                .setRelay(relay != null);
    }

    void send(FromSite.Builder message) {
        sendTo(relay == null ? leader() : relay, message);
    }

    void sendToAll(FromSite.Builder message) {
        (relay == null ? List.copyOf(links.keySet()) : List.of(relay)).forEach(id -> sendTo(id, message));
    }

    void sendTo(int controller, FromSite.Builder message) {
        if (links.containsKey(controller)) {
            links.get(controller)
                    .send(AgentFrame.newBuilder()
                            .setProtocol(protocol)
                            .setNowMs(message.getNowMs())
                            .addMessages(message)
                            .build()
                            .toByteArray());
        }
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] bytes) {
        ControllerFrame frame = LinkedAgent.parse(bytes);
        int controller = frame.getPresence().getController();
        if (frame.getMessagesList().stream().anyMatch(ToSite::hasReceipt)) {
            echoed = frame.getEcho().getShard();
        }
        if (frame.hasPresence() && !link.equals(links.forcePut(controller, link))) {
            sendTo(controller, header().setHello(SiteHello.getDefaultInstance()));
        }
        for (ShardPresence shard : frame.getPresence().getShardsList()) {
            if (shard.getShard() == site % TestCluster.SHARDS && shard.getServed() && shard.getLeader() == controller) {
                presence = shard;
            }
        }
        frame.getMessagesList().forEach(message -> onMessage(links.inverse().get(link), message));
    }

    @Override
    public void onClose(Link link) {
        links.inverse().remove(link);
    }

    private void beat() {
        sendToAll(owns() ? header().setSummary(summary.setKnownRevision(declared.getRevision())) : header());
    }

    private void onMessage(int from, ToSite message) {
        heard.add(new Heard(from, message));
        grant = message.hasGrant() ? message.getGrant() : grant;
        declared = Stream.of(declared, message.getDeclared(), message.getGrant().getDeclared())
                .max(Comparator.comparingLong(DeclaredBudget::getRevision))
                .orElseThrow();
        keysVersion = Math.max(keysVersion, message.getKeys().getVersion());
        summary.setEntryVersion(
                Math.max(summary.getEntryVersion(), message.getEntry().getConfigVersion()));
        if (message.getWantLinkStates() != 0 && answersSurveys) {
            LinkStates.Builder answer = message.getWithoutStates() ? LinkStates.newBuilder() : linkStates;
            sendTo(relay == null ? from : relay, header().setLinkStates(answer.setId(message.getWantLinkStates())));
        }
    }
}
