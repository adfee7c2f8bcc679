package tv.tiercast.core.figures;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.figures.ServiceCounts;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;

class ServiceTallyTest {
    private final ServiceTally fleet = new ServiceTally();

    @Test
    void sitesTalliesAddUpAndABoundBelongsToItsBucket() {
        ServiceTally site = new ServiceTally();
        LongStream.of(2_000, 2_001, 60_000_000).forEach(site.requests()::add);
        site.addRefusals(Reason.BUDGET, Priority.BASIC, 1);

        fleet.add(site.toMessage());
        fleet.add(site.toMessage());

        assertThat(fleet.toMessage().getRequests().getCountsList())
                .startsWith(2L, 2L, 0L)
                .endsWith(0L, 2L);
        assertThat(fleet.toMessage().getRequests().getSumUs()).isEqualTo(120_008_002);
        assertThat(fleet.toMessage().getRefused(0).getCount()).isEqualTo(2);
    }

    @Test
    void aSitesImpossibleCountsChangeNothing() {
        ServiceCounts before = fleet.toMessage();
        ServiceCounts.Builder wrong = ServiceCounts.newBuilder();
        wrong.addRefusedBuilder()
                .setReasonValue(999)
                .setPriority(Priority.BASIC)
                .setCount(1);
        wrong.addRefusedBuilder().setReason(Reason.BUDGET).setPriorityValue(999).setCount(1);
        wrong.getCutsBuilder()
                .addAllCounts(Collections.nCopies(100, -1L))
                .setCounts(0, Long.MAX_VALUE)
                .setSumUs(-1);

        fleet.add(wrong.build());

        assertThat(fleet.toMessage()).isEqualTo(before);
    }
}
