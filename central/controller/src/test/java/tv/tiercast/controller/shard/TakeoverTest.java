package tv.tiercast.controller.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.controller.shard.LoneShard.fromSite;
import static tv.tiercast.controller.shard.LoneShard.request;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FromSite;

class TakeoverTest {
    private static final int JOINS = 400;

    @Test
    void aSuccessorPlansOnTheEntriesThatItHadPutOff() {
        LoneShard leader = new LoneShard();
        leader.lead();
        for (int site = 0; site < 3; site++) {
            FromSite.Builder joins = fromSite(site);
            IntStream.rangeClosed(1, JOINS).forEach(seq -> joins.addRequests(request(seq, 1)));
            leader.hear(joins);
            leader.commitAll();
        }
        long lastVersion = leader.proposed.get(leader.proposed.size() - 1).getVersion();

        LoneShard successor = new LoneShard();
        leader.committed.forEach(successor::apply);
        assertThat(successor.counters.get(Counter.CHANGES_APPLIED))
                .as("while it follows")
                .isZero();
        successor.shard.onRoleChange();
        successor.hear(fromSite(2).addRequests(request(JOINS + 1, 2)));

        assertThat(successor.counters.get(Counter.CHANGES_APPLIED)).isEqualTo(3 * JOINS);
        assertThat(successor.proposed)
                .filteredOn(record -> record.getSite() == 2)
                .extracting(SiteRecord::getVersion)
                .containsExactly(lastVersion + 1);
    }
}
