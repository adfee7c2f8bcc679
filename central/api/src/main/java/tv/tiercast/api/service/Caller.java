package tv.tiercast.api.service;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Whoever waits for the call on this thread. One that has given up may have made a later call elsewhere, which this one
 * would undo. So a change looks here each time that it is about to be proposed.
 */
public final class Caller {
    private static final ThreadLocal<BooleanSupplier> GAVE_UP = ThreadLocal.withInitial(() -> () -> false);

    private Caller() {}

    public static <T> T serve(BooleanSupplier gaveUp, Supplier<T> call) {
        GAVE_UP.set(gaveUp);
        try {
            return call.get();
        } finally {
            GAVE_UP.remove();
        }
    }

    /** Any thread may ask it, at any time. */
    static BooleanSupplier gaveUp() {
        return GAVE_UP.get();
    }

    static void requireWaiting() {
        if (gaveUp().getAsBoolean()) {
            throw ApiException.unanswerable("this call waited while the controller was paused, or its connection was"
                    + " closed, so it may be out of date. Nothing was changed; repeat it if it still holds");
        }
    }
}
