package tv.tiercast.core.chain;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.KeptStep;
import tv.tiercast.protocol.chain.LateInstall;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;

/**
 * What a replica keeps of one site. It grants epochs, and stores the owner's steps by their counts, without a ledger. Every
 * replica makes the same calls in the order of the shard's log, and gets the same answers.
 */
public final class ChainKeeper {
    /** Hears of each step as it becomes part of the base, from which no void can take it back. */
    @FunctionalInterface
    public interface Delivery {
        /**
         * The keeper's facts are those after the step.
         *
         * @param lateWallMs when a record was delivered, if that was long after it was planned; or else 0
         */
        void accept(StoredStep step, long lateWallMs, SiteFacts before);
    }

    private final StoredTail tail;
    private final SiteBytes bytes;

    // The last budget that was found within the last declarations.
    private @Nullable Budget obedient;
    private @Nullable Declared obeyed;

    private Owner granted;
    private long firstVersion;
    private Declared declared;
    private long savedRevision;
    private int unfoldedCopies;

    /** Takes over the ledger of a new site, or one that 0.5.0 has stored. */
    public ChainKeeper(Ledger ledger) {
        tail = new StoredTail(SiteFacts.of(ledger));
        bytes = new SiteBytes(ledger.snapshot().toByteString(), List.of());
        granted = ledger.owner();
        declared = Declared.first(ledger.budget());
    }

    public ChainKeeper(KeptSite kept) {
        StoredChain stored = kept.getChain();
        bytes = new SiteBytes(stored.getSnapshot(), stored.getDeliveredList());
        tail = new StoredTail(SiteFacts.of(kept.getFacts()));
        for (ByteString encoded : stored.getTailList()) {
            StoredStep step = new StoredStep(encoded);
            tail.add(step, tail.parentOf(step).after(step));
        }
        granted = kept.getGranted();
        firstVersion = kept.getFirstVersion();
        declared = new Declared(kept.getDeclared());
        savedRevision = kept.getSavedRevision();
    }

    public KeptSite toMessage() {
        return KeptSite.newBuilder()
                .setChain(stored())
                .setFacts(delivered().toMessage())
                .setGranted(granted)
                .setFirstVersion(firstVersion)
                .setDeclared(declared.message())
                .setSavedRevision(savedRevision)
                .build();
    }

    /** Of the newest version that is known to be delivered. */
    public SiteFacts delivered() {
        return tail.delivered();
    }

    /** Of the newest step, which may yet be voided. */
    public SiteFacts end() {
        return tail.end();
    }

    /** The steps between the two, as a view. */
    public List<StoredStep> tail() {
        return tail.steps();
    }

    /** For a {@link Rebuild}, on any thread. It copies no bytes. */
    public StoredChain stored() {
        return bytes.toMessage()
                .addAllTail(Lists.transform(tail.steps(), StoredStep::bytes))
                .build();
    }

    /** A rebuild, which takes a millisecond or more. */
    public Chain chain() {
        return new Rebuild(stored()).chain();
    }

    /** Of the steps that were delivered after the snapshot. */
    public long unfoldedBytes() {
        return bytes.stepBytes();
    }

    /** How many of those cost a rebuild a whole ledger, as cuts and voids do, however small they are. */
    public int unfoldedCopies() {
        return unfoldedCopies;
    }

    /** What is delivered so far, from which any thread may make a new snapshot. Only the newest fold may be ended. */
    public StoredChain beginFold() {
        bytes.closePage();
        unfoldedCopies = 0;
        return bytes.toMessage().build();
    }

    /** Takes the snapshot of that chain, which had so many pages, in its place. It changes nothing that a rebuild makes. */
    public void endFold(int pages, ByteString snapshot) {
        bytes.replace(pages, snapshot);
    }

    public Owner granted() {
        return granted;
    }

    public Declared declared() {
        return declared;
    }

    /** The result binds every step that is stored from now on. */
    public Declared revise(UnaryOperator<Declared> change) {
        declared = change.apply(declared);
        return declared;
    }

    /** Whether the site has delivered and saved this revision or a later one, in a step that is stored. */
    public boolean isInForce(long revision) {
        return savedRevision >= revision;
    }

    /**
     * Grants the next epoch, unless the claim is older than the last grant or names impossible numbers. Whether its agent
     * may replace that owner is for the caller to decide beforehand.
     *
     * @param wallMs as the log's entry has it
     */
    public SiteGrant claim(SiteClaim claim, long wallMs) {
        long asker = claim.getOwner().getClockId();
        if (!isGranted(asker) && claim.getReplacesEpoch() >= granted.getEpoch() && isPossible(claim, wallMs)) {
            long epoch = Math.max(granted.getEpoch(), claim.getKnownEpoch()) + 1;
            granted = claim.getOwner().toBuilder().setEpoch(epoch).build();
            firstVersion = Math.max(newestVersion(), claim.getKnownVersion()) + VersionSpans.LEAP;
            declared = declared.above(claim.getKnownRevision());
        }
        SiteGrant.Builder grant = SiteGrant.newBuilder().setAsker(asker).setOwner(granted);
        if (!isGranted(asker)) {
            return grant.build();
        }
        long endEpoch = end().owner().getEpoch();
        if (endEpoch == 0 || endEpoch != claim.getWholeTableEpoch()) {
            grant.setChain(bytes.sinceOpening(delivered().site())
                    .addAllTail(Lists.transform(tail.steps(), StoredStep::bytes)));
        }
        return grant.setFirstVersion(firstVersion)
                .setDeclared(declared.message())
                .setEndEpoch(endEpoch)
                .build();
    }

    public SiteReceipt append(SiteAppend append, Delivery onDelivered) {
        return append(append, 0, false, onDelivered);
    }

    /**
     * Stores the steps up to the first that breaks a rule. It throws nothing, whatever the append holds.
     *
     * @param wallMs as the log's entry has it
     * @param afterLoss whether the site has yet to be opened since a loss of history
     */
    public SiteReceipt append(SiteAppend append, long wallMs, boolean afterLoss, Delivery watcher) {
        Delivery onDelivered = (step, lateWallMs, before) -> {
            KeptStep.Builder kept = KeptStep.newBuilder().setStep(step.bytes()).setLateWallMs(lateWallMs);
            if (step.isOpening()) {
                kept.setLoggedWallMs(wallMs).setAfterLoss(afterLoss);
            }
            bytes.add(kept.build(), step.isOpening());
            unfoldedCopies += step.needsCopy() ? 1 : 0;
            watcher.accept(step, lateWallMs, before);
        };
        SiteReceipt.Builder receipt =
                SiteReceipt.newBuilder().setAsker(append.getClockId()).setSentMs(append.getSentMs());

        if (isFromFormerOwner(append)) {
            return receipt.setBroken(BrokenRule.NOT_THE_OWNER).setOwner(granted).build();
        }
        if (append.getEpoch() != granted.getEpoch()
                || append.getStoredVersion() > end().version()
                || append.getKnownRevision() > declared.revision()) {
            return receipt.setBroken(BrokenRule.HISTORY_LOST).build();
        }
        try {
            for (int i = 0; i < append.getStepsCount(); i++) {
                followDelivery(append, onDelivered);
                store(new StoredStep(append.getSteps(i)), append, onDelivered);
            }
        } catch (BrokenRuleException e) {
            receipt.setBroken(e.rule()).setDetail(String.valueOf(e.getMessage()));
        }
        followDelivery(append, onDelivered);
        if (append.getKnownRevision() < declared.revision()) {
            receipt.setDeclared(declared.message());
        }
        return receipt.setStoredVersion(end().version())
                .setBaseVersion(delivered().version())
                .setSavedRevision(savedRevision)
                .build();
    }

    /** Such an append changes nothing, and gets the same answer ever after. So it needs no place in the log. */
    public boolean isFromFormerOwner(SiteAppend append) {
        return append.getEpoch() < granted.getEpoch()
                || (append.getEpoch() == granted.getEpoch() && !isGranted(append.getClockId()));
    }

    /** Throws {@link BrokenRuleException} if the step can never be stored, as far as that shows without its chain. */
    public void checkAlone(StoredStep step) {
        StepLimits.checkAlone(step, delivered().site(), granted);
    }

    /** Whether a step of this version is stored already, or was voided. */
    boolean isPast(long version) {
        return version <= end().version() || version < firstVersion;
    }

    /** Whether a step is too far ahead of what it follows, since a rebuild goes through each version between. */
    boolean isTooFarAhead(StoredStep step) {
        long parent = step.isOpening() ? newestVersion() : step.parent();
        return Long.compareUnsigned(step.version() - parent, VersionSpans.ACCEPTED) > 0;
    }

    private void store(StoredStep step, SiteAppend append, Delivery onDelivered) {
        if (isPast(step.version())) {
            return;
        }
        if (!step.isOpening() && !tail.isInReach(step.parent())) {
            advanceTo(step.parent(), append, onDelivered); // its owner has waited for it to be delivered
        }
        if (isTooFarAhead(step)) {
            throw new BrokenRuleException(BrokenRule.TOO_FAR_AHEAD, "version " + step.version() + " is too far ahead");
        }
        StepLimits.check(step, tail, granted, declared.revision());
        SiteFacts parent = tail.parentOf(step);
        SiteFacts facts = parent.after(step);
        StepLimits.checkCounts(facts);
        if (!step.mayCut() || !parent.loads().isAbove(LinkKbps.allowedBy(facts.budget()))) {
            requireDeclared(facts);
        }
        tail.add(step, facts);
    }

    /** The declarations bind every step but a cut, which lowers the load. */
    @SuppressWarnings("ReferenceEquality") // both are replaced only when they change
    private void requireDeclared(SiteFacts facts) {
        if (facts.budget() != obedient || declared != obeyed) {
            LinkKbps limits = declared.limits(facts.budget());
            if (facts.loads().isAbove(limits)) {
                throw new BrokenRuleException(
                        BrokenRule.OVER_THE_DECLARED, "it needs " + facts.loads() + " of a declared " + limits);
            } else if (!LinkKbps.allowedBy(facts.budget()).isAbove(limits)) {
                obedient = facts.budget();
                obeyed = declared;
            }
        }
    }

    private void followDelivery(SiteAppend append, Delivery onDelivered) {
        advanceTo(append.getDeliveredVersion(), append, onDelivered);
        long baseRevision = delivered().budget().getRevision();
        savedRevision = Math.max(savedRevision, Math.min(append.getSavedRevision(), baseRevision));
    }

    private void advanceTo(long version, SiteAppend append, Delivery onDelivered) {
        for (int left = tail.countThrough(version); left > 0; left--) {
            SiteFacts before = delivered();
            StoredStep step = tail.advance();
            onDelivered.accept(step, step.isOpening() ? 0 : lateWallMs(step.version(), append), before);
        }
    }

    private static long lateWallMs(long version, SiteAppend append) {
        for (int i = 0; i < Math.min(append.getLateCount(), StepLimits.MAX_TAIL_STEPS); i++) {
            LateInstall late = append.getLate(i);
            if (late.getFirstVersion() <= version && version <= late.getLastVersion()) {
                return late.getWallMs();
            }
        }
        return 0;
    }

    /** An owner that 0.5.0 named has no first version, and was granted nothing. */
    public boolean isGranted(long clockId) {
        return firstVersion > 0 && granted.getClockId() == clockId;
    }

    private long newestVersion() {
        return Math.max(end().version(), firstVersion);
    }

    private boolean isPossible(SiteClaim claim, long wallMs) {
        return CountLimit.allows(claim.getKnownEpoch(), granted.getEpoch(), wallMs)
                && CountLimit.allows(claim.getKnownVersion(), newestVersion(), wallMs)
                && CountLimit.allows(claim.getKnownRevision(), declared.revision(), wallMs);
    }
}
