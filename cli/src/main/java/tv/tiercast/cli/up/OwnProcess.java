package tv.tiercast.cli.up;

import com.sun.jna.LastErrorException;
import com.sun.jna.Pointer;
import com.sun.jna.StringArray;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.NativeCalls;

/** The supervisor's own rights and signals. */
final class OwnProcess {
    private static final String EFFECTIVE = "CapEff:\t";
    private static final long SETGID_SETUID_SETPCAP = 0b111 << 6;
    private static final Path GROUPS_RULE = Path.of("/proc/self/setgroups");
    private static final int SIGHUP = 1;

    static {
        NativeCalls.bind(OwnProcess.class);
    }

    private OwnProcess() {}

    static long capabilities() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(EFFECTIVE))
                .mapToLong(line -> Long.parseUnsignedLong(line.substring(EFFECTIVE.length()), 16))
                .sum();
    }

    /** If this process has more rights, replaces it with the command, which has only these. Root becomes the folder's owner. */
    static void keepOnly(Set<Capability> needed, Path folder, List<String> command) throws IOException {
        long held = capabilities();
        if ((held & ~Capability.maskOf(needed)) == 0) {
            return;
        }
        List<String> words = new ArrayList<>(Capability.prefixForOnly(needed, held));
        if ((held & SETGID_SETUID_SETPCAP) == SETGID_SETUID_SETPCAP) {
            words.addAll(List.of(
                    "--reuid=" + Files.getAttribute(folder, "unix:uid"),
                    "--regid=" + Files.getAttribute(folder, "unix:gid"),
                    // A user namespace may forbid a change of groups.
                    Files.exists(GROUPS_RULE) && Files.readString(GROUPS_RULE).startsWith("deny")
                            ? "--keep-groups"
                            : "--clear-groups",
                    // Otherwise user 0 gets every right back with each program that it runs.
                    "--securebits=+noroot,+noroot_locked"));
        } else if (new UnixSystem().getUid() == 0) {
            throw new BadInputException("root cannot give up its rights without CAP_SETUID, CAP_SETGID and CAP_SETPCAP."
                    + " Grant those, or run this as another user");
        }
        words.addAll(command);
        try {
            execvp(words.get(0), new StringArray(words.toArray(String[]::new)));
        } catch (LastErrorException e) {
            throw new OperationFailedException("cannot run setpriv, of util-linux: " + e.getMessage(), e);
        }
    }

    /** Lets SIGHUP end this process at once. The JVM would run its shutdown hooks, as for SIGTERM. */
    static void skipHooksOnHangUp() {
        signal(SIGHUP, 0);
    }

    private static native int execvp(String program, Pointer words) throws LastErrorException;

    private static native long signal(int number, long handler);
}
