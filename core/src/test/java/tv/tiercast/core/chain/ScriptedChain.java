package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.SmallLineups;
import tv.tiercast.protocol.ledger.Priority;

/** An open site with an owner and one watching TV, for tests that arrange one race. The {@link ChainJudge} watches them too. */
abstract class ScriptedChain {
    /** What a TV on a fast link gets. */
    static final int GOAL_KBPS = 9_000;

    static final int LOWEST_KBPS = 400;

    private static final int[] LADDER = {LOWEST_KBPS, 800, 2_500, 4_500, GOAL_KBPS};
    static final Lineup CATALOG = Lineup.of(SmallLineups.lineup(4, LADDER, LADDER, LADDER).config().toBuilder()
            .setVersion(1)
            .build());

    final ModelSite site = new ModelSite(1, CATALOG);
    final ModelShard shard = site.shard;
    final ModelForwarder forwarder = site.forwarder;
    final ModelAgent owner = site.startAgent();
    final ModelViewer tv = site.addViewer("tv", Priority.STANDARD);
    final ModelViewer newcomer = site.addViewer("tv", Priority.STANDARD);

    @BeforeEach
    void openAndWatch() {
        await(owner::owns);
        site.takesOver = false;
        watch(tv, 1);
        run(1_000);
        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    void run(long durationMs) {
        site.time.run(durationMs);
    }

    void await(BooleanSupplier condition) {
        assertThat(site.time.runUntil(condition, 20_000)).as("it happens").isTrue();
    }

    void watch(ModelViewer viewer, int channel) {
        Request request = site.ask(viewer, channel);
        await(() -> viewer.admitted == request);
    }

    /** Leaves the request in the owner's tail and in the log's, with its receipt lost. */
    Request storeUnheard(ModelViewer viewer, int channel) {
        owner.hearsControllers = false;
        Request request = site.ask(viewer, channel);
        await(() -> holds(shard.end(), request));
        run(2 * site.tripMs);
        return request;
    }

    ModelAgent standby() {
        ModelAgent standby = site.startAgent();
        run(300);
        return standby;
    }

    /** Kills the owner, and has this agent open the site. */
    void replaceOwnerBy(ModelAgent successor) {
        owner.kill();
        ModelSite.claim(successor);
        await(successor::owns);
    }

    /** An agent that starts after the owner has died and the forwarder has restarted, so that it has no copy. */
    ModelAgent startAllAgain(int disk) {
        owner.kill();
        forwarder.restart(disk);
        site.takesOver = true;
        return site.startAgent();
    }

    void lowerLink(ModelViewer viewer, int ceilingKbps) {
        viewer.link = LinkState.of(ceilingKbps, 0);
        await(() -> viewer.kbps <= ceilingKbps);
        run(1_000);
    }

    Ledger planned() {
        return owner.steward.chain().end();
    }

    int deliveredKbps(ModelViewer viewer) {
        return kbpsIn(forwarder.delivered(), viewer);
    }

    static int kbpsIn(Ledger ledger, ModelViewer viewer) {
        return ledger.kbps(ledger.slotOf(viewer.id));
    }

    static boolean holds(Ledger ledger, Request request) {
        int slot = ledger.slotOf(request.viewer.id);
        return slot != Ledger.NONE && ledger.requestKey(slot) == request.key;
    }
}
