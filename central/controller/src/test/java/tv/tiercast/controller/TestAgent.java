package tv.tiercast.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import tv.tiercast.core.chain.Declared;
import tv.tiercast.core.chain.SiteSteward;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteEntry;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.Survey;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Link;
import tv.tiercast.simulator.Machine;

/** An agent of one site, with the real {@link SiteSteward}. Its ledger is the table of a forwarder within it. */
final class TestAgent extends LinkedAgent implements SiteWorld {
    private static final int FAST_LINK = LinkState.of(LinkState.NO_CEILING, 0);

    final List<SiteRecord> records = new ArrayList<>();
    Ledger ledger = new Ledger(site);

    // What a test may set.
    boolean installs = true;
    boolean forwarderDown;
    boolean restsOnDisk;
    boolean tableUnread;
    boolean standby;
    boolean lostStandby;
    boolean relays;
    boolean keepsCatalog;
    boolean keepsKeys;
    long keysVersion;
    SiteKeys keys = SiteKeys.getDefaultInstance();
    String address = "here:1";
    Priority priority = Priority.STANDARD;
    NodeVitals vitals = NodeVitals.newBuilder().setRole("agent").build();
    Long capacityKbps;
    FallbackNotice fallback;

    private final Map<Long, Integer> linkStates = new LinkedHashMap<>();
    private final List<SiteRequest> requests = new ArrayList<>();
    private final SiteSteward steward = new SiteSteward(site, this);
    private final Queue<ForwarderCall> calls = new ArrayDeque<>();
    private final Measurements measurements = new Measurements();
    private SiteTerms.Wanted settings;
    private long clockId = platform.randomLong();
    private long ownEpoch;
    private long term;
    private long settledSeq;

    /** It does not take the site back. */
    private boolean replaced;

    TestAgent(Machine machine, int site) {
        super(machine, site);
        loop.execute(() -> steward.onForwarderLink(true));
        loop.every(10, MILLISECONDS, this::advance);
        loop.every(250, MILLISECONDS, this::beat);
    }

    /** Kills it, and starts another with its certificate, address and table. */
    TestAgent restarted() {
        machine.kill();
        TestAgent again = new TestAgent(machine, site);
        again.ledger = ledger;
        again.address = address;
        return again;
    }

    boolean owns() {
        return steward.role() == SiteSteward.Role.OWNING;
    }

    /** The newest budget that it has been sent, whether or not it installs that. */
    long heardKbps() {
        return new Declared(Collections.max(
                        Lists.transform(received, ToSite::getDeclared),
                        Comparator.comparingLong(DeclaredBudget::getRevision)))
                .limits(ledger.budget())
                .kbps(LinkTree.UPLINK);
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
        loop.execute(this::advance);
    }

    void setCeiling(long viewer, int kbps) {
        linkStates.put(viewer, LinkState.of(kbps, 0));
    }

    void beat() {
        if (isGranted()) {
            measurements.accept(
                    clockId,
                    Survey.newBuilder()
                            .setFull(true)
                            .setOldestMeasurementMs(nowMs())
                            .addAllViewer(linkStates.keySet())
                            .addAllLink(linkStates.values())
                            .build());
            advance();
            SiteSummary.Builder summary = SiteSummary.newBuilder()
                    .setEntryVersion(settings == null ? 0 : settings.catalog().version())
                    .setKnownRevision(steward.knownRevision())
                    .setOpen(owns())
                    .setForwarderDown(forwarderDown);
            Optional.ofNullable(vitals).ifPresent(summary::addVitals);
            summary.setDark(new Darkness(summary.getVitalsList()).count(ledger));
            Optional.ofNullable(fallback).ifPresent(summary::setUnstoredCut);
            Optional.ofNullable(capacityKbps).ifPresent(summary::setLinkKbps);
            if (owns()) {
                summary.setShortage(Shortage.of(settings.catalog(), steward.delivered(), measurements)
                        .toMessage());
            }
            send(header().setSummary(summary));
        }
    }

    FromSite.Builder header() {
        return FromSite.newBuilder()
                .setSite(site)
                .setClockId(clockId)
                .setNowMs(nowMs())
                .setKeysVersion(keysVersion)
                .setRelay(relays);
    }

    @Override
    public void onFrame(Link link, byte[] bytes) {
        boolean known = links.containsValue(link);
        super.onFrame(link, bytes);
        if (!known && links.containsValue(link)) {
            send(withKept().setHello(SiteHello.getDefaultInstance()));
        }
        if (!known || term != presence.getTerm()) {
            term = presence.getTerm();
            steward.onNewLeader();
        }
        advance();
    }

    @Override
    void onMessage(ToSite message) {
        received.add(message);
        keys = keepsKeys && message.hasKeys() ? message.getKeys() : keys;
        SiteEntry entry = message.getEntry();
        if (message.hasEntry()
                && entry.getConfigVersion() == catalog.getVersion()
                && (settings == null || settings.catalog().version() != catalog.getVersion())) {
            settings = SiteTerms.Wanted.of(
                    Lineup.of(catalog),
                    entry,
                    settings == null ? List.of() : List.of(settings.catalog().config()));
        }
        if (message.hasDeclared()) {
            steward.onDeclared(message.getDeclared(), nowMs());
        }
        if (message.hasGrant()) {
            steward.onGrant(message.getGrant(), nowMs());
        }
        if (message.hasGranted()) {
            replaced |= ownEpoch != 0
                    && message.getGranted().getEpoch() > ownEpoch
                    && !steward.isSelf(message.getGranted());
            steward.onOwner(message.getGranted());
        }
        if (message.hasReceipt()) {
            steward.onReceipt(message.getReceipt(), nowMs());
        }
        if (message.getWantLinkStates() != 0) {
            send(header().setLinkStates(LinkStates.newBuilder()
                    .setId(message.getWantLinkStates())
                    .addAllViewer(linkStates.keySet())
                    .addAllLink(linkStates.values())));
        }
    }

    private boolean isGranted() {
        return owns() || steward.role() == SiteSteward.Role.OPENING;
    }

    private FromSite.Builder withKept() {
        return header().setKeptKeys(keys).setTableTerms(steward.tableTerms()).setKeepsCatalog(keepsCatalog);
    }

    private void advance() {
        if (!replaced) {
            steward.onOwner(ledger.owner());
            steward.claim(steward.knownEpoch());
        }
        steward.advance();
        while (installs && !calls.isEmpty()) {
            steward.onForwarderEvent(answer(calls.remove()).build());
            steward.advance();
        }
        steward.reportDelivery();
    }

    private ForwarderEvent.Builder answer(ForwarderCall call) {
        if (call.hasOpen()) {
            return ForwarderEvent.newBuilder()
                    .setTable(Table.newBuilder()
                            .setEpoch(ledger.owner().getEpoch())
                            .setSnapshot(ledger.snapshot())
                            .setReloaded(restsOnDisk || ledger.version() == 0));
        }
        Install install = call.getInstall();
        ledger = install.hasSnapshot() ? Ledger.fromSnapshot(install.getSnapshot()) : ledger;
        ledger.applyInstalled(install.getRecordsList());
        records.addAll(install.getRecordsList());
        return ForwarderEvent.newBuilder().setInstalled(Installed.newBuilder().setVersion(ledger.version()));
    }

    @Override
    public long wallMs() {
        return platform.wallMs();
    }

    @Override
    public Surroundings surroundings() {
        return new Surroundings(0, 0, false, false, false, false, false);
    }

    @Override
    public SiteTerms.Wanted settings() {
        return settings;
    }

    @Override
    public Budget withReading(Budget budget, boolean confirmedOnly) {
        return Budgets.withLink(budget, capacityKbps == null ? OptionalLong.empty() : OptionalLong.of(capacityKbps));
    }

    @Override
    public Budget withOwnFacts(Budget budget) {
        Budget.Builder known = budget.toBuilder();
        known.setRealAddressesOnly(
                vitals != null && vitals.getSteersVideo() && settings.catalog().hasInventedAddresses());
        return known.setLostStandby(budget.getLostStandby() || lostStandby).build();
    }

    @Override
    public ByteString note() {
        return ByteString.EMPTY;
    }

    @Override
    public Measurements measurements() {
        return measurements;
    }

    @Override
    public List<SiteRequest> requestsAfter(long seq) {
        return requests.subList((int) Math.max(seq, settledSeq), requests.size());
    }

    @Override
    public boolean hasTimeToPlan() {
        return true;
    }

    @Override
    public Owner newOwner() {
        clockId = platform.randomLong();
        return Owner.newBuilder().setClockId(clockId).build();
    }

    @Override
    public long claimEveryMs(boolean tableRead) {
        return tableRead && !links.isEmpty() ? 200 : Long.MAX_VALUE;
    }

    @Override
    public long patienceMs(int bytes) {
        return 100;
    }

    @Override
    public long forwarderUs(long siteMs) {
        return siteMs * 1_000;
    }

    @Override
    public void send(SiteClaim claim) {
        send(withKept()
                .setClaim(claim)
                .setAttach(Attach.newBuilder()
                        .setViewerAddress(address)
                        .setStandby(standby)
                        .setTableUnread(tableUnread)
                        .setFailedEpoch(ownEpoch)));
    }

    @Override
    public void send(SiteAppend append, Carriage carriage, boolean repeat) {
        send(header().setAppend(append).setRelay(true));
    }

    @Override
    public void send(ForwarderCall call) {
        calls.add(call);
    }

    @Override
    public void onGranted(Owner owner) {
        ownEpoch = owner.getEpoch();
    }

    @Override
    public void onOpening(Budget logged, Ledger table, boolean fromDisk) {}

    @Override
    public void onCutSent(Ledger cut) {}

    @Override
    public void onExpired() {}

    @Override
    public void onOpened(Ledger opened) {}

    @Override
    public void onDelivered(List<SiteRecord> delivered) {
        delivered.forEach(record -> settledSeq = Math.max(settledSeq, record.getThroughSeq()));
    }
}
