package tv.tiercast.core.chain;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.ChainStep;

/** Lets FoldCost count a step as an owner does. */
public final class Counting {
    public static ChainStep counted(Ledger after, ChainStep step) {
        return SiteFacts.of(after).countedIn(step);
    }
}
