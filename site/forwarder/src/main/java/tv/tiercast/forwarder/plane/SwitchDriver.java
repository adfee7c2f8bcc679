package tv.tiercast.forwarder.plane;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;

/** Carries changes out on equipment that the forwarder knows nothing of. */
public interface SwitchDriver {
    /** If it is whole, what is added and joined is all that the switch is to have. */
    record Order(boolean whole, Set<Flow> leave, Set<Entry> add, Set<Entry> remove, Set<Flow> join) {}

    /**
     * What became of an order.
     *
     * @param error null if all of it was done. Otherwise any part may have been.
     * @param ports those that the switch has, or null if the driver does not say
     * @param uplink null if the driver does not name one. It is the same object until the driver names another.
     */
    record Result(
            @Nullable String error,
            @Nullable Set<String> ports,
            @Nullable NamedUplink uplink) {
        public Result(@Nullable String error, @Nullable Set<String> ports) {
            this(error, ports, null);
        }
    }

    /** The switch's uplink, on which the driver leaves the speaking to the forwarder. */
    interface NamedUplink extends Uplink {
        /** The plane calls it once it has another. */
        void close();
    }

    /** Gives exactly one result, on any thread. No other order is sent until then. */
    void send(Order order, Consumer<Result> then);
}
