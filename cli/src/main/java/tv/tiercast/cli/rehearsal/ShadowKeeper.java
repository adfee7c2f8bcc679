package tv.tiercast.cli.rehearsal;

import static java.util.Objects.requireNonNull;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Loop;

/**
 * For a site that plans. It keeps the site's chain as a replica does. The site would recover from a cut only over many
 * seconds, so this has it opened again from the ledger that it had before, which rehearses a takeover too.
 */
final class ShadowKeeper extends ShadowController {
    /** Further than a site may run ahead of its controllers. */
    private static final int VERSIONS_AHEAD = 1_024;

    private ChainKeeper keeper = new ChainKeeper(new Ledger(ShadowSite.SITE));
    private @Nullable SiteSnapshot uncut;

    ShadowKeeper(TicketKey master, Loop loop, LongSupplier wallMs) {
        super(Planning.AT_SITES, master, loop, wallMs);
    }

    @Override
    Ledger ledger() {
        return keeper.chain().base();
    }

    @Override
    boolean isInStep() {
        return keeper.isInForce(keeper.declared().revision());
    }

    @Override
    void declareCut(long kbps) {
        Declaration cut = Declaration.newBuilder()
                .setSource("rehearsal")
                .setSequence(1)
                .setKbps(kbps)
                .build();
        send(ToSite.newBuilder()
                .setDeclared(keeper.revise(declared -> declared.declare(cut)).message()));
    }

    @Override
    void liftCut() {
        long asker = keeper.granted().getClockId();
        keeper = new ChainKeeper(Ledger.fromSnapshot(requireNonNull(uncut).toBuilder()
                .clearOwner()
                .setVersion(keeper.chain().end().version() + VERSIONS_AHEAD)
                .build()));
        send(ToSite.newBuilder()
                .setReceipt(SiteReceipt.newBuilder().setAsker(asker).setBroken(BrokenRule.HISTORY_LOST)));
    }

    @Override
    void onMessage(FromSite message) {
        if (message.hasClaim()) {
            ToSite.Builder answer =
                    ToSite.newBuilder().setKeys(keys()).setGrant(keeper.claim(message.getClaim(), wallMs.getAsLong()));
            answer.getEntryBuilder()
                    .setConfigVersion(CATALOG.getVersion())
                    .getConfigBuilder()
                    .setUplinkKbps(BUDGET_KBPS)
                    .setTvShare(1);
            send(answer);
        }
        if (message.hasAppend()) {
            send(ToSite.newBuilder().setReceipt(keeper.append(message.getAppend(), (step, rows, before) -> {})));
            if (uncut == null && ledger().size() == ShadowViewers.COUNT) {
                uncut = ledger().snapshot();
            }
        }
    }
}
