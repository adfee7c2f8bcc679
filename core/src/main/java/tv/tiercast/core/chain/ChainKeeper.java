package tv.tiercast.core.chain;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tv.tiercast.core.ledger.CountLimit;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Owner;

/**
 * What a replica keeps of one site. It grants epochs, checks and stores the owner's steps, and never writes one. Every
 * replica makes the same calls in the order of the shard's log, and gets the same answers.
 */
public final class ChainKeeper {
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
        if (!Opening.tableAloneCounts(claim.getWholeTableEpoch(), endEpoch)) {
            grant.setChain(chain.toMessage());
        }
        return grant.setFirstVersion(firstVersion)
                .setDeclared(declared.message())
                .setEndEpoch(endEpoch)
                .build();
    }

    /**
     * Stores the steps up to the first that breaks a rule. It throws nothing, whatever the append holds.
     *
     * @param onDelivered is given the steps that have become part of the base, which no void can take back
     */
    public SiteReceipt append(SiteAppend append, Consumer<List<ChainStep>> onDelivered) {
        SiteReceipt.Builder receipt = SiteReceipt.newBuilder().setAsker(append.getClockId());
        boolean owns = append.getEpoch() == granted.getEpoch() && isGranted(append.getClockId());
        if (!owns && append.getEpoch() <= granted.getEpoch()) {
            return receipt.setBroken(BrokenRule.NOT_THE_OWNER).setOwner(granted).build();
        }
        if (!owns
                || append.getStoredVersion() > chain.end().version()
                || append.getKnownRevision() > declared.revision()) {
            return receipt.setBroken(BrokenRule.HISTORY_LOST).build();
        }
        try {
            for (ChainStep step : append.getStepsList()) {
                followDelivery(append, onDelivered);
                store(step, onDelivered);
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

    private void store(ChainStep step, Consumer<List<ChainStep>> onDelivered) {
        long version = Steps.versionOf(step);
        if (version <= chain.end().version() || version < firstVersion) {
            return; // it is stored already, or was voided
        }
        long parent = step.hasRecord() ? step.getRecord().getParent() : newestVersion();
        if (step.hasRecord() && parent != chain.end().version()) {
            advanceTo(parent, onDelivered); // a void goes back only to what was delivered
        }
        if (Long.compareUnsigned(version - parent, VersionSpans.ACCEPTED) > 0) {
            throw new BrokenRuleException(BrokenRule.TOO_FAR_AHEAD, "version " + version + " is too far ahead");
        }
        StepLimits.check(step, chain, granted, declared.revision());
        chain.add(step, declared);
    }

    private void followDelivery(SiteAppend append, Consumer<List<ChainStep>> onDelivered) {
        advanceTo(append.getDeliveredVersion(), onDelivered);
        long baseRevision = chain.base().budget().getRevision();
        savedRevision = Math.max(savedRevision, Math.min(append.getSavedRevision(), baseRevision));
    }

    private void advanceTo(long version, Consumer<List<ChainStep>> onDelivered) {
        List<ChainStep> delivered = chain.advanceTo(version);
        if (!delivered.isEmpty()) {
            onDelivered.accept(delivered);
        }
    }

    /** An owner that 0.5.0 named has no first version, and was granted nothing. */
    private boolean isGranted(long clockId) {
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
