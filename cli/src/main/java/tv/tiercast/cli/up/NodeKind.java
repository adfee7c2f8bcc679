package tv.tiercast.cli.up;

import static tv.tiercast.cli.up.Capability.NET_ADMIN;
import static tv.tiercast.cli.up.Capability.NET_RAW;
import static tv.tiercast.cli.up.Capability.SYS_NICE;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Locale;

/** The nodes that a site's machine may run, in the order in which an upgrade replaces them. */
enum NodeKind {
    FORWARDER(1, NET_ADMIN, NET_RAW, SYS_NICE),
    AGENT(2, SYS_NICE),
    RELAY(6, NET_RAW),
    MONITOR(0, SYS_NICE);

    /** How many parts of the spare memory its heap may take. */
    final int heapParts;

    final ImmutableSet<Capability> needs;

    NodeKind(int heapParts, Capability... needs) {
        this.heapParts = heapParts;
        this.needs = ImmutableSet.copyOf(needs);
    }

    /** The name of its command, its section and its key folder. */
    String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    List<String> processNames() {
        return this == RELAY ? List.of("relay-a", "relay-b") : List.of(word());
    }
}
