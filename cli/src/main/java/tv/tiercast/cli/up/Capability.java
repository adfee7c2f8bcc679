package tv.tiercast.cli.up;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The rights of Linux that some node uses. */
enum Capability {
    NET_ADMIN(12),
    NET_RAW(13),
    /** For real-time priority, where no limit allows it. */
    SYS_NICE(23);

    private final long bit;

    Capability(int number) {
        bit = 1L << number;
    }

    static long maskOf(Set<Capability> some) {
        return some.stream().mapToLong(each -> each.bit).sum();
    }

    /** What goes before a command that is to have only these. One that is not held is left out, and the node says so. */
    static List<String> prefixForOnly(Set<Capability> wanted, long heldMask) {
        String kept = wanted.stream()
                .filter(each -> (each.bit & heldMask) != 0)
                .map(each -> ",+" + each.name().toLowerCase(Locale.ROOT))
                .collect(joining("", "-all", ""));
        return List.of("setpriv", "--no-new-privs", "--inh-caps=" + kept, "--ambient-caps=" + kept);
    }
}
