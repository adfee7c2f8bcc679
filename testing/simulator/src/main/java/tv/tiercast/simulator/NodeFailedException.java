package tv.tiercast.simulator;

import org.jspecify.annotations.Nullable;

/** A simulated node stopped itself, or one of its tasks threw. */
public final class NodeFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NodeFailedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
