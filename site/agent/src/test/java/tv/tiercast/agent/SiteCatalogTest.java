package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.RAISED_KBPS;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.ToSite;

/** Which catalog a site plans under, and how the controllers know. */
class SiteCatalogTest extends SiteThatPlans {
    @Test
    void theRecordThatFollowsANewCatalogNamesItAndSoDoesTheSummary() {
        storeARaise();

        assertThat(controllers.log.get(controllers.log.size() - 1).getConfigVersion())
                .isEqualTo(2);
        rig.await("the summary", 600, () -> controllers.summary.getEntryVersion() == 2);
    }

    @Test
    void aSiteThatLacksItsEntryStaysWithTheOldCatalogAndSaysSo() {
        controllers.withholding = true;
        controllers.raiseGoals();
        rig.run(3_000);
        assertThat(controllers.summary.getEntryVersion()).isOne();
        assertThat(controllers.ledger.configVersion()).isOne();

        controllers.withholding = false;
        awaitTold(RAISED_KBPS, 600);
    }

    @Test
    void aReplicaThatIsBehindBringsNoOldEntryBack() {
        storeARaise();
        ToSite.Builder stale = ToSite.newBuilder();
        stale.getEntryBuilder()
                .setConfigVersion(1)
                .getConfigBuilder()
                .setUplinkKbps(1_000)
                .setTvShare(1);
        controllers.toOwner(stale);
        rig.run(2_000);

        assertHeld(JOIN_KBPS, RAISED_KBPS);
    }

    @Test
    void aNewAgentDoesNotOpenTheSiteUnderAnOlderCatalogThanTheTables() {
        NetworkConfig older = controllers.network;
        storeARaise();
        rig.run(500);
        NetworkConfig newer = controllers.network;
        controllers.network = older;
        rig.agent.restart();
        rig.run(8_000);
        assertThat(controllers.summary.getOpen()).isFalse();

        controllers.publish(newer);
        rig.run(3_000);
        assertThat(controllers.summary.getOpen()).isTrue();
        assertHeld(JOIN_KBPS, RAISED_KBPS);
    }
}
