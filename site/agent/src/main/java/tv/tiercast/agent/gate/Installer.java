package tv.tiercast.agent.gate;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.link.ForwarderFitness;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.AppliedBudget;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.runtime.CutStage;

/**
 * Keeps a site's forwarder at the newest version that the {@link InstallGate} lets through. Whenever it is unsure what the
 * forwarder holds, it reads the table again and carries on from there.
 */
public final class Installer {
    private static final Logger LOG = LoggerFactory.getLogger(Installer.class);
    private static final long RETRY_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    /** Refusals that a fresh look at the table sorts out. */
    private static final Set<Rejected.Cause> PASSING = Set.of(
            Rejected.Cause.EXPIRED,
            Rejected.Cause.WRONG_VERSION,
            Rejected.Cause.OLD_EPOCH,
            Rejected.Cause.BUSY,
            Rejected.Cause.FALLEN_BACK,
            Rejected.Cause.UNSAVED);

    /** The way to the forwarder. */
    public interface Forwarder {
        void send(ForwarderCall call);

        /** Sends what has been queued, without waiting for the lane's turn to end. */
        void sendNow(long nowMs);

        /** A time on the forwarder's clock that is no later than this site time. */
        long timeUs(long siteMs);

        /** As {@link #timeUs}, for when a measurement expires. It is long past if our clock has stood still since. */
        long deadlineUs(long siteMs);
    }

    /** Hears of what the forwarder has saved and now delivers. */
    public interface Listener {
        /** With {@code whole}, the ledger changed by more than these records. The trust is still the earlier table's. */
        void onInstalled(List<SiteRecord> records, boolean whole);
    }

    private record Versions(long after, long through) {}

    private final int site;
    private final InstallBacklog backlog;
    private final InstallGate gate;
    private final Forwarder forwarder;
    private final Listener listener;
    private final ForwarderFitness fitness = new ForwarderFitness();
    private ByteString savedNote = ByteString.EMPTY;
    private SavedReadings readings = SavedReadings.getDefaultInstance();
    private AppliedBudget inForce = AppliedBudget.getDefaultInstance();
    /** The forwarder lacks our table, which is too old to deliver. It goes with the install that mends it. */
    private boolean withheld;

    private boolean linked;
    private boolean shutOut;
    private int tablesAwaited;
    private long retryAtMs = NEVER;
    private long sentVersion;
    private @Nullable FallbackOverlay sentFallback;
    /** One that was sent on a link that has closed since, until a table shows what became of it. */
    private @Nullable FallbackOverlay unconfirmedFallback;

    private Versions heldBack = new Versions(0, 0);

    public Installer(int site, InstallBacklog backlog, InstallGate gate, Forwarder forwarder, Listener listener) {
        this.site = site;
        this.backlog = backlog;
        this.gate = gate;
        this.forwarder = forwarder;
        this.listener = listener;
    }

    /** Whether we know what the forwarder holds. */
    public boolean inStep() {
        return linked && tablesAwaited == 0 && retryAtMs == NEVER;
    }

    /** Whether the forwarder has last said that it does not host this site, or not for this agent. */
    public boolean isShutOut() {
        return shutOut;
    }

    public ForwarderFitness fitness() {
        return fitness;
    }

    /** Whether the forwarder has confirmed all that we sent, so that a fallback can be planned on what it delivers. */
    public boolean isSettled() {
        return inStep()
                && sentFallback == null
                && sentVersion == backlog.installed().version();
    }

    /** The fallback that the forwarder is saving for us, if any. */
    public @Nullable FallbackOverlay awaitedFallback() {
        return sentFallback;
    }

    /** Sends a fallback's next record. Call it only while {@link #isSettled}. */
    public void fallBack(SiteRecord record, long epoch, long leaseEndMs, long nowMs) {
        FallbackOverlay standing = backlog.fallback();
        Fallback fallback = (standing == null ? Fallback.newBuilder() : standing.message().toBuilder())
                .setTableVersion(backlog.installed().version())
                .addRecords(record)
                .build();
        send(Install.newBuilder()
                .setEpoch(epoch)
                .setFallback(
                        fitness.readsCohorts() ? fallback : new FallbackOverlay(backlog.installed(), fallback).inRows())
                .setDeadlineUs(forwarder.deadlineUs(leaseEndMs)));
        forwarder.sendNow(nowMs);
        sentFallback = new FallbackOverlay(backlog.installed(), fallback); // while the forwarder syncs
    }

    public void onLink(boolean up, long epoch) {
        backlog.witness().onLink(up, backlog.installed().version(), sentVersion);
        unconfirmedFallback = sentFallback == null ? unconfirmedFallback : sentFallback;
        fitness.onLink();
        linked = up;
        tablesAwaited = 0;
        readTable(epoch);
    }

    /** Keeps the monitors' readings for a forwarder that loses them. */
    public void onCapacity(LinkCapacity capacity) {
        readings = capacity.getAll();
    }

    /** The controllers say that the site's owner has installed this. */
    public void onAppliedBudget(AppliedBudget budget) {
        inForce = budget;
    }

    /** With an epoch, it fences any predecessor first, so that the table cannot change behind our back. */
    public void readTable(long epoch) {
        sentFallback = null; // the table will show what became of it
        if (!linked) {
            return;
        }
        if (epoch != 0) {
            send(Install.newBuilder().setEpoch(epoch));
        }
        forwarder.send(ForwarderCall.newBuilder()
                .setSite(site)
                .setOpen(Open.newBuilder()
                        .setFollow(true)
                        .setReadsCohorts(true)
                        .setReadings(readings)
                        .setHaveVersion(backlog.installed().version()))
                .build());
        tablesAwaited++;
        retryAtMs = NEVER;
    }

    /**
     * Catches up with a table that is ahead of us, and mends one that is behind.
     *
     * @param epoch under which to mend it; 0 to leave that to the owner
     * @param leaseEndMs until when the site may fall back; 0 if it may not
     */
    public void onTable(Table table, long epoch, long ownClockId, ByteString note, long leaseEndMs) {
        // A table is sent without its contents to whoever has them, which may be this site before it started afresh.
        boolean unreadable = !table.getSnapshot().hasBudget()
                && table.getSnapshot().getVersion() > backlog.installed().version();
        if (unreadable || tablesAwaited == 0 || --tablesAwaited > 0) {
            return;
        }
        shutOut = false;
        gate.onForwarderBack();
        savedNote = table.getNote();
        SiteSnapshot held = table.getSnapshot();
        Ledger installed = backlog.installed();
        boolean news = held.getVersion() > installed.version();
        boolean newBudget = news && !held.getBudget().equals(installed.budget());
        fitness.onTable(table);
        FallbackOverlay fallback = backlog.fallback();
        boolean lostFallback = held.getVersion() == installed.version()
                && fallback != null
                && table.getFallback().getRecordsCount() < fallback.message().getRecordsCount()
                && fallback.startsWith(table.getFallback(), installed);
        // An owner whose grant we never saw installed may be a new agent, which knows only what the disk says.
        long mendEpoch = epoch == 0 && table.getEpoch() > installed.owner().getEpoch() ? table.getEpoch() : epoch;
        boolean restores = (held.getVersion() < installed.version() || lostFallback) && mendEpoch != 0;
        withheld = restores
                && inForce.getVersion() > installed.version()
                && inForce.getKbps() < backlog.delivered().loadKbps();
        // It may have been delivered, and lost with the disk. If it was not, it is a new one, and so needs the lease.
        if (restores
                && !withheld
                && held.getVersion() < installed.version()
                && leaseEndMs != 0
                && unconfirmedFallback != null
                && unconfirmedFallback.message().getTableVersion() == installed.version()) {
            sentFallback = unconfirmedFallback;
        }
        unconfirmedFallback = null;
        if (news) {
            gate.forgetMend();
            if (backlog.stepAt(held.getVersion()) != null) {
                take(held.getVersion());
            } else {
                backlog.adopt(held);
                listener.onInstalled(List.of(), true);
            }
        }
        sentVersion = backlog.installed().version();
        TableWitness.Reading reading = backlog.installed().owner().getClockId() == ownClockId
                ? TableWitness.Reading.OWN
                : newBudget ? TableWitness.Reading.NEWS : TableWitness.Reading.KNOWN;
        backlog.witness().onTable(table, reading, sentVersion);
        if (table.getReloaded() && backlog.mayHaveLostFallback()) {
            gate.forgetMend(); // no earlier answer has skipped that fallback's numbers
        }
        // The forwarder keeps the owner's word for its table, so that it outlasts the agents.
        boolean vouches = table.getReloaded() && backlog.trust() == TableTrust.WITNESSED && epoch != 0;
        Install.Builder word =
                Install.newBuilder().setWitnessed(vouches).setMayLackFallback(vouches && backlog.mayHaveLostFallback());
        if (withheld) {
            LOG.warn("Site {}: the forwarder has lost its table, and ours is from before a cut", site);
        } else if (restores) {
            LOG.warn(
                    "Site {}: the forwarder is back at version {}; restoring {}", site, held.getVersion(), sentVersion);
            Install.Builder restore = restoring(note).setEpoch(mendEpoch).mergeFrom(word.build());
            send(sentFallback == null ? restore : restore.setDeadlineUs(forwarder.deadlineUs(leaseEndMs)));
        } else if (vouches) {
            send(word.setEpoch(epoch));
        }
        follow(table.getFallback());
    }

    /**
     * Follows another agent's install, as a standby does all day.
     *
     * @param epoch ours; 0 if we do not own the site
     */
    public void onApplied(Applied applied, long epoch) {
        long version = applied.getVersion();
        if (version <= backlog.installed().version()) {
            if (applied.hasFallback() && version == backlog.installed().version()) {
                follow(applied.getFallback());
            } else if (epoch == 0 && inStep() && backlog.trust() != TableTrust.WITNESSED) {
                readTable(0); // the owner may have vouched for it, which only the table says
            }
            return;
        }
        if (epoch == 0 && backlog.steps().isEmpty()) {
            applied.getRecordsList().forEach(record -> gate.receive(record, 0));
        }
        // A table that we have asked for would show it too, but the forwarder may lose its disk before it answers.
        boolean follows = inStep()
                ? epoch == 0 && backlog.version() == version && !applied.hasFallback()
                : applied.getRecordsCount() > 0 && backlog.stepAt(version) != null;
        if (follows) {
            gate.forgetMend();
            sentVersion = version;
            confirm(version);
        } else if (inStep()) {
            readTable(epoch);
        }
    }

    /** We have lost the site. What we had not installed is for the next owner to judge, and we follow the forwarder. */
    public void standBy() {
        gate.forgetMend();
        if (backlog.dropWaiting()) {
            readTable(0);
        }
    }

    public void onInstalled(Installed installed) {
        long version = installed.getVersion();
        if (sentFallback != null && sentFallback.number() == installed.getFallbackNumber()) {
            FallbackOverlay confirmed = sentFallback;
            sentFallback = null;
            CutStage.CONFIRMED.reachedBy(site);
            lay(confirmed);
        } else if (version <= sentVersion && backlog.stepAt(version) != null) {
            confirm(version);
        }
    }

    public void onRejected(Rejected rejected, long epoch, long nowMs) {
        Rejected.Cause cause = rejected.getCause();
        if (cause == Rejected.Cause.NOT_ALLOWED) {
            tablesAwaited = 0; // an Open was refused too
            shutOut = true;
        }
        if (!inStep()) {
            return;
        }
        if (sentFallback != null && cause != Rejected.Cause.WRONG_VERSION) {
            sentFallback = null;
            fitness.onRefused(nowMs);
        }
        if (cause == Rejected.Cause.EXPIRED) {
            gate.expire(sentVersion);
        }
        if (PASSING.contains(cause)) {
            readTable(epoch);
        } else {
            LOG.error("Site {}: the forwarder refused a call ({}): {}", site, cause, rejected.getDetail());
            retryAtMs = nowMs + RETRY_MS;
        }
    }

    /**
     * Sends what may go now.
     *
     * @param epoch ours; 0 if we do not own the site
     * @param note what the next agent should find
     * @param fallingBack whether a fallback is being made or told, so that no step may go
     */
    public void advance(
            long epoch, ByteString note, long capacityKbps, boolean cutOff, boolean fallingBack, long nowMs) {
        backlog.fold(sentVersion);
        backlog.witness().advance(backlog.installed().version(), nowMs);
        fitness.advance(backlog.installed().version(), nowMs);
        if (nowMs >= retryAtMs) {
            readTable(epoch);
        }
        if (epoch == 0 || !inStep()) {
            return;
        }
        if (!note.isEmpty() && !note.equals(savedNote)) {
            send(Install.newBuilder().setEpoch(epoch).setNote(note));
            savedNote = note;
        }
        // The site cannot fall back until a mend has skipped the numbers of a lost fallback, so that waits for no
        // record.
        boolean idle = backlog.fallback() == null && backlog.version() <= sentVersion && !backlog.mayHaveLostFallback();
        if (fallingBack || idle) {
            return;
        }
        if (backlog.trust() == TableTrust.AWAITING_STANDBY && backlog.mayHaveLostFallback()) {
            return;
        }
        Versions waiting = new Versions(sentVersion, backlog.version());
        // A cut-off site's table stands still, whatever becomes of the link or of the held steps' dates.
        if (cutOff && waiting.equals(heldBack)) {
            return;
        }
        List<InstallStep> release = gate.release(sentVersion, nowMs, capacityKbps);
        if (release.isEmpty()) {
            heldBack = waiting;
        } else {
            send(installOf(release).setEpoch(epoch));
            sentVersion = release.get(release.size() - 1).version;
            fitness.onSent(sentVersion, nowMs);
        }
    }

    private Install.Builder restoring(ByteString note) {
        savedNote = note;
        Install.Builder restore = Install.newBuilder()
                .setRestores(true)
                .setSnapshot(backlog.installed().snapshot())
                .setNote(note);
        FallbackOverlay fallback = sentFallback == null ? backlog.fallback() : sentFallback;
        return fallback == null ? restore : restore.setFallback(fallback.messageFor(fitness.readsCohorts()));
    }

    /** The deadline goes along, since either of us may be paused before the forwarder applies it. */
    private Install.Builder installOf(List<InstallStep> release) {
        Install.Builder install = Install.newBuilder().addAllRecords(InstallStep.recordsAfterLastSnapshot(release));
        SiteSnapshot snapshot = InstallStep.lastSnapshot(release);
        if (snapshot != null || withheld) {
            install.setSnapshot(
                    snapshot != null ? snapshot : backlog.installed().snapshot());
            withheld = false;
        }
        long deadlineMs = InstallStep.deadlineMs(release);
        if (deadlineMs != InstallStep.NEVER) {
            install.setDeadlineUs(forwarder.deadlineUs(deadlineMs));
        }
        return install;
    }

    /** Takes a fallback that the forwarder delivers, if it is news. */
    private void follow(Fallback fallback) {
        FallbackOverlay known = backlog.fallback();
        if (fallback.getTableVersion() == backlog.installed().version()
                && fallback.getRecordsCount() > 0
                && (known == null || !known.startsWith(fallback, backlog.installed()))) {
            lay(new FallbackOverlay(backlog.installed(), fallback));
        }
    }

    private void lay(FallbackOverlay fallback) {
        gate.forgetMend();
        backlog.lay(fallback);
        listener.onInstalled(fallback.message().getRecordsList(), false);
    }

    private void confirm(long version) {
        take(version);
        backlog.witness().onInstalled(version);
    }

    /** Applies the steps up to a version that the forwarder has. */
    private void take(long version) {
        List<SiteRecord> records = new ArrayList<>();
        boolean whole = false;
        for (InstallStep step : backlog.confirm(version)) {
            if (step.record == null) {
                whole = true;
            } else {
                records.add(step.record);
            }
        }
        listener.onInstalled(records, whole);
    }

    private void send(Install.Builder install) {
        forwarder.send(
                ForwarderCall.newBuilder().setSite(site).setInstall(install).build());
    }
}
