package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Declaration;

/** A site's three replicas as one real {@link ChainKeeper}. That they agree, and forget nothing, is Raft's part. */
final class ModelShard {
    static final long UPLINK_KBPS = 200_000;

    private final ModelSite site;
    final List<ChainStep> history = new ArrayList<>();
    final List<Long> datesMs = new ArrayList<>();
    final List<BrokenRule> brokenRules = new ArrayList<>();
    ChainKeeper keeper = new ChainKeeper(new Ledger(ModelSite.ID));
    Consumer<SiteAppend> beforeAppend = append -> {};
    boolean hasQuorum = true;

    final Map<String, Long> declaredByLink = new HashMap<>();
    private long sequence;

    ModelShard(ModelSite site) {
        this.site = site;
    }

    Ledger base() {
        return keeper.chain().base();
    }

    Ledger end() {
        return keeper.chain().end();
    }

    /** Returns the revision. */
    long declare(long kbps) {
        return declare("", kbps);
    }

    long declare(String link, long kbps) {
        Declaration declaration = Declaration.newBuilder()
                .setSource("noc")
                .setSequence(++sequence)
                .setKbps(kbps)
                .build();
        Declared declared = keeper.revise(last -> last.declare(declaration.toBuilder()
                .setSource(LinkSources.named(declaration.getSource(), link))
                .build()));
        declaredByLink.put(link, kbps);
        site.time.tell("declared", link, kbps, "as revision", declared.revision());
        announce();
        return declared.revision();
    }

    void announce() {
        DeclaredBudget declared = keeper.declared().message();
        site.agents.forEach(agent -> agent.fromControllers(echoMs -> agent.steward.onDeclared(declared, echoMs)));
    }

    /** Every replica starts again from a snapshot. */
    void restart() {
        keeper = new ChainKeeper(keeper.toMessage());
    }

    void onClaim(ModelAgent from, SiteClaim claim) {
        if (hasQuorum) {
            SiteGrant grant = keeper.claim(claim, site.wallMs());
            site.time.tell("the claim of", from, "finds epoch", grant.getOwner().getEpoch(), grant.getFirstVersion());
            from.fromControllers(echoMs -> from.steward.onGrant(grant, echoMs));
        }
    }

    void onAppend(ModelAgent from, SiteAppend append) {
        if (!hasQuorum) {
            return;
        }
        beforeAppend.accept(append);
        long beforeVersion = end().version();
        List<ChainStep> passed = new ArrayList<>();
        SiteReceipt receipt = keeper.append(append, (stored, lateWallMs, before) -> {
            ChainStep step = Steps.parse(stored.bytes());
            passed.add(step);
            if (step.hasRecord()) {
                datesMs.add(Steps.dated(step.getRecord(), lateWallMs).getWallMs());
            }
        });
        history.addAll(passed);
        Chain rebuilt = keeper.chain();
        assertThat(List.of(keeper.delivered(), keeper.end())).containsExactly(rebuilt.baseFacts(), rebuilt.endFacts());
        if (keeper.delivered().version() % 5 == 0) {
            StoredChain folded = keeper.beginFold();
            keeper.endFold(
                    folded.getDeliveredCount(),
                    new Rebuild(folded).delivered().snapshot().toByteString());
        }
        assertThat(Steps.parsed(append.getStepsList())).allMatch(ChainStep::hasCounts);
        if (receipt.getBroken() != BrokenRule.NO_RULE_BROKEN) {
            brokenRules.add(receipt.getBroken());
            site.time.tell("an append of", from, "breaks", receipt.getBroken(), receipt.getDetail());
        }
        site.judge.onAppended(append, receipt, beforeVersion, passed);
        from.fromControllers(echoMs -> from.steward.onReceipt(receipt, echoMs));
    }
}
