package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.relay.SavedRelayNotes;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.CutStage;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SleepWatch;

/** One loop and the sites that it owns. Answers that depend on the table wait their turn behind the disk. */
final class ForwarderLane {
    private static final long TICK_MS = 100;
    private static final int TICKS_PER_COUNTERS = 10;
    private static final int CHECKPOINT_BYTES_PER_TURN = 64 << 10;
    private static final long CHECKPOINT_PAUSE_MS = 2;

    /** Agents take this long to learn that our clock has stood still, and their deadlines are too late until then. */
    private static final long DEADLINES_VOID_AFTER_SLEEP_MS = 1_500;

    private final Loop loop;
    private final TableFolder folder;
    private final DataPlane.Factory planes;
    private final Supplier<ChannelGuide> guide;
    private final SitesFile<SavedRelayNotes> phones;
    private final PortsKeeper ports;
    private final Pulses pulses;
    private final LinkFence fence;
    private final LongSupplier clockUs;
    private final LongSupplier wallMs;
    private final SleepWatch sleepWatch;
    private final ForwarderOutbox outbox;
    private final Int2ObjectOpenHashMap<ForwardedSite> byId = new Int2ObjectOpenHashMap<>();
    private final List<ForwardedSite> sites = new ArrayList<>();
    /** Only of the sites that have boxes or a relay. */
    private final Int2ObjectOpenHashMap<SiteRelays> relays = new Int2ObjectOpenHashMap<>();

    /** The sites of which the present log holds the whole table, so that an install can be saved as it is. */
    private final IntSet wholeInLog = new IntOpenHashSet();

    private TableLog log;
    private int batchesAtDisk;
    private int tick;
    private final Supplier<NodeVitals> ownVitals;
    private NodeVitals vitals;

    ForwarderLane(
            Loop loop,
            TableFolder folder,
            DataPlane.Factory planes,
            Supplier<ChannelGuide> guide,
            SitesFile<SavedRelayNotes> phones,
            PortsKeeper ports,
            Pulses pulses,
            LinkFence fence,
            Supplier<NodeVitals> ownVitals,
            LongSupplier clockUs,
            LongSupplier wallMs,
            SleepWatch sleepWatch,
            List<SavedTable> saved) {
        this.loop = loop;
        this.folder = folder;
        this.planes = planes;
        this.guide = guide;
        this.phones = phones;
        this.ports = ports;
        this.pulses = pulses;
        this.fence = fence;
        this.log = folder.log();
        this.ownVitals = ownVitals;
        this.vitals = ownVitals.get();
        this.clockUs = clockUs;
        this.wallMs = wallMs;
        this.sleepWatch = sleepWatch;
        this.outbox = new ForwarderOutbox(clockUs);
        for (SavedTable table : saved) {
            // A driven site's log may end with installs that were left out, which only a snapshot may follow.
            if (add(table).plane().confirmer() == null) {
                wholeInLog.add(table.ledger().site());
            }
        }
        loop.every(TICK_MS, MILLISECONDS, this::onTick);
    }

    Loop loop() {
        return loop;
    }

    /** A site that is not known yet begins with an empty table. */
    ForwardedSite host(int id) {
        ForwardedSite known = byId.get(id);
        return known != null ? known : add(SavedTable.empty(id));
    }

    private ForwardedSite add(SavedTable saved) {
        DataPlane plane = planes.open(saved.ledger().site(), loop, clockUs);
        ForwardedSite site = new ForwardedSite(saved, plane, outbox, pulses, this::saveTaken, clockUs.getAsLong());
        Executor confirmer = plane.confirmer();
        if (confirmer != null) {
            // What the switch has taken counts only once the disk says so.
            outbox.confirmThrough(
                    site.id(), send -> confirmer.execute(() -> afterSaving(List.of(), List.of(send))), plane::leftOut);
        }
        byId.put(site.id(), site);
        sites.add(site);
        return site;
    }

    /** Carries out calls that the link is allowed to make. */
    void onCalls(Link link, List<ForwarderCall> calls) {
        if (fence.isFenced(link)) {
            return; // the newer link's calls overtook these on the way from another loop
        }
        followLog();
        List<TableEntry> entries = new ArrayList<>();
        List<Runnable> answers = new ArrayList<>();
        for (int i = 0; i < calls.size(); i++) {
            ForwarderCall call = calls.get(i);
            ForwardedSite site = host(call.getSite());
            boolean cutFollows = i + 1 < calls.size()
                    && InstallValidator.isEarlyCut(calls.get(i + 1).getInstall());
            switch (call.getBodyCase()) {
                case INSTALL -> answers.add(install(link, site, call, cutFollows, entries));
                case OPEN -> {
                    long epoch = site.validator().epoch();
                    ByteString note = site.validator().note();
                    answers.add(site.inTurn(() -> site.open(link, call.getOpen(), epoch, note, nowAt(site))));
                }
                case WATCH -> site.watch(link, call.getWatch(), nowAt(site));
                case ATTEND -> {
                    if (site.validator().allowsEpoch(call.getAttend().getEpoch(), wallMs.getAsLong())) {
                        site.colleagues().attend(link, call.getAttend());
                    }
                }
                case BRIEF -> answers.add(site.inTurn(() -> site.colleagues().brief(link, call.getBrief())));
                case SET_CAPACITY -> read(link, site, call.getSetCapacity(), entries, answers);
                case SET_LOSS -> site.plane().assumeLoss(call.getSetLoss());
                case SET_PATH -> site.plane().assumePath(call.getSetPath());
                case RELAY_BEAT -> onRelayBeat(link, site, call.getRelayBeat());
                case SET_TIERS -> site.plane().assumeTiers(call.getSetTiers());
                case BODY_NOT_SET -> throw new IllegalArgumentException("a call without a body was let through");
            }
        }
        afterSaving(entries, answers);
    }

    void onOwnReading(int id, LinkCapacity reading) {
        ForwardedSite site = host(id);
        site.ownReading().set(reading);
        reviewOwnReading(site);
        outbox.flush();
    }

    private void reviewOwnReading(ForwardedSite site) {
        if (site.ownReading().review(clockUs.getAsLong(), wallMs.getAsLong())) {
            site.followReadings(nowAt(site));
        }
    }

    void onPulseChange(long laneId) {
        sites.forEach(site -> site.colleagues().onPulseChange(laneId));
        outbox.flush();
    }

    void onQuiet(Link link, boolean quiet) {
        sites.forEach(site -> site.onQuiet(link, quiet, clockUs.getAsLong()));
    }

    void onClose(Link link) {
        relays.forEach((site, known) -> known.onClose(link, clockUs.getAsLong())
                .ifPresent(next -> order(next.getKey(), site, next.getValue())));
        afterSaving(
                List.of(),
                sites.stream()
                        .map(site -> site.inTurn(() -> site.forget(link, clockUs.getAsLong())))
                        .toList());
    }

    /** Writes every site's whole table to the log, a few at a time, so that older entries can go. */
    void checkpoint(int fromIndex, Runnable whenSaved) {
        followLog();
        List<TableEntry> entries = new ArrayList<>();
        List<Runnable> answers = new ArrayList<>();
        int index = fromIndex;
        for (int bytes = 0; index < sites.size() && bytes < CHECKPOINT_BYTES_PER_TURN; index++) {
            ForwardedSite site = sites.get(index);
            TableEntry entry = entry(site, site.validator().checkpoint());
            entries.add(entry);
            answers.add(durability(site));
            bytes += entry.bytes().length;
        }
        int next = index;
        Runnable more = () -> loop.schedule(CHECKPOINT_PAUSE_MS, MILLISECONDS, () -> checkpoint(next, whenSaved));
        answers.add(next < sites.size() ? more : whenSaved);
        afterSaving(entries, answers);
    }

    private SiteRelays relaysOf(ForwardedSite site) {
        return relays.computeIfAbsent(
                site.id(),
                id -> new SiteRelays(
                        site.id(),
                        site.plane()::boxes,
                        guide,
                        () -> site.validator().note(),
                        site.colleagues()::viewerAddresses,
                        phones,
                        () -> folder.log().failure() != null,
                        clockUs.getAsLong()));
    }

    private void onRelayBeat(Link link, ForwardedSite site, RelayBeat beat) {
        long nowUs = clockUs.getAsLong();
        order(
                link,
                site.id(),
                relaysOf(site).onBeat(link, beat, nowUs).toBuilder()
                        .setSpareKbps(site.spareKbps(nowUs))
                        .build());
        relaysOf(site)
                .tellStandbys((standby, notes) -> outbox.add(
                        standby, ForwarderEvent.newBuilder().setSite(site.id()).setLastingNotes(notes)));
    }

    private void order(Link relay, int site, RelayOrders orders) {
        outbox.add(relay, ForwarderEvent.newBuilder().setSite(site).setRelayOrders(orders));
    }

    private NodeVitals vitalsOf(ForwardedSite site, long nowUs) {
        return site.plane().boxes().isEmpty() && !relays.containsKey(site.id())
                ? vitals
                : vitals.toBuilder()
                        .addAllConcerns(relaysOf(site).concerns(nowUs))
                        .addAllAttached(relaysOf(site).releases())
                        .build();
    }

    private Runnable install(
            Link link, ForwardedSite site, ForwarderCall call, boolean cutFollows, List<TableEntry> entries) {
        long acceptedUs = clockUs.getAsLong();
        Install install = call.getInstall();

        boolean deadlinesHold = !sleepWatch.hasSleptWithin(DEADLINES_VOID_AFTER_SLEEP_MS);
        InstallValidator.Outcome outcome =
                site.validator().offer(install, deadlinesHold ? acceptedUs : Long.MAX_VALUE, wallMs.getAsLong());
        if (outcome instanceof InstallValidator.Accepted accepted) {
            site.mark(CutStage.ACCEPTED, install);
            entries.add(entry(site, install));
            Runnable durability = durability(site);
            TableLog writtenTo = log;
            return () -> {
                boolean saved = writtenTo.failure() == null;
                site.inTurn(install, saved ? accepted : null, () -> {
                    if (site.refusesAfterAll(link, install, saved)) {
                        saveAgain(site);
                        return;
                    }
                    durability.run();
                    site.onSaved(link, install, accepted, cutFollows, acceptedUs, nowAt(site));
                    if (install.hasSnapshot()) {
                        site.ownReading().onTable();
                        reviewOwnReading(site);
                    }
                });
            };
        }
        Rejected rejected = ((InstallValidator.Refused) outcome).rejected();
        return site.inTurn(() ->
                outbox.add(link, ForwarderEvent.newBuilder().setSite(site.id()).setRejected(rejected)));
    }

    private void saveTaken(ForwardedSite site, long version) {
        followLog();
        Install taken = Install.newBuilder()
                .setEpoch(site.validator().epoch())
                .setTakenVersion(version)
                .build();
        afterSaving(List.of(entry(site, taken)), List.of());
    }

    /** The log may have the installs that were taken back, even if it is a new one. */
    private void saveAgain(ForwardedSite site) {
        followLog();
        if (log.failure() == null) {
            afterSaving(List.of(entry(site, site.validator().checkpoint())), List.of(durability(site)));
        }
    }

    private void read(
            Link monitor, ForwardedSite site, LinkCapacity reading, List<TableEntry> entries, List<Runnable> answers) {
        if (!site.onReading(monitor, reading, clockUs.getAsLong(), wallMs.getAsLong())) {
            return;
        }
        if (site.hasNewCapacity()) {
            // After the frames that came with this one, since they may tell that a dip is over.
            loop.execute(() -> {
                site.followReadings(nowAt(site));
                outbox.flush();
            });
        }
        if (reading.getWithdraws()) {
            entries.add(readingsEntry(site));
            TableLog writtenTo = log;
            answers.add(() -> site.confirmWithdrawal(monitor, reading.getLink(), writtenTo.failure()));
        }
    }

    private TableEntry readingsEntry(ForwardedSite site) {
        return entry(
                site, Install.newBuilder().setEpoch(site.validator().epoch()).build());
    }

    /** A site's first entry is whole, so that reading the log can always start from a snapshot. New readings go with any. */
    private TableEntry entry(ForwardedSite site, Install install) {
        Install whole = wholeInLog.add(site.id()) ? site.validator().checkpoint() : install;
        Install.Builder logged = whole.toBuilder().clearSavedReadings().setAwaitsSwitch(site.awaitsSwitch(whole));
        if (SavedTable.needsReadings(logged.build()) || !site.areReadingsSaved()) {
            logged.setSavedReadings(site.saveReadings());
        }
        return TableEntry.of(site.id(), logged.build());
    }

    /** To be run once all that the site has accepted so far has been through the present log. */
    private Runnable durability(ForwardedSite site) {
        TableLog writtenTo = log;
        long version = site.validator().version();
        return () -> {
            if (writtenTo.failure() == null) {
                site.onDurable(version);
            }
        };
    }

    private void followLog() {
        TableLog present = folder.log();
        if (!present.equals(log)) {
            log = present;
            wholeInLog.clear();
        }
    }

    private void afterSaving(List<TableEntry> entries, List<Runnable> answers) {
        if (entries.isEmpty() && (batchesAtDisk == 0 || answers.isEmpty())) {
            answers.forEach(Runnable::run);
        } else {
            batchesAtDisk++;
            log.append(entries, loop, () -> {
                batchesAtDisk--;
                answers.forEach(Runnable::run);
                outbox.flush();
            });
        }
        outbox.flush();
    }

    /** The time for whatever changes or shows a site's groups. A pause can come anywhere, so overdue handoffs end first. */
    private long nowAt(ForwardedSite site) {
        long nowUs = clockUs.getAsLong();
        site.endDueHandoffs(nowUs);
        return nowUs;
    }

    private void onTick() {
        sleepWatch.hasJustWoken();
        long nowUs = clockUs.getAsLong();
        tick = (tick + 1) % TICKS_PER_COUNTERS;
        if (tick == 0) {
            vitals = ownVitals.get();
        }
        for (int i = 0; i < sites.size(); i++) {
            ForwardedSite site = sites.get(i);
            site.releaseIfDue(nowUs);
            site.endDueHandoffs(nowUs);
            site.followLoss(nowUs, wallMs.getAsLong());
            if (i % TICKS_PER_COUNTERS == tick) {
                site.onWallTime(wallMs.getAsLong());
                reviewOwnReading(site);
                site.sendCounters(() -> nowAt(site), ports.addTo(vitalsOf(site, nowUs), site.id()));
                // Not at each change, or a cut's fallback would wait behind that sync.
                if (!site.areReadingsSaved()) {
                    followLog();
                    afterSaving(List.of(readingsEntry(site)), List.of());
                }
            }
        }
        outbox.flushAll();
    }
}
