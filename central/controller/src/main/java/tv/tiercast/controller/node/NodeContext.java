package tv.tiercast.controller.node;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.Settings;

/** What the parts of one controller share. Any thread may use any of it. */
public record NodeContext(
        int id,
        Supplier<ClusterView> fleets,
        Predicate<Settings> recovering,
        Peers peers,
        ClusterClock clock,
        LongSupplier wallMs,
        Counters counters,
        Chronicler chronicler,
        Executor folder) {

    public ClusterView fleet() {
        return fleets.get();
    }

    /** Whether a recovery may have cost the shards history, and this view does not yet count their sites as unreported. */
    public boolean awaitsGeneration(ClusterView fleet) {
        return recovering.test(fleet.settings());
    }
}
