package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Converts what release 0.7.0 has stored of a site, whose steps have no counts. Its log also has the steps that its replicas
 * refused, so this applies each to a ledger as they did, and hands a keeper only what they took. Running sites never come here.
 */
public final class UncountedChain {
    private final ChainKeeper keeper;
    private Chain chain;

    public UncountedChain(ChainKeeper keeper) {
        this.keeper = keeper;
        this.chain = keeper.chain();
    }

    /** Takes a site from a snapshot of that release. */
    public static KeptSite converted(KeptSite old) {
        SiteSnapshot base = old.getChain().getBase();
        Chain chain = new Chain(Ledger.fromSnapshot(base));
        StoredChain.Builder stored = StoredChain.newBuilder().setSnapshot(base.toByteString());
        for (ChainStep step : Steps.parsed(old.getChain().getTailList())) {
            chain.add(step);
            stored.addTail(chain.countedEnd().toByteString());
        }
        return old.toBuilder()
                .setChain(stored)
                .setFacts(chain.baseFacts().toMessage())
                .build();
    }

    /**
     * Takes an append from its log.
     *
     * @param store gives an append to the keeper
     */
    public SiteReceipt append(SiteAppend old, Function<SiteAppend, SiteReceipt> store) {
        SiteAppend bare = old.toBuilder().clearSteps().build();
        SiteReceipt receipt = store.apply(bare);
        for (int i = 0; i < old.getStepsCount() && receipt.getBroken() == BrokenRule.NO_RULE_BROKEN; i++) {
            ByteString step = old.getSteps(i);
            String objection = null;
            try {
                step = counted(step);
            } catch (BrokenRuleException e) {
                objection = e.getMessage(); // the keeper refuses it for its lack of counts
            }
            receipt = store.apply(bare.toBuilder().addSteps(step).build());
            if (objection != null && receipt.getBroken() == BrokenRule.UNFIT_STEP) {
                receipt = receipt.toBuilder().setDetail(objection).build();
            }
        }
        return receipt;
    }

    private ByteString counted(ByteString encoded) {
        StoredStep header = new StoredStep(encoded);
        if (keeper.isPast(header.version()) || keeper.isTooFarAhead(header)) {
            return encoded;
        }
        if (chain.end().version() != keeper.end().version()) {
            chain = keeper.chain(); // the keeper has refused the last step
        }
        chain.advanceTo(keeper.delivered().version());
        ChainStep step = Steps.parse(encoded);
        if (step.hasRecord()) {
            if (!chain.isInReach(header.parent())) {
                chain.advanceTo(header.parent());
            }
            StepLimits.checkOn(chain.parentOf(step.getRecord()), step.getRecord());
        }
        chain.add(step);
        return chain.countedEnd().toByteString();
    }
}
