package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.UnreadReports;
import tv.tiercast.lab.audience.wire.Drops;
import tv.tiercast.lab.audience.wire.FromShare;

/** A site's agent may be on another machine than its viewers, and only that machine's kernel counts what it drops. */
class DropsElsewhereTest {
    private final ToyRun run = new ToyRun("{duration_s: 5, sites: {count: 1, viewers: 50}}", true);

    @Test
    void onlyDropsAtTheSocketThatTheReportsWentToAreRecorded() {
        String host = ToySite.AGENT.resolve().getAddress().getHostAddress();
        int port = ToySite.AGENT.port();
        run.pass(2);
        long untilUs = run.nowUs();
        long fromUs = untilUs - 1_000_000;

        drop("192.0.2.1", port, 1, fromUs, untilUs);
        drop(host, port + 1, 2, fromUs, untilUs);
        drop(host, port, 4, untilUs + 10_000_000, untilUs + 11_000_000); // no report has gone there since
        drop(host, port, 8, fromUs, untilUs);
        run.finishAfter(4);

        List<UnreadReports> unread = new ArrayList<>();
        History history = run.history();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    if (event.hasUnread()) {
                        unread.add(event.getUnread());
                    }
                }));
        assertThat(unread)
                .extracting(UnreadReports::getDropped, UnreadReports::getFromUs, UnreadReports::getUntilUs)
                .containsExactly(tuple(8L, fromUs - 10_000, untilUs));
    }

    private void drop(String host, int port, long datagrams, long fromUs, long untilUs) {
        run.neighbourSays(FromShare.newBuilder()
                .setDrops(Drops.newBuilder()
                        .addHosts(host)
                        .putByPort(port, datagrams)
                        .setFromUs(fromUs)
                        .setUntilUs(untilUs)));
    }
}
