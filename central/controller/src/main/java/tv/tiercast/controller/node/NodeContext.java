package tv.tiercast.controller.node;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.controller.operator.Chronicler;

/** What the parts of one controller share. Any thread may use any of it. */
public record NodeContext(
        int id,
        Supplier<ClusterView> fleets,
        Peers peers,
        ClusterClock clock,
        LongSupplier wallMs,
        Counters counters,
        Chronicler chronicler,
        Executor folder) {

    public ClusterView fleet() {
        return fleets.get();
    }
}
