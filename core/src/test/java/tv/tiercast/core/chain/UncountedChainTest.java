package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The same rules for a log of 0.7.0, whose steps have no counts, and whose replicas refused all that no ledger takes. */
class UncountedChainTest extends ChainKeeperTest {
    private UncountedChain converter;

    @Override
    ByteString encoded(ChainStep step) {
        return step.toByteString();
    }

    @Override
    SiteReceipt store(SiteAppend append) {
        converter = converter == null ? new UncountedChain(shard.keeper) : converter;
        return converter.append(append, super::store);
    }

    @Override
    String objectionTo(SiteRecord.Builder record) {
        return refusalOf(record);
    }
}
