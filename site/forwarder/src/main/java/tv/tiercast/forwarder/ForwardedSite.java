package tv.tiercast.forwarder;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.CutStage;
import tv.tiercast.runtime.Link;

/** One site's table, and the links that are told what becomes of it. */
final class ForwardedSite {
    private record Watcher(Link link, Watch wants) {}

    private final int id;
    private final InstallValidator validator;
    private final DeliveredTable delivered;
    private final Fanout fanout;
    private final ForwarderOutbox outbox;
    private final SiteAgents colleagues;
    private final MonitorWatch monitors;
    private final RateWatch rates = new RateWatch();
    private final List<Link> agents = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private long savedVersion;
    private boolean reloaded = true;

    ForwardedSite(SavedTable saved, DataPlane plane, ForwarderOutbox outbox, Pulses pulses, long nowUs) {
        this.id = saved.ledger().site();
        this.validator = new InstallValidator(saved);
        this.delivered = new DeliveredTable(saved, plane, nowUs);
        this.fanout = delivered.fanout();
        this.outbox = outbox;
        this.savedVersion = saved.ledger().version();
        this.monitors = new MonitorWatch(fanout.capacityKbps().isPresent(), nowUs);
        this.colleagues = new SiteAgents(id, outbox, pulses);
    }

    int id() {
        return id;
    }

    InstallValidator validator() {
        return validator;
    }

    MonitorWatch monitors() {
        return monitors;
    }

    SiteAgents colleagues() {
        return colleagues;
    }

    /** The disk holds the table through this version. */
    void onDurable(long version) {
        savedVersion = version;
    }

    /** Delivers and confirms an install that is now on the disk, or that the disk has failed to take. */
    void onSaved(Link from, Install sent, InstallValidator.Accepted install, long acceptedUs, long nowUs) {
        mark(CutStage.SAVED, sent);
        long numberBefore = fanout.ledger().version();
        Supplier<List<Decision>> decisions = isWatchedFor(Watch::getDecisions)
                ? delivered.decisions(
                        sent, install, !isWatchedFor(wants -> wants.getDecisions() && !wants.getReadsCohorts()))
                : List::of;
        OptionalLong capacityBefore = fanout.capacityKbps();
        LongList changed = delivered.deliver(sent, install, nowUs);
        if (!capacityBefore.equals(fanout.capacityKbps())) {
            tellCapacity();
        }
        mark(CutStage.DELIVERED, sent);
        long version = delivered.committed().version();
        reloaded &= install.records().isEmpty() && !sent.getWitnessed();
        validator.onApplied(delivered.committed(), install);
        outbox.add(
                from,
                toAgent()
                        .setInstalled(Installed.newBuilder()
                                .setVersion(version)
                                .setFallbackNumber(delivered.fallbackNumber())));
        if (sent.hasFallback()) {
            outbox.sendNow(from); // viewers are waiting to be told
        }
        colleagues.onSaved(from, sent, version, delivered.fallback());
        if (!changed.isEmpty() || fanout.ledger().version() != numberBefore) {
            announce(changed, decisions.get(), nowUs, nowUs - acceptedUs);
        }
    }

    void mark(CutStage stage, Install install) {
        if (install.hasFallback()) {
            stage.reachedBy(id);
        }
    }

    /** Refuses a fallback that was accepted, because the disk has not taken it. */
    void onUnsaved(Link from, InstallValidator.Accepted install) {
        outbox.add(from, event().setRejected(validator.withdraw(install, delivered.fallback())));
    }

    void open(Link agent, Open open, long epoch, ByteString note) {
        if (open.getFollow()) {
            colleagues.follow(agent, open.getReadsCohorts());
        }
        if (!agents.contains(agent)) {
            agents.add(agent);
        }
        Ledger table = delivered.committed();
        SiteSnapshot snapshot = table.version() > 0 && table.version() == open.getHaveVersion()
                ? SiteSnapshot.newBuilder()
                        .setSite(id)
                        .setVersion(table.version())
                        .setOwner(table.owner())
                        .build()
                : table.snapshot();
        Table.Builder answer = Table.newBuilder()
                .setEpoch(epoch)
                .setNote(note)
                .setSnapshot(snapshot)
                .setCapacity(Readouts.capacity(fanout))
                .setTakesFallbacks(true)
                .setMaxFallbackRecords(FallbackOverlay.MAX_RECORDS)
                .setTellsBudgets(true)
                .setReadsCohorts(true)
                .setSteersVideo(fanout.plane().steersVideo())
                .setReloaded(reloaded);
        FallbackOverlay fallback = delivered.fallback();
        outbox.add(
                agent,
                toAgent()
                        .setTable(
                                fallback == null
                                        ? answer
                                        : answer.setFallback(fallback.messageFor(open.getReadsCohorts()))));
    }

    void watch(Link link, Watch wants, long nowUs) {
        watchers.removeIf(watcher -> watcher.link == link);
        watchers.add(new Watcher(link, wants));
        if (wants.getRoster()) {
            colleagues.showRoster(link);
        }
        outbox.add(link, event().setDelivery(delivered.describe(Readouts.whole(fanout, nowUs))));
    }

    void forget(Link closed, long nowUs) {
        monitors.onClose(closed, nowUs);
        agents.remove(closed);
        colleagues.forget(closed);
        watchers.removeIf(watcher -> watcher.link == closed);
    }

    /** The monitor repeats its reading in every beat, so a change of the site's share counts from the next. */
    void setCapacity(Link monitor, LinkCapacity reading, long nowUs) {
        monitors.onReading(monitor, reading, nowUs);
        // The fields are unsigned, and the upper half of their range is as good as no limit.
        OptionalLong kbps =
                reading.hasKbps() && reading.getKbps() >= 0 ? OptionalLong.of(reading.getKbps()) : OptionalLong.empty();
        long shareKbps = Math.round(
                reading.getUplinkKbps() * Budgets.tvShare(fanout.ledger().budget()));
        if (reading.getUplinkKbps() > 0 && shareKbps < reading.getKbps()) {
            kbps = OptionalLong.of(shareKbps);
            outbox.add(monitor, event().setCapacity(reading.toBuilder().setKbps(shareKbps)));
        }
        if (fanout.isCapacityAssumed() || !kbps.equals(fanout.capacityKbps())) {
            CutStage.READ.reachedBy(id);
            LongList changed = fanout.setCapacity(kbps, nowUs);
            tellCapacity();
            if (!changed.isEmpty()) {
                announce(changed, List.of(), nowUs, 0);
            }
        }
    }

    private void tellCapacity() {
        agents.forEach(agent -> outbox.add(agent, event().setCapacity(Readouts.capacity(fanout))));
    }

    void endDueHandoffs(long nowUs) {
        LongList ended = fanout.endDueHandoffs(nowUs);
        if (!ended.isEmpty()) {
            announce(ended, List.of(), nowUs, 0);
        }
    }

    void sendCounters(LongSupplier clockUs, NodeVitals ofProcess) {
        NodeVitals vitals = Readouts.vitals(fanout, ofProcess)
                .addAllConcerns(monitors.review(clockUs.getAsLong()))
                .addAllConcerns(rates.review(fanout, clockUs))
                .build();
        Counters whole = Readouts.counters(fanout, clockUs, isWatchedFor(Watch::getGroupCounters))
                .build();
        Counters total = whole.toBuilder().clearGroups().build();
        agents.forEach(agent ->
                outbox.add(agent, toAgent().setCounters(total.toBuilder().setVitals(vitals))));
        for (Watcher watcher : watchers) {
            outbox.add(watcher.link, event().setCounters(watcher.wants.getGroupCounters() ? whole : total));
        }
    }

    private boolean isWatchedFor(Predicate<Watch> wish) {
        for (Watcher watcher : watchers) {
            if (wish.test(watcher.wants)) {
                return true;
            }
        }
        return false;
    }

    private void announce(LongList changed, List<Decision> decisions, long nowUs, long savingUs) {
        if (!watchers.isEmpty()) {
            Delivery net = delivered.describe(Readouts.changes(fanout, changed, nowUs, savingUs));
            for (Watcher watcher : watchers) {
                Delivery shown = watcher.wants.getDecisions()
                        ? net.toBuilder().addAllDecisions(decisions).build()
                        : net;
                outbox.add(watcher.link, event().setDelivery(shown));
            }
        }
    }

    private ForwarderEvent.Builder toAgent() {
        return savedVersion < delivered.committed().version() ? event().setSavedVersion(savedVersion) : event();
    }

    private ForwarderEvent.Builder event() {
        return ForwarderEvent.newBuilder().setSite(id);
    }
}
