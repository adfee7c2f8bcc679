package tv.tiercast.lab.synthetic;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Stands in for a forwarder. It confirms every install at once, and always has the table that its agent has. */
final class InstantForwarder {
    private static final ForwarderEvent INSTALLED = ForwarderEvent.newBuilder()
            .setInstalled(Installed.getDefaultInstance())
            .build();

    private final Queue<ForwarderEvent> answers = new ArrayDeque<>(2);
    private long epoch;

    void take(ForwarderCall call) {
        epoch = Math.max(epoch, call.getInstall().getEpoch());
        answers.add(call.hasOpen() ? table(call.getOpen().getHaveVersion()) : INSTALLED);
    }

    @Nullable
    ForwarderEvent nextAnswer() {
        return answers.poll();
    }

    private ForwarderEvent table(long version) {
        return ForwarderEvent.newBuilder()
                .setTable(Table.newBuilder()
                        .setEpoch(epoch)
                        .setReadsCohorts(true)
                        .setReadsCohortRecords(true)
                        .setSnapshot(SiteSnapshot.newBuilder().setVersion(version)))
                .build();
    }
}
