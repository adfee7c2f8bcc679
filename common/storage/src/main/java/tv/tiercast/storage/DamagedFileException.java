package tv.tiercast.storage;

import java.io.IOException;

/** Bytes that were once durable are no longer what was written. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1L;

    public DamagedFileException(String file, String cause) {
        super(file + " is damaged: " + cause);
    }
}
