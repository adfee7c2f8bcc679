package tv.tiercast.forwarder;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.LeftOut;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.CutStage;
import tv.tiercast.runtime.Link;

/**
 * One site's table, and the links that are told what becomes of it. The disk may be an old one, so after a start the site
 * delivers nothing until it has {@linkplain CatchUp caught up}.
 */
final class ForwardedSite {
    private record Watcher(Link link, Watch wants) {}

    private final int id;
    private final InstallValidator validator;
    private final DeliveredTable delivered;
    private final Fanout fanout;
    private final ForwarderOutbox outbox;
    private final SiteAgents colleagues;
    private final SiteReadings readings;
    private final BranchReadings branches;
    private final MonitorWatch monitors;
    private final OwnReading own;
    private final InferredReading inferred;
    private final @Nullable SwitchTrials trials;
    private final CatchUp catchUp = new CatchUp();
    private final LateReadings late = new LateReadings();
    private final List<Link> agents = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private LinkCapacity capacity;
    private SiteTiers tiers;
    private long savedVersion;
    private boolean diskRefuses;
    private boolean reloaded = true;
    private boolean mayLackFallback;
    /** What every agent has been sent last; null if some have had another since. */
    private @Nullable PortList toldPorts;

    private LeftOut toldLeftOut = LeftOut.getDefaultInstance();

    ForwardedSite(
            SavedTable saved,
            DataPlane plane,
            ForwarderOutbox outbox,
            Pulses pulses,
            ObjLongConsumer<ForwardedSite> saveTaken,
            long nowUs) {
        this.id = saved.ledger().site();
        this.validator = saved.validator();
        this.delivered = new DeliveredTable(saved, plane, nowUs);
        this.fanout = delivered.fanout();
        this.outbox = outbox;
        this.savedVersion = saved.ledger().version();
        this.readings = new SiteReadings(
                saved.readings().toBuilder().clearLinks().build(),
                delivered.ledger().budget());
        this.branches = new BranchReadings(saved.readings(), delivered.ledger().budget(), nowUs);
        this.capacity = branches.addTo(readings.capacity());
        this.monitors = new MonitorWatch("the uplink", !readings.isEmpty() && !readings.has(OwnReading.NAME), nowUs);
        this.own = new OwnReading(readings, saved.ledger().version() == 0, nowUs);
        this.inferred = new InferredReading(readings);
        this.colleagues = new SiteAgents(id, outbox, pulses);
        this.tiers = plane.steersVideo()
                ? TierFacts.tidied(saved.ledger().budget().getTiers())
                : SiteTiers.getDefaultInstance();
        this.trials = plane.confirmer() == null
                ? null
                : new SwitchTrials(this, outbox, version -> saveTaken.accept(this, version));
        plane.reportTiers(this::onTiers);
        plane.readNote(validator::note);
    }

    int id() {
        return id;
    }

    InstallValidator validator() {
        return validator;
    }

    DataPlane plane() {
        return fanout.plane();
    }

    long spareKbps(long nowUs) {
        return fanout.spareKbps(nowUs);
    }

    boolean areReadingsSaved() {
        return readings.isSaved() && branches.areSaved();
    }

    /** All that a restart needs of them. The caller logs it. */
    SavedReadings saveReadings() {
        return branches.saveWith(readings.save());
    }

    OwnReading ownReading() {
        return own;
    }

    SiteAgents colleagues() {
        return colleagues;
    }

    /**
     * Runs the answer to a written install once the earlier answers have run, and the switch has had its say.
     *
     * @param saved null if the disk has failed to take it
     */
    void inTurn(Install accepted, InstallValidator.@Nullable Accepted saved, Runnable answer) {
        if (trials == null) {
            answer.run();
        } else {
            trials.add(accepted, saved, answer);
        }
    }

    /** Gives an answer that changes no table its place among those. */
    Runnable inTurn(Runnable answer) {
        return () -> inTurn(Install.getDefaultInstance(), null, answer);
    }

    boolean awaitsSwitch(Install accepted) {
        return trials != null && SwitchTrials.needsTrial(accepted);
    }

    long linkKbps() {
        return SiteReadings.kbpsOf(capacity).orElse(Long.MAX_VALUE);
    }

    /** The switch does not get the next install. */
    void takeBack(Rejected.Cause cause) {
        validator.takeBack(cause, delivered.committed(), delivered.fallback());
    }

    /** The disk holds the table through this version. */
    void onDurable(long version) {
        savedVersion = version;
        diskRefuses = false;
    }

    /**
     * Delivers and confirms an install that is now on the disk, or that the disk has failed to take.
     *
     * @param cutFollows another cut's answer is about to follow, and can take this one along
     */
    void onSaved(
            Link from,
            Install sent,
            InstallValidator.Accepted install,
            boolean cutFollows,
            long acceptedUs,
            long nowUs) {
        mark(CutStage.SAVED, sent);
        long numberBefore = delivered.ledger().version();
        boolean wasReleased = delivered.isReleased();
        Supplier<List<Decision>> decisions = isWatchedFor(Watch::getDecisions)
                ? delivered.decisions(
                        sent, install, !isWatchedFor(wants -> wants.getDecisions() && !wants.getReadsCohorts()))
                : List::of;
        boolean raises = install.records().stream().anyMatch(delivered.ledger()::isRaisedBy);
        LongList changed = delivered.deliver(sent, install, nowUs);
        boolean wasReloaded = reloaded;
        catchUp.onSaved(sent);
        reloaded &= install.records().isEmpty() && !sent.getWitnessed();
        if (!wasReleased && catchUp.isConfirmed()) {
            release(decisions.get(), nowUs);
        }
        mark(CutStage.DELIVERED, sent);
        long version = delivered.committed().version();
        mayLackFallback = (mayLackFallback || sent.getMayLackFallback())
                && install.records().isEmpty();
        validator.onApplied(delivered.committed(), install);
        outbox.add(
                from,
                toAgent()
                        .setInstalled(Installed.newBuilder()
                                .setVersion(version)
                                .setFallbackNumber(delivered.fallbackNumber())));
        colleagues.onSaved(from, sent, install, version, savedVersion >= version, raises);
        if (InstallValidator.isEarlyCut(sent)) {
            colleagues.putOthersAhead(from); // so that a second copy is on its way before any viewer hears of it
            if (!cutFollows) {
                outbox.sendNow(from); // viewers are waiting to be told
            }
        }
        Runnable unconfirmed = plane().takeUnconfirmed();
        if (unconfirmed != null) {
            outbox.sendNow(from);
            from.afterWriting(unconfirmed);
        }
        if (wasReleased && (!changed.isEmpty() || delivered.ledger().version() != numberBefore)) {
            announce(changed, decisions.get(), nowUs, nowUs - acceptedUs);
        }
        if (sent.hasSnapshot() && sent.getSnapshot().getVersion() > numberBefore && wasReloaded) {
            readings.onRestored(delivered.ledger().budget(), sent.getSnapshot().getVersion(), sent.getRestores());
            branches.onRestored(
                    delivered.ledger().budget(), sent.getSnapshot().getVersion(), sent.getRestores(), nowUs);
        }
        readings.onTable(delivered.ledger().budget());
        branches.onTable(delivered.ledger().budget(), !reloaded, nowUs);
        followReadings(nowUs);
    }

    /** Even a cut-off site waits while its switch shows what may be a later cut. */
    void releaseIfDue(long nowUs) {
        if (!delivered.isReleased()
                && catchUp.givesUp(delivered.committed().version(), colleagues.areCutOff(), nowUs)
                && !plane().carriesLessThan(() -> Fanout.feedsOf(delivered.ledger()))) {
            release(List.of(), nowUs);
        }
        plane().keepAsFound();
    }

    private void release(List<Decision> decisions, long nowUs) {
        delivered.release(nowUs);
        if (!watchers.isEmpty()) {
            show(Readouts.whole(fanout, nowUs), decisions);
        }
    }

    void mark(CutStage stage, Install install) {
        if (InstallValidator.isEarlyCut(install)) {
            stage.reachedBy(id);
        }
    }

    /** Returns whether an accepted install is refused after all. See {@link InstallValidator#onWritten}. */
    boolean refusesAfterAll(Link from, Install sent, boolean saved) {
        Rejected rejected = validator.onWritten(sent, saved, delivered.committed(), delivered.fallback());
        if (rejected != null) {
            diskRefuses |= rejected.getCause() == Rejected.Cause.UNSAVED;
            outbox.add(from, event().setRejected(rejected));
        }
        return rejected != null;
    }

    void open(Link agent, Open open, long epoch, ByteString note, long nowUs) {
        if (reloaded) {
            own.onHandedBack(open);
            branches.onHandedBack(open, delivered.committed(), nowUs);
            readings.onHandedBack(
                    open.getReadings(),
                    open.getHaveVersion(),
                    delivered.committed().version());
            followReadings(nowUs);
        }
        catchUp.onOpen(open);
        if (open.getFollow()) {
            colleagues.follow(agent, open);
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
                .setTakesFallbacks(true)
                .setMaxFallbackRecords(FallbackOverlay.MAX_RECORDS)
                .setTellsBudgets(true)
                .setReadsCohorts(true)
                .setReadsCohortRecords(true)
                .setSteersVideo(fanout.plane().steersVideo())
                .setMayLackFallback(mayLackFallback)
                .setReloaded(reloaded);
        PortList ports = plane().ports();
        if (ports != null) {
            answer.setPorts(ports);
            toldPorts = Objects.equals(ports, toldPorts) ? toldPorts : null;
        }
        FallbackOverlay fallback = delivered.fallback();
        if (fallback != null) {
            answer.setFallback(fallback.messageFor(open.getReadsCohorts()));
        }
        outbox.addTable(agent, toAgent().setTable(answer), () -> capacity);
    }

    void watch(Link link, Watch wants, long nowUs) {
        watchers.removeIf(watcher -> watcher.link == link);
        watchers.add(new Watcher(link, wants));
        if (inferred.reading().hasKbps()) {
            outbox.add(link, event().setInferred(inferred.reading()));
        }
        if (wants.getRoster()) {
            colleagues.showRoster(link);
        }
        if (isShown()) {
            outbox.add(link, event().setDelivery(delivered.describe(Readouts.whole(fanout, nowUs))));
        }
    }

    /** Watchers get neither a table that is held back, nor counters without it. */
    private boolean isShown() {
        return delivered.isReleased() || delivered.ledger().version() == 0;
    }

    void forget(Link closed, long nowUs) {
        monitors.onClose(closed, nowUs);
        readings.onHeard(closed, false);
        branches.onClose(closed, nowUs);
        late.forget(closed);
        agents.remove(closed);
        colleagues.forget(closed);
        watchers.removeIf(watcher -> watcher.link == closed);
        followReadings(nowUs);
    }

    void onQuiet(Link link, boolean quiet, long nowUs) {
        monitors.onQuiet(link, quiet);
        readings.onHeard(link, !quiet);
        branches.onQuiet(link, quiet);
        followReadings(nowUs);
    }

    /** Returns whether the reading came in time. It takes effect in {@link #followReadings}. */
    boolean onReading(Link monitor, LinkCapacity reading, long nowUs, long wallMs) {
        String link = reading.getLink();
        Budget table = delivered.ledger().budget();
        if (!link.isEmpty() && (!LinkTree.isName(link) || (!reloaded && LinkBudgets.named(table, link) == null))) {
            outbox.add(
                    monitor,
                    event().setRejected(Rejected.newBuilder()
                            .setCause(Rejected.Cause.MALFORMED)
                            .setDetail("it has no link '" + Ascii.truncate(link, 40, "...") + "'")));
            return false;
        }
        if (late.isOvertaken(monitor, reading, nowUs)) {
            LinkCapacity doubted =
                    reading.toBuilder().setDoubt("its readings arrive too late").build();
            if (link.isEmpty()) {
                monitors.onReading(monitor, doubted, nowUs);
            } else {
                branches.onDoubt(monitor, doubted, table, nowUs);
            }
            return false;
        }
        SiteReadings taken = link.isEmpty()
                ? onUplinkReading(monitor, reading, nowUs, wallMs)
                : branches.onReading(monitor, reading, table, nowUs, wallMs);
        if (taken != null && taken.tvKbps(reading) < reading.getKbps()) {
            outbox.add(monitor, event().setCapacity(LinkCapacity.newBuilder().setKbps(taken.tvKbps(reading))));
        }
        return taken != null;
    }

    private SiteReadings onUplinkReading(Link monitor, LinkCapacity reading, long nowUs, long wallMs) {
        monitors.onReading(monitor, reading, nowUs);
        readings.onReading(monitor, monitor.peer().name(), reading, wallMs);
        own.onMonitor(reading, nowUs);
        own.review(nowUs, wallMs);
        return readings;
    }

    boolean hasNewCapacity() {
        return !branches.addTo(readings.capacity()).equals(capacity);
    }

    /** Fits the handoffs to the lowest reading, and tells the agents, if it has changed. */
    void followReadings(long nowUs) {
        if (hasNewCapacity()) {
            CutStage.READ.reachedBy(id);
            capacity = branches.addTo(readings.capacity());
            LongList changed =
                    fanout.setCapacity(SiteReadings.kbpsOf(capacity), BranchReadings.kbpsOf(capacity), nowUs);
            agents.forEach(agent -> outbox.add(agent, event().setCapacity(capacity)));
            if (linkKbps() < delivered.ledger().loadKbps()) {
                colleagues.warnOwner();
            }
            if (!changed.isEmpty()) {
                announce(changed, List.of(), nowUs, 0);
            }
        }
    }

    /** Answers a withdrawal that has been through the log. */
    void confirmWithdrawal(Link monitor, String link, @Nullable IOException failure) {
        if (failure == null) {
            outbox.add(
                    monitor,
                    event().setCapacity(LinkCapacity.newBuilder()
                            .setWithdraws(true)
                            .addAllRunning(link.isEmpty() ? readings.monitors(true) : branches.runningMonitors(link))));
        } else {
            outbox.add(
                    monitor,
                    event().setRejected(Rejected.newBuilder()
                            .setCause(Rejected.Cause.UNSAVED)
                            .setDetail(
                                    "the reading is withdrawn, but a restart may bring it back, as the disk has failed: "
                                            + failure.getMessage())));
        }
    }

    void endDueHandoffs(long nowUs) {
        LongList ended = fanout.endDueHandoffs(nowUs);
        if (!ended.isEmpty()) {
            announce(ended, List.of(), nowUs, 0);
        }
    }

    void onWallTime(long wallMs) {
        fanout.onWallTime(wallMs);
    }

    private void onTiers(SiteTiers found) {
        SiteTiers next = TierFacts.tidied(found);
        if (!next.equals(tiers)) {
            tiers = next;
            agents.forEach(agent -> outbox.add(agent, event().setTiers(next)));
            agents.forEach(outbox::sendNow);
        }
    }

    /** Call it every 100 ms. */
    void followLoss(long nowUs, long wallMs) {
        if (plane().measuresLoss()) {
            MeasuredLoss loss =
                    plane().takeLoss().toBuilder().setJudged(inferred.judges()).build();
            agents.forEach(agent -> outbox.add(agent, event().setLoss(loss)));
        }
        if (inferred.review(plane().arrivals(nowUs), fanout, nowUs, wallMs)) {
            watchers.forEach(watcher -> outbox.add(watcher.link, event().setInferred(inferred.reading())));
            followReadings(nowUs);
        }
    }

    void sendCounters(LongSupplier clockUs, NodeVitals ofProcess) {
        NodeVitals.Builder vitals = Readouts.vitals(fanout, ofProcess)
                .addAllAttached(monitors.releases())
                .addAllConcerns(monitors.refusedKeys())
                .addAllConcerns(own.concerns())
                .addAllConcerns(inferred.concerns())
                .addAllConcerns(monitors.review(readings.monitors(false), clockUs.getAsLong()));
        branches.describeIn(vitals, clockUs.getAsLong());
        Counters whole = Readouts.counters(fanout, clockUs, isWatchedFor(Watch::getGroupCounters))
                .build();
        Counters total = whole.toBuilder().clearGroups().build();
        Counters.Builder forAgents = total.toBuilder().setVitals(vitals).setTiers(tiers);
        PortList ports = plane().ports();
        // With the ports they wait for the switch, and say whom it has left out.
        if (ports != null
                && !(Objects.equals(ports, toldPorts) && plane().leftOut().equals(toldLeftOut))) {
            toldLeftOut = plane().leftOut();
            toldPorts = ports;
            forAgents.setPorts(ports);
        }
        agents.forEach(
                agent -> outbox.add(agent, toAgent(plane().mayLackRecalled()).setCounters(forAgents)));
        if (!isShown()) {
            return;
        }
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
            show(Readouts.changes(fanout, changed, nowUs, savingUs), decisions);
        }
    }

    private void show(Delivery delivery, List<Decision> decisions) {
        Delivery net = delivered.describe(delivery);
        for (Watcher watcher : watchers) {
            Delivery shown = watcher.wants.getDecisions()
                    ? net.toBuilder().addAllDecisions(decisions).build()
                    : net;
            outbox.add(watcher.link, event().setDelivery(shown));
        }
    }

    /** Once the table is released, an answer waits until the switch has it. */
    private ForwarderEvent.Builder toAgent() {
        return toAgent(plane().mayLackRecalled() && !delivered.isReleased());
    }

    /** An agent may read and correct a table that is called unsaved, but tells nobody of it. */
    private ForwarderEvent.Builder toAgent(boolean undelivered) {
        if (undelivered) {
            return event().setSavedVersion(0);
        }
        return diskRefuses || savedVersion < delivered.committed().version()
                ? event().setSavedVersion(savedVersion)
                : event();
    }

    private ForwarderEvent.Builder event() {
        return ForwarderEvent.newBuilder().setSite(id);
    }
}
