package tv.tiercast.core.chain;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Tenure.Outcome;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.TableTerms;
import tv.tiercast.protocol.standby.Applied;

/**
 * One agent's part at one site: it stands by, claims, opens and owns. It has no clock, socket or thread. The agent passes on
 * what happens, and calls {@link #advance} after each batch of that, when the {@link SiteWorld} changes, and at
 * {@link #dueAtMs}.
 */
public final class SiteSteward {
    /** How far the agent has come. */
    public enum Role {
        STANDING_BY,
        CLAIMING,
        OPENING,
        OWNING
    }

    private static final int GRANT_BYTES_PER_VIEWER = 40;

    private static final long LEAST_CLAIM_GAP_MS = 50;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final SiteParts parts;
    private final SiteWorld world;
    private final TableCopy copy;
    private @Nullable Owner claimant;
    private @Nullable Tenure tenure;
    private long replacesEpoch;
    private long claimedMs;

    /** The claim has been granted, but the grant has not come. */
    private boolean grantOwed;

    // The highest that this agent has had, since controllers that lose their history could give them out again.
    private long knownEpoch;
    private long knownVersion;

    private long plannedSeq;

    /** The version beneath cuts that an earlier tenure could not store, while this agent opens the site again. */
    private OptionalLong beforeEarlierCut = OptionalLong.empty();

    public SiteSteward(int site, SiteWorld world) {
        this.parts = SiteParts.of(site, world);
        this.world = world;
        this.copy = parts.copy();
    }

    public Role role() {
        if (tenure == null) {
            return claimant == null ? Role.STANDING_BY : Role.CLAIMING;
        }
        return tenure instanceof ChainWriter ? Role.OWNING : Role.OPENING;
    }

    /** The highest epoch that the agent has heard of. */
    public long knownEpoch() {
        return Math.max(knownEpoch, copy.knownEpoch());
    }

    /** The newest ledger that the agent has seen delivered. */
    public Ledger delivered() {
        return tenure instanceof ChainWriter writer ? writer.chain().base() : copy.delivered();
    }

    /** Its version beneath any fallback. */
    public long tableVersion() {
        return tenure instanceof ChainWriter
                ? delivered().version()
                : copy.table().version();
    }

    /** Of the table beneath any fallback, which a revision of controllers that have lost history cannot have changed. */
    public TableTerms tableTerms() {
        Ledger table = tenure instanceof ChainWriter ? delivered() : copy.table();
        return TableTerms.newBuilder()
                .setOpener(table.owner().getClockId())
                .setVersion(table.version())
                .setConfigVersion(table.configVersion())
                .addAllDeclarations(LinkBudgets.declarations(table.budget()))
                .build();
    }

    /** Whether it may be from an old disk, so that viewers have long left its tiers. One that may be cut from is not. */
    public boolean isDoubted() {
        return !(tenure instanceof ChainWriter) && copy.restsOnDisk() && !isTrusted();
    }

    /** Whether the forwarder has run, and this agent has followed it, since an owner last installed a step. */
    public boolean isUnbroken() {
        return tenure instanceof ChainWriter || copy.isUnbroken();
    }

    /** Whether the forwarder has all that this agent has seen delivered. */
    public boolean hasHandedBack() {
        return tenure instanceof ChainWriter || copy.isHandedBack();
    }

    /** The version beneath the cuts that are delivered, and that the controllers' base is not known to have; or empty. */
    public OptionalLong versionBeforeUnstoredCut() {
        if (tenure instanceof ChainWriter writer) {
            return writer.appender().versionBeforeUnreportedCut();
        }
        return beforeEarlierCut.isPresent() || copy.fallback() == null
                ? beforeEarlierCut
                : OptionalLong.of(copy.table().version());
    }

    /** Whether the forwarder has answered every call, and no step waits to be stored or delivered. */
    public boolean isSettled() {
        return parts.calls().isIdle()
                && (tenure instanceof ChainWriter writer
                        ? writer.chain().entries().isEmpty()
                        : tenure == null);
    }

    /** Whether this owner is the agent, in its present claim or tenure. */
    public boolean isSelf(Owner owner) {
        Owner self = tenure == null ? claimant : tenure.appender().owner();
        return self != null && self.getClockId() == owner.getClockId();
    }

    public long knownRevision() {
        return parts.limits().revision();
    }

    /** Whether the site delivers more than the newest reading or revision allows. */
    public boolean isOverloaded() {
        return parts.limits().isOverloaded(delivered());
    }

    /** What those links carry that {@link #isOverloaded are overloaded}. */
    public long overloadedKbps() {
        return LinkKbps.carriedBy(delivered())
                .sumAbove(parts.limits().maxLoads(delivered().budget()));
    }

    /** What would keep a cut from being made without the controllers. */
    public FallbackObstacle obstacleToCut() {
        if (!parts.calls().isConnected()) {
            return FallbackObstacle.FORWARDER_AWAY;
        }
        FallbackObstacle ofTable = isTrusted() ? copy.obstacleToFallback() : FallbackObstacle.DOUBTED_TABLE;
        return !(tenure instanceof ChainWriter) && copy.isRead() && ofTable != FallbackObstacle.NO_OBSTACLE
                ? ofTable
                : parts.limits().obstacleTo(delivered());
    }

    /** What viewers may be told that they hold; null while that is on no disk. They ignore a table that is too old. */
    public @Nullable Ledger tellable() {
        if (tenure instanceof ChainWriter writer) {
            boolean saved = parts.calls().isSaved();
            Ledger delivered = writer.chain().base();
            return saved || delivered.version() <= writer.appender().storedVersion() ? delivered : null;
        }
        return copy.isSaved() ? copy.delivered() : null;
    }

    /** The owner's delivered and planned ledgers; null unless it owns the site. */
    public @Nullable Chain chain() {
        return tenure instanceof ChainWriter writer ? writer.chain() : null;
    }

    /** Only budgets are planned until a ledger of this version has been surveyed. */
    public long plannedSeq() {
        return tenure instanceof ChainWriter writer ? Math.max(plannedSeq, writer.plannedSeq()) : plannedSeq;
    }

    /** Has an agent that stands by claim the site, unless an epoch later than this one has been granted. */
    public void claim(long failedEpoch) {
        if (role() == Role.STANDING_BY) {
            beforeEarlierCut = OptionalLong.empty();
            beginClaim(failedEpoch);
        }
    }

    private void beginClaim(long failedEpoch) {
        claimant = world.newOwner();
        replacesEpoch = failedEpoch;
        claimedMs = LONG_AGO;
        grantOwed = false;
    }

    /** Takes news of an owner from any source. A forwarder's news has only the epoch. */
    public void onOwner(Owner owner) {
        if (isSelf(owner)) {
            grantOwed = true;
            return;
        }
        knownEpoch = Math.max(knownEpoch, owner.getEpoch());
        if (tenure != null && owner.getEpoch() > tenure.appender().owner().getEpoch()) {
            end(Outcome.REPLACED);
        } else if (owner.getEpoch() > replacesEpoch) {
            claimant = null;
        }
    }

    /** Takes a committed revision. Here and below, {@code echoMs} is the site time that its frame echoes. */
    public void onDeclared(DeclaredBudget declared, long echoMs) {
        parts.limits().onDeclared(declared, echoMs);
    }

    public void onGrant(SiteGrant grant, long echoMs) {
        if (claimant == null || grant.getAsker() != claimant.getClockId()) {
            return;
        }
        claimant = null;
        knownEpoch = Math.max(knownEpoch, grant.getOwner().getEpoch());
        if (grant.getOwner().getClockId() == grant.getAsker()) {
            onDeclared(grant.getDeclared(), echoMs);
            world.onGranted(grant.getOwner());
            tenure = new SiteOpener(parts, grant);
            if (!parts.calls().isConnected()) {
                end(Outcome.OPEN_AGAIN);
            }
        }
    }

    public void onReceipt(SiteReceipt receipt, long echoMs) {
        if (receipt.hasDeclared()) {
            onDeclared(receipt.getDeclared(), echoMs);
        }
        if (tenure == null || receipt.getAsker() != tenure.appender().owner().getClockId()) {
            return;
        }
        switch (receipt.getBroken()) {
            // A repeat mends the first of these. With the second comes a revision that the tail does not fit.
            case NO_RULE_BROKEN, UNKNOWN_PARENT, OVER_THE_DECLARED ->
                tenure.appender().onReceipt(receipt);
            case NOT_THE_OWNER -> {
                knownEpoch = Math.max(knownEpoch, receipt.getOwner().getEpoch());
                end(Outcome.REPLACED);
            }
            default -> end(Outcome.OPEN_AGAIN);
        }
    }

    /** Tells the controllers at once of all that is delivered, since a query waits there. */
    public void reportDelivery() {
        if (tenure != null) {
            tenure.appender().reportNow();
        }
    }

    /** Has an agent that does not own the site replace the note at its forwarder, if that has a table. */
    public void saveNote() {
        if (tenure == null) {
            copy.saveNote();
        }
    }

    public void onNewLeader() {
        claimedMs = LONG_AGO;
        if (tenure != null) {
            tenure.appender().repeatNow();
        }
    }

    /** A forwarder that restarts may forget its fence, and what a closed link had carried is unknown. So a tenure ends with its link. */
    public void onForwarderLink(boolean open) {
        parts.calls().onLink(false);
        end(Outcome.OPEN_AGAIN);
        parts.calls().onLink(open);
        copy.restart();
    }

    public void onForwarderEvent(ForwarderEvent event) {
        parts.calls().onEvent(event);
        ChainWriter opened = tenure instanceof SiteOpener opener ? opener.writer() : null;
        if (opened != null) {
            versionBeforeUnstoredCut()
                    .ifPresent(beneath -> opened.appender()
                            .onCutDelivered(beneath, opened.chain().base().version()));
            tenure = opened;
            world.onOpened(opened.chain().base());
        } else if (event.hasApplied()) {
            onApplied(event.getApplied());
        }
    }

    /** The planning of a cut that is due. Any thread may run it, if nothing else touches the site until the next {@link #advance}. */
    public Runnable draftCut() {
        SiteLimits.EarlyCut cut = tenure instanceof ChainWriter writer
                ? writer.earlyCut()
                : mayActUnheard() ? parts.limits().earlyCutOf(copy.delivered()) : null;
        return cut == null ? () -> {} : () -> parts.draft().plan(cut);
    }

    /** The part of {@link #advance} that cannot wait, since a stored record expires unless it is soon installed. */
    public void installStored() {
        parts.limits().forgetDropsIfUnheard();
        if (tenure instanceof ChainWriter writer) {
            writer.installStored();
        }
    }

    /** Does all that is due. */
    public void advance() {
        parts.limits().forgetDropsIfUnheard();
        if (!(tenure instanceof ChainWriter)) {
            fallBackIfDue();
        }
        if (tenure != null) {
            end(tenure.advance());
        }
        parts.draft().discard();
        if (tenure != null) {
            tenure.appender().flush();
        } else if (claimant != null && claimDueMs() <= world.nowMs()) {
            sendClaim(claimant);
        }
    }

    /** In site time; {@link Long#MAX_VALUE} if only news can give it work. */
    public long dueAtMs() {
        if (tenure == null) {
            return claimant == null ? Long.MAX_VALUE : claimDueMs();
        }
        return Math.min(tenure.appender().dueAtMs(), tenure.dueAtMs());
    }

    /** Another agent's install. If it has changed an owner's table, the owner no longer knows what viewers hold. */
    private void onApplied(Applied applied) {
        if (!(tenure instanceof ChainWriter writer)) {
            copy.onApplied(applied);
        } else if (applied.hasFallback()
                || applied.getVersion() != writer.chain().base().version()) {
            end(Outcome.OPEN_AGAIN);
        }
    }

    private void end(Outcome outcome) {
        Tenure ended = tenure;
        if (ended == null || outcome == Outcome.GOES_ON) {
            return;
        }
        if (ended instanceof ChainWriter writer) {
            plannedSeq = plannedSeq();
            beforeEarlierCut = versionBeforeUnstoredCut();
            copy.resume(writer.chain().base(), writer.chain().at(writer.sentVersion()));
        }
        knownVersion = ended.appender().nextVersion();
        tenure = null;
        copy.restart();
        if (outcome == Outcome.OPEN_AGAIN) {
            beginClaim(ended.appender().owner().getEpoch());
        }
    }

    private long claimDueMs() {
        long everyMs = grantOwed
                ? Math.max(LEAST_CLAIM_GAP_MS, world.patienceMs(copy.table().size() * GRANT_BYTES_PER_VIEWER))
                : world.claimEveryMs(copy.isRead());
        return everyMs == Long.MAX_VALUE ? everyMs : Math.max(0, claimedMs + everyMs);
    }

    private void sendClaim(Owner owner) {
        Ledger delivered = copy.delivered();
        claimedMs = world.nowMs();
        world.send(SiteClaim.newBuilder()
                .setOwner(owner)
                .setReplacesEpoch(replacesEpoch)
                .setKnownEpoch(knownEpoch())
                .setKnownVersion(Math.max(knownVersion, delivered.version()))
                .setKnownRevision(
                        Math.max(parts.limits().revision(), delivered.budget().getRevision()))
                .setWholeTableEpoch(copy.wholeEpoch())
                .build());
    }

    /** Fits a cut without owning the site, so with no round trip and no quorum. */
    private void fallBackIfDue() {
        if (isOnDuty() && parts.calls().isDiskUnknown() && copy.isRead()) {
            copy.read();
        }
        if (!mayActUnheard()) {
            return;
        }
        FallbackOverlay standing = copy.fallback();
        Fallback.Builder next = standing == null
                ? Fallback.newBuilder().setTableVersion(copy.table().version())
                : standing.message().toBuilder();
        SiteLimits.EarlyCut cut = parts.limits().earlyCutOf(copy.delivered());
        if (cut != null && copy.obstacleToFallback() == FallbackObstacle.NO_OBSTACLE) {
            next.addRecords(parts.draft().recordOf(cut));
            FallbackOverlay fallback = new FallbackOverlay(copy.table(), next.build());
            copy.fallBack(fallback);
            world.onCutSent(fallback.delivered());
        }
    }

    private boolean isOnDuty() {
        return copy.holdsFence() || world.surroundings().ownerAbsent();
    }

    private boolean mayActUnheard() {
        return isOnDuty()
                && !copy.isShutOut()
                && isTrusted()
                && parts.calls().isSaved()
                && !(tenure instanceof SiteOpener opener && opener.isInstalling());
    }

    private boolean isTrusted() {
        return copy.isTrusted(world.surroundings().witnessMissing());
    }
}
