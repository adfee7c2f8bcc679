package tv.tiercast.history.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.RowWriter;

class PutOffHistoryTest {
    private static final long START_MS = 1_800_000_003_000L;

    private record EmptyShard(int shard, Lineup lineup, List<SiteView> sites, boolean isBusy) implements ShardView {
        @Override
        public SiteView site(int site) {
            return null;
        }
    }

    private RowWriter writer;
    private FleetFollower follower;

    @BeforeEach
    void start(@TempDir Path folder) {
        writer = new RowWriter(new HistoryFolder(folder));
        follower = new FleetFollower(writer, true);
        secondsReadAt(0, false);
    }

    @AfterEach
    void stop() {
        writer.discard();
    }

    @Test
    void aBurstIsReadOnceItIsOver() {
        assertThat(secondsReadAt(1, true)).isZero();
        assertThat(secondsReadAt(10, true)).isZero();
        assertThat(secondsReadAt(11, false)).isEqualTo(11);
    }

    @Test
    void aControllerThatStaysBusyKeepsWithinHalfAMinute() {
        for (int second = 1; second < 50; second++) {
            assertThat(secondsReadAt(second, true)).isEqualTo(Math.max(0, second - 29));
        }
    }

    private long secondsReadAt(int second, boolean busy) {
        follower.tap()
                .onTick(new EmptyShard(0, Lineup.builtIn(), List.of(), busy), START_MS + second * 1000L, true, true);
        follower.takeTurn();
        return (follower.wallMs() - START_MS) / 1000;
    }
}
