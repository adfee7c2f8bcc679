package tv.tiercast.history.follow;

import java.util.List;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.feed.wire.SiteLook;
import tv.tiercast.history.store.HistoryTable;

/**
 * A look at all the sites of a shard.
 *
 * @param missedRecords since the last look
 */
record ShardSecond(
        long wallMs, Lineup lineup, List<SiteLook> sites, boolean hasQuorum, boolean leading, boolean missedRecords) {
    long minuteMs() {
        return wallMs - wallMs % HistoryTable.MINUTE_MS;
    }

    int secondOfMinute() {
        return (int) (wallMs % HistoryTable.MINUTE_MS / 1000);
    }
}
