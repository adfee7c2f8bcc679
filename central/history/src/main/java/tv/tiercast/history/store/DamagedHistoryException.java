package tv.tiercast.history.store;

import java.io.IOException;

/** Files are damaged or gone, so the controller has fewer minutes than it had said. */
public final class DamagedHistoryException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedHistoryException() {
        super("a file is damaged or gone");
    }
}
