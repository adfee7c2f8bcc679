package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.LateInstall;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Numbers one owner's steps, and sends them to the controllers until they are stored or voided. */
final class Appender {
    /** The longest that an idle owner waits to say what it has delivered. */
    static final long REPORT_MS = 200;

    /** Controllers that take longer to answer are slow or busy. */
    private static final long PROMPT_MS = 50;

    /** After so many in a row that no disk explains, the controllers count as busy. */
    private static final int LATE_RECEIPTS = 3;

    /** The history dates a record by its planning, unless it was delivered this much later. */
    private static final long LATE_MS = 500;

    /** A longer tail is repeated only once an inquiry has shown that it is lost. It is more often late, and its copies would keep busy controllers from ever catching up. */
    private static final int STEPS_REPEATED_UNASKED = 2;

    /** So many steps, and one for so many viewers, may wait for {@link #WINDOW_MS}. If they wait longer, fewer may. */
    private static final int WINDOW_STEPS = 4;

    private static final int VIEWERS_PER_STEP = 128;
    private static final long WINDOW_MS = 400;
    /** One for the moves that are due, and one for a request. */
    private static final int LEAST_WINDOW = 2;

    private static final long NEVER = Long.MAX_VALUE;

    private record Sending(long version, long atMs) {}

    private final SiteWorld world;
    private final SiteLimits limits;
    private final Owner owner;
    private final long firstVersion;
    private final List<ChainStep> unstored = new ArrayList<>();
    private final ArrayDeque<Sending> unanswered = new ArrayDeque<>();

    private final List<LateInstall> late = new ArrayList<>(0);
    private long lastLateWallMs;
    private long lastVersion;
    private long sentVersion;
    private long storedVersion;
    private boolean answered = true;

    private long deliveredVersion;
    private long savedRevision;
    private long baseVersion;
    private long confirmedRevision;
    private long cutVersion;
    private long versionBeforeCut;
    private long inquiries;

    // The first inquiry that is unanswered, or 0, and the newest version that was sent before it.
    private long openInquiry;
    private long inquiredVersion;
    private boolean lost;

    private long lastTookMs;
    private int lateReceipts;
    private long reportMs = NEVER;
    private long repeatMs = NEVER;

    Appender(SiteWorld world, SiteLimits limits, Owner owner, long firstVersion) {
        this.world = world;
        this.limits = limits;
        this.owner = owner;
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

    /**
     * The site time before which routine work should gather. Behind busy controllers about two appends are under way, however
     * many requests come. Their queues would otherwise grow until no measurement outlasts them, and nobody could be raised.
     */
    long gathersUntilMs() {
        // A slow disk takes any number of appends in one sync, and one that gathered would only miss that sync.
        if (unanswered.isEmpty() || lateReceipts < LATE_RECEIPTS) {
            return 0;
        }
        long waitedMs = unanswered.getLast().atMs - unanswered.getFirst().atMs;
        return unanswered.getLast().atMs + Math.max(waitedMs, lastTookMs / 2);
    }

    /**
     * Whether a site of this size may add routine work. Behind busy controllers the backlog stays at the sites, where
     * requests keep their priorities and no measurement grows old. Holding back would not quicken a long path or a disk.
     */
    boolean hasRoom(int viewers) {
        long waitedMs = unanswered.isEmpty() ? 0 : world.nowMs() - unanswered.getFirst().atMs;
        long queuedMs = Math.max(lastTookMs, waitedMs);
        return unstored.size() < LEAST_WINDOW
                || queuedMs < PROMPT_MS
                || !world.isAReplicaBusy()
                || unstored.size() * queuedMs < (WINDOW_STEPS + viewers / VIEWERS_PER_STEP) * WINDOW_MS;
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
        reportMs = Math.min(reportMs, world.nowMs() + Math.max(REPORT_MS, unanswered.isEmpty() ? 0 : lastTookMs));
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
        if (receipt.getStoredVersion() > storedVersion) {
            storedVersion = receipt.getStoredVersion();
            unstored.removeIf(step -> Steps.versionOf(step) <= storedVersion);
            while (!unanswered.isEmpty() && unanswered.getFirst().version <= storedVersion) {
                lastTookMs = world.nowMs() - unanswered.removeFirst().atMs;
            }

            lateReceipts = lastTookMs - world.diskMs() >= PROMPT_MS ? lateReceipts + 1 : 0;

            repeatMs = world.nowMs() + patienceMs();
        }
        if (openInquiry != 0 && (receipt.getInquiry() >= openInquiry || storedVersion >= inquiredVersion)) {
            openInquiry = 0;
            lost = storedVersion < inquiredVersion;
            repeatMs = lost ? world.nowMs() : repeatMs;
        }
        baseVersion = Math.max(baseVersion, receipt.getBaseVersion());
        late.removeIf(install -> install.getLastVersion() <= baseVersion);
        confirmedRevision = Math.max(confirmedRevision, receipt.getSavedRevision());
        if (unstored.isEmpty() && baseVersion >= deliveredVersion && confirmedRevision >= savedRevision) {
            repeatMs = NEVER;
        }
    }

    void reportNow() {
        reportMs = reportMs == NEVER ? NEVER : world.nowMs();
        flush();
    }

    /** What the last leader had may be lost. Even an idle owner asks, in case the new one lacks what was acknowledged. */
    void repeatNow() {
        repeatMs = world.nowMs();
    }

    long dueAtMs() {
        return Math.min(reportMs, repeatMs);
    }

    /** Sends the new steps, after any repeat that is due. */
    void flush() {
        long nowMs = world.nowMs();
        if (nowMs >= repeatMs) {
            repeatMs = nowMs + patienceMs();
            repeat();
        }
        if (lastVersion > sentVersion || nowMs >= reportMs) {
            SiteAppend.Builder append =
                    report().addAllSteps(takenAtOnce(unstored.subList(countSent(), unstored.size())));
            if (lastVersion > sentVersion) {
                unanswered.add(new Sending(lastVersion, nowMs));
            }
            sentVersion = lastVersion;
            repeatMs = repeatMs == NEVER ? nowMs + patienceMs() : repeatMs;
            world.send(append.build(), false);
        }
    }

    /** It has all the steps, in order, since one that is lost fails the rest. */
    private void repeat() {
        SiteAppend.Builder append = report();
        if (lost || countSent() <= STEPS_REPEATED_UNASKED) {
            lost = false;
            openInquiry = 0;
            append.addAllSteps(takenAtOnce(unstored.subList(0, countSent())));
        } else {
            append.setInquiry(++inquiries);
            if (openInquiry == 0) {
                openInquiry = inquiries;
                inquiredVersion = sentVersion;
            }
        }
        world.send(append.build(), true);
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
    private int countSent() {
        int count = unstored.size();
        while (count > 0 && Steps.versionOf(unstored.get(count - 1)) > sentVersion) {
            count--;
        }
        return count;
    }

    private SiteAppend.Builder report() {
        reportMs = NEVER;
        return SiteAppend.newBuilder()
                .setEpoch(owner.getEpoch())
                .setClockId(owner.getClockId())
                .setDeliveredVersion(deliveredVersion)
                .setSavedRevision(savedRevision)
                .setStoredVersion(storedVersion)
                .addAllLate(late)
                .setKnownRevision(limits.revision());
    }

    private long patienceMs() {
        return world.patienceMs(
                unstored.stream().mapToInt(ChainStep::getSerializedSize).sum());
    }
}
