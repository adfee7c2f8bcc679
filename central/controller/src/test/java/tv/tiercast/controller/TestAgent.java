package tv.tiercast.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** A bare agent of one site. It tells every controller everything, and a test may set how it misbehaves. */
class TestAgent implements LinkHandler {
    private static final int FAST_LINK = LinkState.of(LinkState.NO_CEILING, 0);

    final Machine machine;
    final long clockId;
    final List<ToSite> received = new ArrayList<>();
    final List<SiteRecord> records = new ArrayList<>();
    Ledger ledger;
    ShardPresence presence = ShardPresence.getDefaultInstance();
    boolean installs = true;
    long installedVersion;
    long lateMs;
    long keysVersion;
    int topologiesHeard;
    NetworkConfig catalog = NetworkConfig.getDefaultInstance();
    NodeVitals vitals = NodeVitals.newBuilder().setRole("agent").build();
    boolean keepsKeys = true;
    Priority priority = Priority.STANDARD;
    boolean measures = true;
    boolean offersLedger = true;
    boolean relays;
    boolean standby;
    String address = "here:1";
    boolean tableUnread;
    boolean restsOnDisk;
    boolean keepsCatalog;

    Long capacityKbps;
    /** What else its digests say of the link. */
    Digest aboutLink = Digest.getDefaultInstance();

    FallbackNotice fallback;

    final int site;
    final Loop loop;
    final Platform platform;
    final Map<Integer, Link> links = new TreeMap<>();
    private final Map<Long, Integer> linkStates = new LinkedHashMap<>();
    final List<SiteRequest> requests = new ArrayList<>();
    private long digestSeq;
    private boolean fenced;

    TestAgent(World world, int site, SiteSet certified) {
        this(machineIn(world, certified), site);
    }

    TestAgent(Machine machine, int site) {
        this.site = site;
        this.ledger = new Ledger(site);
        this.machine = machine;
        this.platform = machine.boot();
        this.clockId = platform.randomLong();
        this.loop = platform.newLoop("lane");
        for (int id = 0; id < 4; id++) {
            new Redialer(platform.network(), TestCluster.member(id).siteAddress(), loop, 1000, this);
        }
        loop.every(250, MILLISECONDS, this::beat);
    }

    static Machine machineIn(World world, SiteSet certified) {
        String name = "agent-" + world.machines().size();
        return world.machine(name, new Identity(Identity.Role.AGENT, name, certified));
    }

    /** Kills it, and starts another with its certificate and address. */
    TestAgent restarted() {
        machine.kill();
        TestAgent again = anotherOn(machine);
        again.address = address;
        return again;
    }

    TestAgent anotherOn(Machine same) {
        return new TestAgent(same, site);
    }

    boolean owns() {
        return !fenced && ledger.owner().getClockId() == clockId;
    }

    /** The newest budget that it has been sent, whether or not it installs that. */
    long heardKbps() {
        return ledger.budgetKbps();
    }

    int leader() {
        return presence.getLeader();
    }

    void request(long viewer, int channel) {
        linkStates.put(viewer, FAST_LINK);
        SiteRequest request = SiteRequest.newBuilder()
                .setSeq(requests.size() + 1)
                .setViewer(viewer)
                .setRequestKey(requests.size() + 1)
                .setChannel(channel)
                .setPriority(priority)
                .setDevice("tv")
                .setLink(FAST_LINK)
                .setOldestMeasurementMs(nowMs())
                .build();
        requests.add(request);
        onAsked(request);
    }

    void onAsked(SiteRequest request) {
        send(header().addRequests(request));
    }

    void setCeiling(long viewer, int kbps) {
        linkStates.put(viewer, LinkState.of(kbps, 0));
    }

    /** Sends a digest and every unsettled request, or a claim. */
    void beat() {
        if (!owns()) {
            send(fenced ? header() : claim());
            return;
        }
        Digest.Builder digest = survey();
        if (vitals != null) {
            digest.addVitals(vitals);
        }
        digest.mergeFrom(aboutLink);
        if (capacityKbps != null) {
            digest.setLinkCapacityKbps(capacityKbps);
        }
        int settled = (int) Math.max(0, Math.min(ledger.throughSeq(), requests.size()));
        send(header().setDigest(digest).addAllRequests(requests.subList(settled, requests.size())));
    }

    Digest.Builder survey() {
        Digest.Builder digest =
                Digest.newBuilder().setSeq(++digestSeq).setFull(true).setOldestMeasurementMs(nowMs());
        return measures ? digest.addAllViewer(linkStates.keySet()).addAllLink(linkStates.values()) : digest;
    }

    FromSite.Builder claim() {
        FromSite.Builder claim = header().setAttach(Attach.newBuilder()
                .setViewerAddress(address)
                .setStandby(standby)
                .setTableUnread(tableUnread));
        return keepsKeys ? claim.setKeptKeys(SiteKeys.getDefaultInstance()) : claim;
    }

    FromSite.Builder header() {
        FromSite.Builder header = FromSite.newBuilder();
        return (fallback == null ? header : header.setFallback(fallback))
                .setSite(site)
                .setClockId(clockId)
                .setNowMs(nowMs())
                .setHaveVersion(ledger.version())
                .setStamp(ledger.stamp())
                .setInstalledVersion(installedVersion)
                .setKeysVersion(keysVersion)
                .setRelay(relays);
    }

    void send(FromSite.Builder message) {
        sendBytes(AgentFrame.newBuilder()
                .setProtocol(planning().protocol())
                .setNowMs(nowMs())
                .addMessages(message)
                .build()
                .toByteArray());
    }

    Planning planning() {
        return Planning.AT_CONTROLLERS;
    }

    void sendBytes(byte[] frame) {
        links.values().forEach(link -> link.send(frame));
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] bytes) {
        ControllerFrame frame = parse(bytes);
        catalog = frame.hasConfig() ? frame.getConfig() : catalog;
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
        frame.getMessagesList().forEach(this::onMessage);
    }

    @Override
    public void onClose(Link link) {
        links.values().remove(link);
    }

    static ControllerFrame parse(byte[] bytes) {
        try {
            return ControllerFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    void onMessage(ToSite message) {
        received.add(message);
        boolean owned = owns();
        fenced |= owned && message.getFencedBy().getEpoch() > ledger.owner().getEpoch();
        if (message.getWantSnapshot() && offersLedger) {
            send(header().setAdopt(ledger.snapshot())
                    .setAdoptRestsOnDisk(restsOnDisk)
                    .setKeepsCatalog(keepsCatalog));
        }
        long before = ledger.version();
        if (message.hasSnapshot() && message.getSnapshot().getVersion() > before) {
            ledger = Ledger.fromSnapshot(message.getSnapshot());
        }
        for (SiteRecord record : message.getRecordsList()) {
            if (record.getVersion() == ledger.version() + 1) {
                ledger.apply(record);
                records.add(record);
            }
        }
        if (installs && ledger.version() > before) {
            installedVersion = ledger.version();
            send(header());
        }
    }

    public long nowMs() {
        return (loop.nowMs() - lateMs) & 0xff_ffff_ffffL;
    }
}
