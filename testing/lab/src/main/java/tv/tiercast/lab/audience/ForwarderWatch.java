package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.CutStage;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Redialer;

/**
 * A lane's link to one forwarder. It plays the sites' link monitor, and hears what is delivered. It runs on a loop
 * that plays no viewers, so a busy lane makes neither a reading nor a delivery late.
 */
final class ForwarderWatch implements LinkHandler {
    private static final long BEAT_MS = 200;
    private static final int SILENT_BEATS_WHEN_STOPPED = 4;
    private static final long GIVE_UP_MS = 10_000;

    private final Network network;
    private final Loop loop;
    private final LabClock clock;
    private final AudienceInbox inbox;
    private final Address address;
    private final UplinkScript uplinks;
    private final Int2ObjectMap<SimSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    /** The readings that are still to come, by their time in the scenario. */
    private final NavigableMap<Long, List<ForwarderCall>> script = new TreeMap<>();

    /** By site and link. */
    private final Table<Integer, String, ForwarderCall> readings = TreeBasedTable.create();
    /** The last of each kind for each site, which a restarted forwarder is shown again. */
    private final Table<ForwarderCall.BodyCase, Integer, ForwarderCall> shown = TreeBasedTable.create();

    private volatile @Nullable Link link;
    private volatile boolean beating;
    private int silentBeats;

    ForwarderWatch(
            Network network, Loop loop, LabClock clock, AudienceInbox inbox, Address address, UplinkScript uplinks) {
        this.network = network;
        this.loop = loop;
        this.clock = clock;
        this.inbox = inbox;
        this.address = address;
        this.uplinks = uplinks;
    }

    void add(SimSite site) {
        sites.put(site.number, site);
        readings.put(site.number, "", reading(site.number, "", OptionalLong.empty()));
    }

    /** Call it before {@link #begin}. */
    void plan(int site, BudgetSchedule.Step step) {
        readings.put(site, step.link(), reading(site, step.link(), OptionalLong.empty()));
        script.computeIfAbsent(step.atUs(), any -> new ArrayList<>()).add(reading(site, step.link(), step.kbps()));
    }

    void begin() {
        loop.execute(() -> {
            new Redialer(network, address, loop, GIVE_UP_MS, this);
            loop.every(BEAT_MS, MILLISECONDS, () -> {
                beating = ++silentBeats <= SILENT_BEATS_WHEN_STOPPED;
                send(List.of());
            });
        });
    }

    void start(long startUs) {
        loop.execute(() -> playDue(startUs));
    }

    /** Byte counters see no packets, so they are told what is lost upstream. Any thread may call it. */
    void showLoss(int site, MeasuredLoss loss) {
        show(ForwarderCall.newBuilder().setSite(site).setSetLoss(loss).build());
    }

    void showPath(int site, UplinkPath path) {
        show(ForwarderCall.newBuilder().setSite(site).setSetPath(path).build());
    }

    /** The same for what a bridge would find of the tiers. */
    void showTiers(int site, SiteTiers found) {
        show(ForwarderCall.newBuilder().setSite(site).setSetTiers(found).build());
    }

    private void show(ForwarderCall call) {
        loop.execute(() -> {
            shown.put(call.getBodyCase(), call.getSite(), call);
            send(List.of(call));
        });
    }

    /** Whether pictures flow: a forwarder that is dead or paused delivers nothing. Any thread may ask. */
    boolean flowing() {
        return link != null && beating;
    }

    @Override
    public void onOpen(Link opened) {
        if (opened.peer().role() != Identity.Role.FORWARDER) {
            throw new OperationFailedException(address + " is not a forwarder, but " + opened.peer());
        }
        link = opened;
        onSignOfLife();
        List<ForwarderCall> calls = new ArrayList<>(shown.values());
        for (SimSite site : sites.values()) {
            calls.addAll(readings.row(site.number).values());
            calls.add(ForwarderCall.newBuilder()
                    .setSite(site.number)
                    .setWatch(Watch.newBuilder().setDecisions(true).setReadsCohorts(true))
                    .build());
        }
        toLane(() -> sites.values().forEach(site -> site.onForwarder(true)));
        send(calls);
    }

    @Override
    public void onFrame(Link from, byte[] frame) {
        onSignOfLife();
        toLane(() -> {
            // A cut is written down before the Delivery that answers it, even when the lane's timer is late.
            uplinks.playDue();
            hear(parse(frame).getEventsList().iterator());
        });
    }

    @Override
    public void onClose(Link closed) {
        link = null;
        toLane(() -> sites.values().forEach(site -> site.onForwarder(false)));
    }

    private void playDue(long startUs) {
        while (!script.isEmpty() && startUs + script.firstKey() <= clock.nowUs(loop)) {
            List<ForwarderCall> due = script.pollFirstEntry().getValue();
            for (ForwarderCall call : due) {
                CutStage.MEASURED.reachedBy(call.getSite());
            }
            send(due);
            due.forEach(
                    call -> readings.put(call.getSite(), call.getSetCapacity().getLink(), call));
        }
        if (!script.isEmpty()) {
            // At least once a second, so that the timer follows the lab clock's drift.
            long waitUs = Math.min(Pacer.US_PER_SECOND, startUs + script.firstKey() - clock.nowUs(loop));
            loop.schedule(waitUs, MICROSECONDS, () -> playDue(startUs));
        }
    }

    private void onSignOfLife() {
        silentBeats = 0;
        beating = true;
    }

    private void send(List<ForwarderCall> calls) {
        Link open = link;
        if (open != null) {
            open.send(ToForwarder.newBuilder().addAllCalls(calls).build().toByteArray());
        }
    }

    private void toLane(Runnable task) {
        inbox.post(task, clock.nowUs(loop));
    }

    private static ForwarderCall reading(int site, String link, OptionalLong kbps) {
        LinkCapacity.Builder capacity = LinkCapacity.newBuilder().setLink(link);
        kbps.ifPresent(capacity::setKbps);
        return ForwarderCall.newBuilder().setSite(site).setSetCapacity(capacity).build();
    }

    private void hear(Iterator<ForwarderEvent> events) {
        if (!events.hasNext()) {
            return;
        }
        ForwarderEvent event = events.next();
        SimSite site = sites.get(event.getSite());
        // During an upgrade, an earlier forwarder does not know all that it can be shown.
        if (event.hasRejected() && !event.getRejected().getDetail().endsWith("does not know the call")) {
            throw new OperationFailedException("the forwarder at " + address + " refuses to serve site "
                    + event.getSite() + ": " + event.getRejected().getCause() + " "
                    + event.getRejected().getDetail());
        } else if (site != null && event.hasDelivery()) {
            site.onDelivery(event.getDelivery());
        } else if (site != null && event.hasCounters()) {
            site.record(site.event().setCounters(event.getCounters()));
        } else if (site != null && event.hasInferred()) {
            site.record(site.event().setInferred(event.getInferred()));
        }
        inbox.continueWith(() -> hear(events));
    }

    private FromForwarder parse(byte[] frame) {
        try {
            return FromForwarder.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("the forwarder at " + address + " sent a malformed frame", e);
        }
    }
}
