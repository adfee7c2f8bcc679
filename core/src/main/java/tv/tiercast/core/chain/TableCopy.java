package tv.tiercast.core.chain;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.standby.Applied;

/**
 * The newest table that an agent has seen delivered, while it has not opened the site. It follows the forwarder, and refills
 * one that has come back with less.
 */
final class TableCopy {
    /** How the copy stands to the forwarder's table. */
    private enum Match {
        UNKNOWN,
        SAME,
        /** The forwarder has an older one, and has not taken this. */
        NEWER
    }

    /** How sure the agent can be that the copy has all that viewers were told. */
    private enum Trust {
        /** It has only seen what a restarted forwarder had, which may be an old disk. */
        NONE,
        /** The copy once had all that was delivered. What it lacks since, only another agent can have told. */
        ONCE_WHOLE,
        /** The forwarder has not restarted since an owner last installed a record or an opening. */
        UNBROKEN;

        /** After the agent has lost sight of the forwarder, or found that it has restarted. */
        Trust broken() {
            return this == UNBROKEN ? ONCE_WHOLE : this;
        }
    }

    private final ForwarderCalls calls;
    private final SiteLimits limits;

    /** This agent's epochs under which no request was answered that the table lacks. Only their owner could have done that. */
    private final Set<Long> answeredEpochs = new HashSet<>();

    private Ledger table;
    private @Nullable FallbackOverlay fallback;
    private Match match = Match.UNKNOWN;
    private int reads;
    private boolean refilled;
    private int maxFallbackRecords;
    private boolean mayLackFallback;

    private Trust trust = Trust.NONE;
    private boolean handedBack;

    /** The forwarder had less than this at the last read. */
    private boolean lacking;

    private boolean fromDisk = true;
    private long forwardersEpoch;
    private long ownEpoch;

    /** Of the last step that this agent sent to the forwarder as the owner, unless that was rejected. */
    private long ownVersion = -1;

    private long confirmedVersion;
    private @Nullable Ledger unconfirmed;

    TableCopy(int site, ForwarderCalls calls, SiteLimits limits) {
        this.calls = calls;
        this.limits = limits;
        this.table = new Ledger(site);
    }

    /** Without the fallback. */
    Ledger table() {
        return table;
    }

    @Nullable
    FallbackOverlay fallback() {
        return fallback;
    }

    Ledger delivered() {
        return fallback == null ? table : fallback.delivered();
    }

    /** Whether the forwarder has answered all that this agent has asked of it. */
    boolean isRead() {
        return match != Match.UNKNOWN;
    }

    boolean isAtForwarder() {
        return match == Match.SAME;
    }

    /** Whether this is what the forwarder has, and viewers can have heard nothing later from it. */
    boolean isTrusted(boolean witnessMissing) {
        return isAtForwarder() && (isUnbroken() || (trust == Trust.ONCE_WHOLE && !witnessMissing));
    }

    boolean isUnbroken() {
        return trust == Trust.UNBROKEN;
    }

    /** Whether the forwarder has shown on this link that it has all that the copy has. */
    boolean isHandedBack() {
        return handedBack;
    }

    /** Whether the forwarder's disk has it. A forwarder that has lost it calls only its own table saved. */
    boolean isSaved() {
        return calls.isSaved() && !lacking;
    }

    /** Whether it is only what a disk says, and no agent that is still running has seen it delivered. */
    boolean restsOnDisk() {
        return fromDisk && !isOwn();
    }

    /** Whether the forwarder has only found it on its disk, and its switch's driver may never have carried it out. */
    boolean mayBeUndelivered() {
        return fromDisk && !calls.isSaved() && !lacking;
    }

    /** Of the last step that the forwarder confirmed to this agent as the owner; 0 if there is none. */
    long confirmedVersion() {
        return confirmedVersion;
    }

    /** What this agent last sent as the owner, if a restarted forwarder lacks that but may have delivered it. */
    @Nullable
    Ledger unconfirmed() {
        return unconfirmed != null && !isUnbroken() && unconfirmed.version() > table.version() ? unconfirmed : null;
    }

    /** The epoch of the table's owner if {@link #isWholeUnder} that, or else 0. */
    long wholeEpoch() {
        long epoch = table.owner().getEpoch();
        return isWholeUnder(epoch) ? epoch : 0;
    }

    /** Whether a log that ends under this epoch can add nothing: no owner has told of what it has beyond the table. */
    boolean isWholeUnder(long endEpoch) {
        return answeredEpochs.contains(endEpoch)
                || (isUnbroken() && endEpoch != 0 && endEpoch == table.owner().getEpoch());
    }

    /** The agent has proposed an opening from this table alone. The log may end with that, though it is never installed. */
    void onOpeningAlone() {
        answeredEpochs.add(ownEpoch);
    }

    /** Whether the forwarder goes on doubting its table until it has taken a record. */
    boolean staysDoubted() {
        return mayLackFallback;
    }

    /** Why the forwarder would take no further record in a fallback. */
    FallbackObstacle obstacleToFallback() {
        // A disk that is lost may have delivered that install, whose numbers a fallback would use again.
        if (mayLackFallback && unconfirmed() != null) {
            return FallbackObstacle.DOUBTED_TABLE;
        }
        return delivered().version() - table.version() < maxFallbackRecords
                ? FallbackObstacle.NO_OBSTACLE
                : FallbackObstacle.TOO_MANY_CUTS;
    }

    long knownEpoch() {
        return Math.max(forwardersEpoch, writingEpoch());
    }

    /** Whether this agent made the forwarder's last fence. */
    boolean holdsFence() {
        return ownEpoch > 0 && ownEpoch >= forwardersEpoch;
    }

    /** Whether an agent that is opening the site has shut this one out. */
    boolean isShutOut() {
        return forwardersEpoch > writingEpoch();
    }

    /** The agent has sent this opening to the forwarder. */
    void onSent(Ledger opened) {
        ownVersion = opened.version();
        unconfirmed = opened;
    }

    /** Takes the ledger back from an owner that has ended. */
    void resume(Ledger delivered, Ledger sent) {
        table = delivered;
        fallback = null;
        lacking = false;
        confirmedVersion = delivered.version();
        ownVersion = sent.version();
        unconfirmed = sent.version() > delivered.version() ? sent : null;
        trust = Trust.ONCE_WHOLE;
        fromDisk = false;
        answeredEpochs.clear();
        answeredEpochs.add(delivered.owner().getEpoch());
    }

    /** Starts again on a new link, or after the agent has ended a role. */
    void restart() {
        calls.abandon();
        reads = 0;
        refilled = false;
        trust = trust.broken();
        handedBack = false;
        read();
    }

    /** Shuts earlier epochs out, and only then reads, so that none of them can change what was read. */
    void fence(long epoch) {
        ownEpoch = epoch;
        calls.install(Install.newBuilder().setEpoch(epoch), ForwarderCalls.IGNORED);
        refilled = false;
        read();
    }

    /** Asks the forwarder to deliver this fallback, which has one more record than any that stands. */
    void fallBack(FallbackOverlay next) {
        match = Match.UNKNOWN;
        reads++;
        calls.install(install().setFallback(next.message()).setDeadlineUs(limits.leaseEndUs()), answer -> {
            reads--;
            if (answer.hasInstalled()) {
                fallback = next;
                match = reads == 0 ? Match.SAME : match;
            } else {
                read();
            }
        });
    }

    void saveNote() {
        Install.Builder install = Install.newBuilder().setEpoch(forwardersEpoch);
        if (isAtForwarder() && table.version() > 0 && calls.addNote(install)) {
            calls.install(install, ForwarderCalls.IGNORED);
        }
    }

    /** Another agent's install. */
    void onApplied(Applied applied) {
        if (match == Match.UNKNOWN) {
            // A read under way will show it. A fallback under way was planned without it, and so is rejected.
            return;
        }
        try {
            if (match == Match.SAME && follow(applied)) {
                return;
            }
        } catch (RejectedRecordException e) {
            // It followed a snapshot, which is not passed on.
        }
        read();
    }

    private boolean follow(Applied applied) {
        table.applyInstalled(applied.getRecordsList());
        if (applied.getRecordsCount() > 0) {
            fallback = null;
            trust = Trust.UNBROKEN;
            fromDisk = false;
            mayLackFallback = false;
        }
        if (applied.hasFallback()) {
            fallback = new FallbackOverlay(table, applied.getFallback());
        }
        return table.version() == applied.getVersion();
    }

    void read() {
        match = Match.UNKNOWN;
        reads++;
        calls.read(
                Open.newBuilder()
                        .setFollow(true)
                        .setReadsCohorts(true)
                        .setReadsCohortRecords(true)
                        .setHaveVersion(table.version()),
                this::onTable);
    }

    private void onTable(ForwarderEvent answer) {
        if (--reads > 0 || !answer.hasTable()) {
            return;
        }
        Table theirs = answer.getTable();
        forwardersEpoch = theirs.getEpoch();
        maxFallbackRecords = Math.min(theirs.getMaxFallbackRecords(), FallbackOverlay.MAX_RECORDS);
        mayLackFallback = theirs.getMayLackFallback();
        lacking = isNewerThan(theirs);
        if (!lacking) {
            take(theirs);
        }
        trust = lacking || theirs.getReloaded() || mayLackFallback ? trust.broken() : Trust.UNBROKEN;
        handedBack = !lacking;
        match = lacking ? Match.NEWER : Match.SAME;
        if (!refilled && !isShutOut() && lacking && mayRefill()) {
            refill();
        }
    }

    private boolean isNewerThan(Table theirs) {
        long version = theirs.getSnapshot().getVersion();
        return version == table.version()
                ? delivered().version() > version + theirs.getFallback().getRecordsCount()
                : table.version() > version;
    }

    private void take(Table theirs) {
        fromDisk = theirs.getReloaded() && (fromDisk || theirs.getSnapshot().getVersion() != table.version());
        if (theirs.getSnapshot().getVersion() != table.version()) {
            table = Ledger.fromSnapshot(theirs.getSnapshot());
        }
        Fallback standing = theirs.getFallback();
        fallback = theirs.hasFallback() ? new FallbackOverlay(table, standing) : null;
    }

    /** A standby may have missed the very cut that put a declaration in force. An owner's unconfirmed cut has put none. */
    private boolean mayRefill() {
        return isOwn() || table.version() == confirmedVersion || !limits.isOverDeclared(delivered());
    }

    /**
     * A replaced owner cannot know that it has been replaced. So a refill vouches for nothing, and the table stays marked
     * until an owner has opened the site again.
     */
    private void refill() {
        Install.Builder install = install().setMayLackFallback(true);
        calls.addNote(install.setSnapshot(table.snapshot()).setRestores(true));
        if (fallback != null) {
            install.setFallback(fallback.message());
        }
        calls.install(install, ForwarderCalls.IGNORED);
        refilled = true;
        read();
    }

    private boolean isOwn() {
        return table.version() == ownVersion;
    }

    private Install.Builder install() {
        return Install.newBuilder().setEpoch(writingEpoch());
    }

    /** Never above the last fence that this agent has made or seen opened, so any other agent's fence shuts it out. */
    private long writingEpoch() {
        return Math.max(ownEpoch, table.owner().getEpoch());
    }
}
