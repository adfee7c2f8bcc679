package tv.tiercast.runtime.real;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.File;

/** Reaches the functions of the C library that neither Java nor Netty offers. */
public final class NativeCalls {
    private NativeCalls() {}

    /** As {@link #bind}, for functions that the caller can do without. */
    static boolean tryToBind(Class<?> functions) {
        try {
            bind(functions);
            return true;
        } catch (LinkageError e) {
            return false;
        }
    }

    /** Binds a class's native methods to the functions of their names. */
    public static void bind(Class<?> functions) {
        // Otherwise JNA unpacks its library into a temporary folder, from which a hardened host runs nothing.
        String shipped = System.getProperty("tiercast.home") + "/lib/native/com/sun/jna/" + Platform.RESOURCE_PREFIX;
        if (new File(shipped).isDirectory()) {
            System.getProperties().putIfAbsent("jna.boot.library.path", shipped);
            System.getProperties().putIfAbsent("jna.nounpack", "true"); // or it complains if that folder is read-only
        }
        Native.register(functions, Platform.C_LIBRARY_NAME);
    }
}
