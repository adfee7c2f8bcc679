package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tv.tiercast.forwarder.plane.MulticastSwitch.name;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.forwarder.SavedSkews;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/**
 * Steers real multicast through a switch. A switch changes step by step, so each change goes in the order that keeps
 * the promises: leave upstream, add to ports, remove from ports, and join upstream as far as there is room.
 */
public final class MulticastPlane implements DataPlane {
    private static final Logger LOG = LoggerFactory.getLogger(MulticastPlane.class);

    private final MulticastSwitch device;
    private final Supplier<Map<Long, String>> ports;
    private final Loop loop;
    private final LongSupplier clockUs;
    private final UpstreamHost host;
    private final UpstreamMemberships upstream;
    private final TierWatch tiers;
    private final ReservedFeeds reserved;
    private final PortEntries entries;
    private final SurvivingGroups surviving;
    private final FlowNotes notes;
    private final Tuners tuners;
    private final HandoffDeadlines deadlines;
    private final KeyFrameSwitcher switcher;
    private final LongList beforeStart = new LongArrayList();
    private @Nullable Holdings holdings;
    private Loop.@Nullable Timer timer;
    private Map<Long, Feed> recalled = Map.of();
    private Supplier<List<BoxScreen>> boxes = List::of;
    private PackagedPorts packages = new PackagedPorts(List::of);
    private long handoffsTaken;
    private Consumer<SiteTiers> tierReport = found -> {};
    private boolean started;
    private List<Concern> concerns = List.of();

    /**
     * @param statedLeaveTime how long the upstream switch may go on sending a group that was left, or null to measure it
     * @param ports each viewer's port, which is asked again every second
     */
    public MulticastPlane(
            MulticastSwitch device,
            @Nullable Duration statedLeaveTime,
            Supplier<Map<Long, String>> ports,
            Loop loop,
            LongSupplier clockUs) {
        this.device = device;
        this.ports = ports;
        this.loop = loop;
        this.clockUs = clockUs;
        host = new UpstreamHost(device, statedLeaveTime, clockUs.getAsLong());
        upstream = host.memberships;
        tiers = new TierWatch(upstream, host.meter, host.loss);
        reserved = new ReservedFeeds(upstream);
        entries = new PortEntries(device);
        surviving = new SurvivingGroups(device, host.meter, clockUs.getAsLong());
        notes = new FlowNotes(device);
        tuners = new Tuners(upstream, entries);
        deadlines = new HandoffDeadlines(device, tuners, entries);
        switcher = new KeyFrameSwitcher(tuners, upstream, tiers.dead);
    }

    /** Names the viewers whose port is {@link BoxScreen#RELAYED}. */
    public MulticastPlane withBoxes(Supplier<List<BoxScreen>> relayed) {
        boxes = relayed;
        return this;
    }

    @Override
    public List<BoxScreen> boxes() {
        return boxes.get();
    }

    /** A forwarder without a table leaves the switch as it found it, so that pictures outlive a lost disk. */
    @Override
    public void deliver(Holdings next, LongList viewers, long nowUs) {
        if (started) {
            seat(next, viewers, nowUs);
            step();
        } else {
            beforeStart.addAll(viewers);
            if (holdings == null && next.isKnown()) {
                holdings = next;
                loop.execute(() -> start(next));
            }
        }
    }

    @Override
    public void recall(Supplier<Map<Long, Feed>> reloaded) {
        recalled = reloaded.get();
    }

    @Override
    public void readAllTiers(Supplier<Collection<Feed>> all) {
        surviving.readAllTiers(all);
    }

    @Override
    public void keepAsFound() {
        if (!started) {
            surviving.keepJoined(clockUs.getAsLong());
        }
    }

    @Override
    public boolean carriesLessThan(Supplier<Map<Long, Feed>> table) {
        return surviving.areLessThan(table, clockUs.getAsLong());
    }

    @Override
    public void keepSkews(SavedSkews before, Consumer<SavedSkews> save) {
        SavedSkews.Builder learnt = before.toBuilder();
        switcher.skews.keep(
                before,
                own -> save.accept(
                        learnt.clearSkews().addAllSkews(own.getSkewsList()).build()));
        host.leaveTime.keep(
                before.getLeaveUs(),
                stayUs -> save.accept(learnt.setLeaveUs(stayUs).build()));
    }

    @Override
    public @Nullable Runnable takeUnconfirmed() {
        long begun = switcher.handoffsBegun();
        if (begun == handoffsTaken) {
            return null;
        }
        handoffsTaken = begun;
        return () -> loop.execute(() -> {
            switcher.onConfirmed(begun, clockUs.getAsLong());
            step();
        });
    }

    @Override
    public long handoffUs() {
        return KeyFrameSwitcher.HANDOFF_US;
    }

    @Override
    public LongList takeFinishedHandoffs() {
        return switcher.takeFinishedHandoffs();
    }

    @Override
    public long sentBytes(long nowUs) {
        host.meter.read(nowUs);
        return host.meter.totalBytes();
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return upstream.bytesSinceJoining(feed.flow());
    }

    @Override
    public boolean measuresLoss() {
        return true;
    }

    @Override
    public MeasuredLoss takeLoss() {
        return host.takeLoss();
    }

    @Override
    public Arrivals arrivals(long nowUs) {
        return host.arrivals();
    }

    @Override
    public void readCatalog(IntFunction<List<Feed>> tiersOfChannel) {
        tiers.readCatalog(tiersOfChannel);
    }

    @Override
    public void reportTiers(Consumer<SiteTiers> report) {
        tierReport = report;
    }

    public MulticastPlane withPackages(Supplier<List<LinePackages>> ofLines) {
        packages = new PackagedPorts(ofLines);
        return this;
    }

    @Override
    public PortList ports() {
        tuners.setPorts(ports.get());
        return packages.addTo(tuners.portList());
    }

    @Override
    public List<Concern> concerns() {
        return concerns;
    }

    private void start(Holdings table) {
        started = true;
        tiers.inherit(table.tiers(), clockUs.getAsLong());
        tuners.setPorts(ports.get());
        Set<MulticastSwitch.Entry> present = device.entries();
        seatAsFound(table, present);
        switcher.onListening(clockUs.getAsLong());
        seat(table, beforeStart, clockUs.getAsLong());
        beforeStart.clear();
        surviving.handOver(present, recalled.values(), upstream, clockUs.getAsLong());
        recalled = Map.of();
        notes.reread();
        step();
        entries.mend();
        device.disarmAllHandoffs();
        host.answer(0, clockUs.getAsLong());
        device.listen(new UplinkListener());
        device.tap(host.loss);
        loop.every(UplinkMeter.EVERY_US, MICROSECONDS, () -> look(table));
        loop.every(1, SECONDS, this::tend);
    }

    /** A viewer whose port still has the group that the disk recalls, and not its new one, has a move before it. */
    private void seatAsFound(Holdings table, Set<MulticastSwitch.Entry> present) {
        Map<Long, String> lines = ports.get();
        recalled.forEach((viewer, feed) -> {
            Holdings.Seat seat = table.seat(viewer);
            String port = lines.get(viewer);
            if (seat != null
                    && port != null
                    && present.contains(new MulticastSwitch.Entry(port, feed.flow()))
                    && !present.contains(
                            new MulticastSwitch.Entry(port, seat.feed().flow()))) {
                tuners.add(viewer, feed, seat.rank());
            }
        });
    }

    private void seat(Holdings table, LongList viewers, long nowUs) {
        tiers.probes.yieldRoom();
        reserved.yieldRoom();
        boolean isCut = table.roomKbps() + table.idleKbps() < upstream.wantedKbps();
        for (int i = 0; i < viewers.size(); i++) {
            switcher.seat(viewers.getLong(i), table.seat(viewers.getLong(i)), isCut, nowUs);
        }
    }

    private void step() {
        long nowUs = clockUs.getAsLong();
        long roomKbps = holdings == null ? 0 : holdings.roomKbps();
        long wholeKbps = holdings == null ? 0 : roomKbps + holdings.idleKbps();
        List<Feed> feeds = holdings == null ? List.of() : holdings.reserved();
        reserved.yieldRoom();
        tiers.probes.yieldRoom();
        switcher.advance(roomKbps, nowUs);
        shareSpareRoom(feeds, wholeKbps);
        List<Flow> admitted = host.settle(wholeKbps, nowUs);
        reserved.yieldRoom();
        tiers.probes.yieldRoom();
        long nextUs = switcher.finishOpenings(roomKbps);
        shareSpareRoom(feeds, wholeKbps);
        entries.withhold(host.challenged());
        deadlines.flushEntries(clockUs.getAsLong());
        notes.set(Note.BORROWING, Sets.union(tiers.probes.borrowing(), host.challenged()));
        device.join(admitted);
        notes.set(Note.AWAITED, tuners.awaited());
        wakeAt(Math.min(nextUs, host.nextUs(nowUs)));
    }

    /** Probes get only what the reserved groups leave, and what they borrow costs those nothing. */
    private void shareSpareRoom(List<Feed> feeds, long wholeKbps) {
        long borrowedKbps = tiers.probes.takeRoom(wholeKbps - reserved.unwatchedKbps(feeds));
        reserved.takeRoom(feeds, wholeKbps + borrowedKbps);
    }

    private void wakeAt(long atUs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = atUs == Long.MAX_VALUE
                ? null
                : loop.schedule(Math.max(0, atUs - clockUs.getAsLong()), MICROSECONDS, this::step);
    }

    private void look(Holdings table) {
        long nowUs = clockUs.getAsLong();
        host.look(nowUs);
        if (tiers.look(table, nowUs)) {
            step();
        }
        tierReport.accept(tiers.findings());
    }

    private void tend() {
        long nowUs = clockUs.getAsLong();
        tuners.setPorts(ports.get());
        notes.reread();
        step();
        deadlines.repeat(clockUs.getAsLong());
        switcher.tend(nowUs);
        List<String> faults = new ArrayList<>(device.faults());
        faults.addAll(host.audit(nowUs));
        List<MulticastSwitch.Entry> untaken = entries.mend();
        notes.forgetLeavesWithout(entries.all());
        name(
                faults,
                "ports do not take their groups",
                untaken.stream().map(MulticastSwitch.Entry::port).distinct().toList());
        List<Concern> next = new ArrayList<>(tiers.concerns(tuners.shown()));
        if (!faults.isEmpty()) {
            next.add(Concern.newBuilder()
                    .setName("multicast")
                    .setDetail(String.join("; ", faults))
                    .addAllDarkViewers(tuners.relyingOn(Set.copyOf(untaken)))
                    .build());
        }
        next.stream()
                .filter(concern ->
                        concerns.stream().noneMatch(old -> old.getName().equals(concern.getName())))
                .forEach(concern -> LOG.warn("{}", concern.getDetail()));
        concerns = next;
    }

    private final class UplinkListener implements Uplink.Listener {
        @Override
        public void onKeyFrame(Flow flow, long agoUs) {
            long atUs = clockUs.getAsLong() - agoUs;
            loop.execute(() -> {
                if (switcher.onKeyFrame(upstream.isJoined(flow) ? flow : flow.fromAnySource(), atUs)) {
                    step();
                }
            });
        }

        @Override
        public void onQuery(int group) {
            loop.execute(() -> host.answer(group, clockUs.getAsLong()));
        }
    }
}
