package tv.tiercast.core.chain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;

/** Numbers one owner's steps, and sends them to the controllers until they are stored or voided. */
final class Appender {
    /** The longest that an idle owner waits to say what it has delivered. */
    static final long REPORT_MS = 200;

    /** Controllers that take longer to answer are slow or busy. */
    private static final long PROMPT_MS = 50;

    /** After so many in a row that no commit explains, the controllers count as busy until one is prompt again. */
    private static final int LATE_RECEIPTS = 3;

    private static final long NEVER = Long.MAX_VALUE;

    private record Sending(long version, long atMs) {}

    private final SiteWorld world;
    private final SiteLimits limits;
    private final Owner owner;
    private final long firstVersion;
    private final List<ChainStep> unstored = new ArrayList<>();
    private final ArrayDeque<Sending> unanswered = new ArrayDeque<>();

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

    /** Takes the step of the {@link #nextVersion}, which voids all that follow its parent. */
    void add(ChainStep step) {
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
            if (lastTookMs < PROMPT_MS || lateReceipts < LATE_RECEIPTS) {
                lateReceipts = lastTookMs - world.commitMs() >= PROMPT_MS ? lateReceipts + 1 : 0;
            }
            repeatMs = world.nowMs() + patienceMs();
        }
        baseVersion = Math.max(baseVersion, receipt.getBaseVersion());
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

    /** Sends the new steps. Once a repeat is due it sends all that are unstored, in order, since one lost step fails the rest. */
    void flush() {
        long nowMs = world.nowMs();
        boolean repeats = nowMs >= repeatMs;
        if (lastVersion <= sentVersion && nowMs < reportMs && !repeats) {
            return;
        }
        SiteAppend.Builder append = SiteAppend.newBuilder()
                .setEpoch(owner.getEpoch())
                .setClockId(owner.getClockId())
                .setDeliveredVersion(deliveredVersion)
                .setSavedRevision(savedRevision)
                .setStoredVersion(storedVersion)
                .setKnownRevision(limits.revision());
        unstored.stream()
                .filter(step -> repeats || Steps.versionOf(step) > sentVersion)
                .forEach(append::addSteps);
        if (lastVersion > sentVersion) {
            unanswered.add(new Sending(lastVersion, nowMs));
        }
        sentVersion = lastVersion;
        reportMs = NEVER;
        repeatMs = repeats || repeatMs == NEVER ? nowMs + patienceMs() : repeatMs;
        world.send(append.build(), repeats);
    }

    private long patienceMs() {
        return world.patienceMs(
                unstored.stream().mapToInt(ChainStep::getSerializedSize).sum());
    }
}
