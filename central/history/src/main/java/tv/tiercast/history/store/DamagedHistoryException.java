package tv.tiercast.history.store;

import java.io.IOException;

/** Files have failed their checksums and are now set aside, so the controller has fewer minutes than it had said. */
public final class DamagedHistoryException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedHistoryException() {
        super("a file is damaged");
    }
}
