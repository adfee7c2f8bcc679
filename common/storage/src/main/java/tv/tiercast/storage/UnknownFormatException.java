package tv.tiercast.storage;

import java.io.IOException;

/** Data that another release wrote, and that this one must leave alone. */
public final class UnknownFormatException extends IOException {
    private static final long serialVersionUID = 1;

    public UnknownFormatException(String message) {
        super(message);
    }
}
