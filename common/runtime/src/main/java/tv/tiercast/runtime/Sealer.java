package tv.tiercast.runtime;

/** Authenticated encryption under one key, in place. One thread may use it at a time. */
public interface Sealer {
    int KEY_BYTES = 16;
    int TAG_BYTES = 16;

    /**
     * Hides the bytes from {@code clearBytes} up to {@code length}, and adds a tag over all of them.
     *
     * @param nonce must never have been used with this key
     */
    void seal(long nonce, byte[] data, int clearBytes, int length);

    /** Undoes that, for a length that counts the tag. Returns false, and leaves any bytes, if they were not so sealed. */
    boolean open(long nonce, byte[] data, int clearBytes, int length);
}
