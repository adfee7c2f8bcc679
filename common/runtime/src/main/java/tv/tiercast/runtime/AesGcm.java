package tv.tiercast.runtime;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's AES-128-GCM. Each key has a cipher of its own, which would otherwise expand the key for every message. */
final class AesGcm implements Sealer {
    private static final int NONCE_BYTES = 12;

    private final SecretKeySpec key;
    private final Cipher cipher;
    private final ByteBuffer nonceBytes = ByteBuffer.allocate(NONCE_BYTES);

    AesGcm(byte[] key) {
        this.key = new SecretKeySpec(key, "AES");
        try {
            this.cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java has AES-GCM", e);
        }
    }

    @Override
    public void seal(long nonce, byte[] data, int clearBytes, int length) {
        try {
            run(Cipher.ENCRYPT_MODE, nonce, data, clearBytes, length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal " + length + " bytes", e);
        }
    }

    @Override
    public boolean open(long nonce, byte[] data, int clearBytes, int length) {
        try {
            run(Cipher.DECRYPT_MODE, nonce, data, clearBytes, length);
            return true;
        } catch (AEADBadTagException forged) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot open " + length + " bytes", e);
        }
    }

    private void run(int mode, long nonce, byte[] data, int clearBytes, int length) throws GeneralSecurityException {
        nonceBytes.putLong(NONCE_BYTES - Long.BYTES, nonce);
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonceBytes.array()));
        cipher.updateAAD(data, 0, clearBytes);
        cipher.doFinal(data, clearBytes, length - clearBytes, data, clearBytes);
    }
}
