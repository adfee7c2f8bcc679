package tv.tiercast.core.chain;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.LateInstall;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * What a replica keeps of one site. It grants epochs, checks and stores the owner's steps, and never writes one. Every
 * replica makes the same calls in the order of the shard's log, and gets the same answers.
 */
public final class ChainKeeper {
    /** Hears of each step as it becomes part of the base, from which no void can take it back. */
    @FunctionalInterface
    public interface Delivery {
        /**
         * An opening is the base already, and a record is about to be applied to it.
         *
         * @param inRows the step's record, with a change for each viewer that its rules for cohorts move, and
         *     about the time of its delivery
         */
        void accept(ChainStep step, SiteRecord inRows, Ledger before);
    }

    private final Chain chain;
    private Owner granted;
    private long firstVersion;
    private Declared declared;
    private long savedRevision;

    /** Takes over the ledger of a new site, or one that 0.5.0 has stored. */
    public ChainKeeper(Ledger ledger) {
        chain = new Chain(ledger);
        granted = ledger.owner();
        declared = Declared.first(ledger.budget());
    }

    public ChainKeeper(KeptSite kept) {
        chain = Chain.of(kept.getChain());
        granted = kept.getGranted();
        firstVersion = kept.getFirstVersion();
        declared = new Declared(kept.getDeclared());
        savedRevision = kept.getSavedRevision();
    }

    public KeptSite toMessage() {
        return KeptSite.newBuilder()
                .setChain(chain.toMessage())
                .setGranted(granted)
                .setFirstVersion(firstVersion)
                .setDeclared(declared.message())
                .setSavedRevision(savedRevision)
                .build();
    }

    /** Queries are answered from its base. */
    public Chain chain() {
        return chain;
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
        long endEpoch = chain.end().owner().getEpoch();
        if (endEpoch == 0 || endEpoch != claim.getWholeTableEpoch()) {
            grant.setChain(chain.toMessage());
        }
        return grant.setFirstVersion(firstVersion)
                .setDeclared(declared.message())
                .setEndEpoch(endEpoch)
                .build();
    }

    /** Stores the steps up to the first that breaks a rule. It throws nothing, whatever the append holds. */
    public SiteReceipt append(SiteAppend append, Delivery onDelivered) {
        SiteReceipt.Builder receipt =
                SiteReceipt.newBuilder().setAsker(append.getClockId()).setSentMs(append.getSentMs());

        if (isFromFormerOwner(append)) {
            return receipt.setBroken(BrokenRule.NOT_THE_OWNER).setOwner(granted).build();
        }
        if (append.getEpoch() != granted.getEpoch()
                || append.getStoredVersion() > chain.end().version()
                || append.getKnownRevision() > declared.revision()) {
            return receipt.setBroken(BrokenRule.HISTORY_LOST).build();
        }
        try {
            for (ChainStep step : append.getStepsList()) {
                followDelivery(append, onDelivered);
                if (store(step, append, onDelivered) && !chain.endsWellCounted()) {
                    receipt.setMiscounted(true);
                }
            }
        } catch (BrokenRuleException e) {
            receipt.setBroken(e.rule()).setDetail(String.valueOf(e.getMessage()));
        }
        followDelivery(append, onDelivered);
        if (append.getKnownRevision() < declared.revision()) {
            receipt.setDeclared(declared.message());
        }
        return receipt.setStoredVersion(chain.end().version())
                .setBaseVersion(chain.base().version())
                .setSavedRevision(savedRevision)
                .build();
    }

    /** Such an append changes nothing, and gets the same answer ever after. So it needs no place in the log. */
    public boolean isFromFormerOwner(SiteAppend append) {
        return append.getEpoch() < granted.getEpoch()
                || (append.getEpoch() == granted.getEpoch() && !isGranted(append.getClockId()));
    }

    /** Why this step can never be stored, as far as that shows without a ledger; null if it may be. */
    public @Nullable String objectionTo(ChainStep step) {
        try {
            StepLimits.checkAlone(step, chain.base().site(), granted);
            return null;
        } catch (BrokenRuleException e) {
            return e.getMessage();
        }
    }

    /** Returns whether it is new. */
    private boolean store(ChainStep step, SiteAppend append, Delivery onDelivered) {
        long version = Steps.versionOf(step);
        if (version <= chain.end().version() || version < firstVersion) {
            return false; // it is stored already, or was voided
        }
        long parent = step.hasRecord() ? step.getRecord().getParent() : newestVersion();
        if (step.hasRecord() && !chain.isInReach(parent)) {
            advanceTo(parent, append, onDelivered); // its owner has waited for it to be delivered
        }
        if (Long.compareUnsigned(version - parent, VersionSpans.ACCEPTED) > 0) {
            throw new BrokenRuleException(BrokenRule.TOO_FAR_AHEAD, "version " + version + " is too far ahead");
        }
        StepLimits.check(step, chain, granted, declared.revision());
        chain.add(step, declared);
        return true;
    }

    private void followDelivery(SiteAppend append, Delivery onDelivered) {
        advanceTo(append.getDeliveredVersion(), append, onDelivered);
        long baseRevision = chain.base().budget().getRevision();
        savedRevision = Math.max(savedRevision, Math.min(append.getSavedRevision(), baseRevision));
    }

    private void advanceTo(long version, SiteAppend append, Delivery onDelivered) {
        for (int left = chain.countThrough(version); left > 0; left--) {
            Chain.Entry next = chain.entries().get(0);
            CutRecord cut = next.cut();
            Ledger before = chain.base();
            if (next.step().hasOpening()) {
                onDelivered.accept(chain.advance(), SiteRecord.getDefaultInstance(), before);
            } else {
                SiteRecord inRows = cut == null ? next.step().getRecord() : cut.inRows(before);
                onDelivered.accept(next.step(), dated(inRows, append), before);
                chain.advance();
            }
        }
    }

    private static SiteRecord dated(SiteRecord record, SiteAppend append) {
        for (int i = 0; i < Math.min(append.getLateCount(), StepLimits.MAX_TAIL_STEPS); i++) {
            LateInstall late = append.getLate(i);
            if (late.getFirstVersion() <= record.getVersion() && record.getVersion() <= late.getLastVersion()) {
                return record.toBuilder().setWallMs(late.getWallMs()).build();
            }
        }
        return record;
    }

    /** An owner that 0.5.0 named has no first version, and was granted nothing. */
    public boolean isGranted(long clockId) {
        return firstVersion > 0 && granted.getClockId() == clockId;
    }

    private long newestVersion() {
        return Math.max(chain.end().version(), firstVersion);
    }

    private boolean isPossible(SiteClaim claim, long wallMs) {
        return CountLimit.allows(claim.getKnownEpoch(), granted.getEpoch(), wallMs)
                && CountLimit.allows(claim.getKnownVersion(), newestVersion(), wallMs)
                && CountLimit.allows(claim.getKnownRevision(), declared.revision(), wallMs);
    }
}
