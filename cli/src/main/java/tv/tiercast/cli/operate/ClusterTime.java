package tv.tiercast.cli.operate;

import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.wire.Endpoints;

/** Reads a time to come by the controllers' clocks and this machine's time zone, so that a wrong clock here starts nothing. */
final class ClusterTime {
    private ClusterTime() {}

    /** In Unix milliseconds. Nothing given is 0. */
    static long comingWallMs(@Nullable String text, OperatorClient client) {
        if (text == null) {
            return 0;
        }
        // A call without a sequence is answered with its time.
        long nowMs = client.call(
                        Endpoints.BUDGETS,
                        BudgetRequest.newBuilder().setDryRun(true).build())
                .getSequence();
        return Moments.comingWallMs(text, Instant.ofEpochMilli(nowMs).atZone(ZoneId.systemDefault()));
    }
}
