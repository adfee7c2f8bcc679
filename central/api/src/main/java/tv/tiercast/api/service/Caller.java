package tv.tiercast.api.service;

import java.util.function.Supplier;
import tv.tiercast.controller.operator.CallSender;

/**
 * Whoever waits for the call on this thread. One that has given up may have made a later call elsewhere, which this one
 * would undo. So a change looks here each time that it is about to be proposed.
 */
public final class Caller {
    private static final ThreadLocal<CallSender> SENDER = ThreadLocal.withInitial(() -> CallSender.AT_HAND);

    private Caller() {}

    public static <T> T serve(CallSender sender, Supplier<T> call) {
        SENDER.set(sender);
        try {
            return call.get();
        } finally {
            SENDER.remove();
        }
    }

    /** Any thread may ask it, at any time. */
    static CallSender sender() {
        return SENDER.get();
    }

    static void requireWaiting() {
        if (sender().gaveUp()) {
            throw ApiException.unanswerable("this call waited while the controller was paused, or its connection was"
                    + " closed, so it may be out of date. Nothing was changed; repeat it if it still holds");
        }
    }
}
