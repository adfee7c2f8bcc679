package tv.tiercast.core.chain;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tv.tiercast.core.chain.SiteWorld.Carriage;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.LateInstall;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Numbers one owner's steps, and sends them to the controllers until they are stored or voided. A datagram also has the
 * unanswered steps that it has room for, so it makes up for one that was lost or overtaken. What fits none goes on the link,
 * and later steps follow it there.
 */
final class Appender {
    /** The longest that an idle owner waits to say what it has delivered. */
    static final long REPORT_MS = 200;

    /** The history dates a record by its planning, unless it was delivered this much later. */
    private static final long LATE_MS = 500;

    /** An append of this size fits a datagram, with its sender's header. */
    static final int POSTED_BYTES = 1_050;

    /** Every so many repeats take the link, in case the path drops only the larger datagrams. */
    private static final int LINKED_REPEATS_ONE_IN = 3;

    private static final long NEVER = Long.MAX_VALUE;

    private final SiteWorld world;
    private final SiteLimits limits;
    private final Owner owner;
    private final long firstVersion;
    private final List<ChainStep> unstored = new ArrayList<>();
    private final AppendWindow window;

    private final List<LateInstall> late = new ArrayList<>(0);
    private long lastLateWallMs;
    private long lastVersion;
    private long sentVersion;
    private long linkedVersion;
    private long storedVersion;
    private boolean answered = true;

    private long deliveredVersion;
    private long savedRevision;
    private long baseVersion;
    private long confirmedRevision;
    private long cutVersion;
    private long versionBeforeCut;

    // What the last append said.
    private long reportedVersion;
    private long reportedRevision;

    private boolean rerouted;
    private long reportMs = NEVER;
    private long repeatMs = NEVER;

    Appender(SiteWorld world, SiteLimits limits, Owner owner, long firstVersion) {
        this.world = world;
        this.limits = limits;
        this.owner = owner;
        this.window = new AppendWindow(owner.getClockId());
        this.firstVersion = firstVersion;
        this.lastVersion = firstVersion - 1;
        this.sentVersion = lastVersion;
    }

    Owner owner() {
        return owner;
    }

    /** No version is used twice, so a late receipt can never stand for another step. */
    long nextVersion() {
        return lastVersion + 1;
    }

    /** A step that is not voided is stored if its version is at most this, since every later one descends from it. */
    long storedVersion() {
        return storedVersion;
    }

    /** Whether the next version is within so many of the newest that is both stored and delivered. */
    boolean isWithin(int span) {
        return nextVersion() - Math.max(firstVersion, Math.min(storedVersion, deliveredVersion)) <= span;
    }

    /** See {@link AppendWindow#gathersUntilMs}. Work may join an append that goes anyway, or a restless budget would starve it. */
    long gathersUntilMs(boolean full) {
        if (lastVersion > sentVersion) {
            return 0;
        }
        long diskMs = world.diskMs();
        return Math.max(window.gathersUntilMs(diskMs), full ? 0 : window.easesUntilMs(diskMs));
    }

    /** Takes the step of the {@link #nextVersion}, which voids all that follow its parent. */
    void add(ChainStep step) {
        Invariants.require(Steps.versionOf(step) == nextVersion(), "each step takes the next version");
        long parent = step.getRecord().getParent();
        while (!unstored.isEmpty() && Steps.versionOf(unstored.get(unstored.size() - 1)) > parent) {
            unstored.remove(unstored.size() - 1);
        }
        unstored.add(step);
        lastVersion = Steps.versionOf(step);
    }

    /** Makes {@link #wasAnswered} false until the next receipt. */
    void awaitAnswer() {
        answered = false;
    }

    boolean wasAnswered() {
        return answered;
    }

    void onDelivered(long version) {
        deliveredVersion = version;
        reportMs = Math.min(reportMs, world.nowMs() + REPORT_MS);
    }

    /** Call it for each install, as soon as that is confirmed. None is dated before a late one that it follows. */
    void date(List<SiteRecord> installed) {
        long plannedMs = installed.get(0).getWallMs();
        long wallMs = world.wallMs();
        lastLateWallMs = wallMs - plannedMs > LATE_MS ? wallMs : Math.min(lastLateWallMs, wallMs);
        if (lastLateWallMs > plannedMs) {
            late.add(LateInstall.newBuilder()
                    .setFirstVersion(installed.get(0).getVersion())
                    .setLastVersion(deliveredVersion)
                    .setWallMs(lastLateWallMs)
                    .build());
        }
    }

    /** Until the controllers' base has this version, they show the site as carrying more than it does. */
    void onCutDelivered(long beneath, long version) {
        versionBeforeCut = versionBeforeUnreportedCut().orElse(beneath);
        cutVersion = version;
        reportMs = world.nowMs();
    }

    OptionalLong versionBeforeUnreportedCut() {
        return cutVersion > baseVersion ? OptionalLong.of(versionBeforeCut) : OptionalLong.empty();
    }

    /** An operator may be waiting for this. */
    void onSaved(long revision) {
        if (revision > savedRevision) {
            savedRevision = revision;
            reportMs = world.nowMs();
        }
    }

    void onReceipt(SiteReceipt receipt) {
        answered = true;
        window.onReceipt(receipt.getStoredVersion(), Math.max(0, world.nowMs() - receipt.getSentMs()));
        baseVersion = Math.max(baseVersion, receipt.getBaseVersion());
        late.removeIf(install -> install.getLastVersion() <= baseVersion);
        confirmedRevision = Math.max(confirmedRevision, receipt.getSavedRevision());
        boolean stored = receipt.getStoredVersion() > storedVersion;
        if (stored) {
            storedVersion = receipt.getStoredVersion();
            unstored.removeIf(step -> Steps.versionOf(step) <= storedVersion);
        }
        if (unstored.isEmpty() && baseVersion >= reportedVersion && confirmedRevision >= reportedRevision) {
            window.onProgress();
            repeatMs = rerouted ? repeatMs : NEVER;
        } else if (stored) {
            window.onProgress();
            repeatMs = rerouted ? repeatMs : world.nowMs() + patienceMs();
        }
    }

    /** It takes the link, so that it comes before what is sent there next. */
    void reportNow() {
        if (baseVersion < deliveredVersion || confirmedRevision < savedRevision) {
            send(false, true);
        }
        flush();
    }

    /** What the last leader had may be lost. Even an idle owner asks, in case the new one lacks what was acknowledged. */
    void repeatNow() {
        rerouted = true;
        repeatMs = world.nowMs();
    }

    long dueAtMs() {
        return Math.min(reportMs, repeatMs);
    }

    /** Sends the new steps, or a repeat if one is due. */
    void flush() {
        long nowMs = world.nowMs();
        if (rerouted) {
            rerouted = false;
            window.onNewRoute();
            send(true, false);
        } else if (nowMs >= repeatMs) {
            send(true, window.onRepeat() % LINKED_REPEATS_ONE_IN == 0);
        } else if (lastVersion > sentVersion || nowMs >= reportMs) {
            send(false, false);
        }
    }

    private void send(boolean repeat, boolean needsLink) {
        SiteAppend.Builder append = report();
        int roomBytes = needsLink ? -1 : POSTED_BYTES - append.build().getSerializedSize();
        int linked = repeat ? 0 : countUpTo(linkedVersion);
        int from = repeat || linked > 0 ? 0 : countUpTo(sentVersion);
        boolean posted = bytesFrom(from) <= roomBytes;
        while (posted && from > 0 && bytesFrom(from - 1) <= roomBytes) {
            from--;
        }
        from = posted ? from : linked;
        linkedVersion = posted ? 0 : lastVersion;
        if (lastVersion > sentVersion) {
            window.onSent(lastVersion, world.nowMs());
            sentVersion = lastVersion;
        }
        if (from == 0 || repeatMs == NEVER) {
            repeatMs = world.nowMs() + patienceMs();
        }
        world.send(
                append.addAllSteps(takenAtOnce(unstored.subList(from, unstored.size())))
                        .build(),
                posted ? Carriage.POSTED : from == 0 ? Carriage.LINKED : Carriage.FOLLOWING,
                repeat);
    }

    /** A leader takes no more in one append, and a repeat brings the rest. */
    private static List<ByteString> takenAtOnce(List<ChainStep> steps) {
        long bytes = 0;
        for (int count = 0; count < steps.size(); count++) {
            bytes += steps.get(count).getSerializedSize();
            if (bytes > StepLimits.MAX_STEP_BYTES && count > 0) {
                return Steps.encoded(steps.subList(0, count));
            }
        }
        return Steps.encoded(steps);
    }

    /** Of the unstored steps. */
    private int countUpTo(long version) {
        int count = unstored.size();
        while (count > 0 && Steps.versionOf(unstored.get(count - 1)) > version) {
            count--;
        }
        return count;
    }

    private SiteAppend.Builder report() {
        reportMs = NEVER;
        reportedVersion = deliveredVersion;
        reportedRevision = savedRevision;
        return SiteAppend.newBuilder()
                .setSentMs(world.nowMs())
                .setEpoch(owner.getEpoch())
                .setClockId(owner.getClockId())
                .setDeliveredVersion(deliveredVersion)
                .setSavedRevision(savedRevision)
                .setStoredVersion(storedVersion)
                .addAllLate(late)
                .setKnownRevision(limits.revision());
    }

    private long patienceMs() {
        return window.patienceMs(world.patienceMs(bytesFrom(0)));
    }

    private int bytesFrom(int first) {
        long bytes = 0;
        for (ChainStep step : unstored.subList(first, unstored.size())) {
            bytes += CodedOutputStream.computeMessageSize(SiteAppend.STEPS_FIELD_NUMBER, step);
        }
        return Ints.saturatedCast(bytes);
    }
}
