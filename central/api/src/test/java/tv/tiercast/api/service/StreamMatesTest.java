package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Viewers 1 and 2 are boxes behind one access node, on its links pon1 and pon2. */
class StreamMatesTest {
    private static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);

    @Test
    void theMateThatHoldsTheStreamDownIsNamedWithItsLineOrItsLink() {
        assertThat(first(100_000, 400, FAST).obstacle()).isEmpty();
        assertThat(first(100_000, 400, LinkState.of(400, 0)).obstacle().orElseThrow())
                .contains("viewer 2 at olt/pon2/home can take no tier above 400");
        assertThat(first(500, 400, FAST).obstacle().orElseThrow())
                .contains("viewer 2 at olt/pon2/home is behind the link olt/pon2");
        assertThat(first(500, 400, FAST).words()).isEqualTo(" It shares one stream with 1 other box behind olt.");
    }

    @Test
    void aParkedBoxIsSaidToGetItsMatesPicture() {
        assertThat(first(100_000, 0, FAST).words()).contains("goes on sending it their picture, outside the budget");
    }

    private static StreamMates first(long secondPonKbps, int ownKbps, int matesLink) {
        LinkConfig.Builder link = LinkConfig.newBuilder().setTvShare(1);
        List<LinkConfig> links = List.of(
                link.setName("olt/pon1").setKbps(100_000).build(),
                link.setName("olt/pon2").setKbps(secondPonKbps).build());
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(1).setBudget(LinkBudgets.withLinks(Budgets.of(100_000), links));
        for (int viewer = 1; viewer <= 2; viewer++) {
            record.addChangesBuilder()
                    .setViewer(viewer)
                    .setChannel(1)
                    .setKbps(viewer == 1 ? ownKbps : 400)
                    .setPriority(Priority.STANDARD)
                    .setDevice("tv")
                    .setReason(Reason.REQUESTED)
                    .getTicketBuilder()
                    .setPort("olt/pon" + viewer + "/home")
                    .setSharesStream(true);
        }
        Ledger ledger = new Ledger(0);
        ledger.apply(record.build());
        return new StreamMates(Lineup.builtIn(), ledger, 0, new int[] {FAST, matesLink});
    }
}
