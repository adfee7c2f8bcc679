package tv.tiercast.cli.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.real.ProcessImage;

/**
 * The launcher must choose the JVM's options before anything has read an agent's sites, and chooses those of a small node.
 * Under them a large agent stops for long enough to be replaced. See journal/bugs/large-agent-on-the-default-heap.md.
 */
final class LargeNodeOptions {
    private static final Logger LOG = LoggerFactory.getLogger(LargeNodeOptions.class);
    /** They usually have 20,000 viewers, whose full collection takes a fifth of a standby's patience. */
    private static final int MOST_SITES_OF_A_SMALL_NODE = 30;

    private static final long BASE_HEAP_MIB = 256;
    private static final long HEAP_MIB_PER_SITE = 6;

    private LargeNodeOptions() {}

    /** Starts the command again in this process, with a heap for so many sites, if its options are too small for them. */
    static void takeIfNeeded(long sites, List<String> arguments) {
        if (sites <= MOST_SITES_OF_A_SMALL_NODE || !Boolean.getBoolean("tiercast.smallNode")) {
            return;
        }
        long limitMib = Runtime.getRuntime().maxMemory() >> 20;
        long heapMib = Math.min(limitMib / 2, BASE_HEAP_MIB + HEAP_MIB_PER_SITE * sites);
        String heap = "-Xms" + heapMib + "m -Xmx" + limitMib + "m";
        List<String> command = new ArrayList<>(List.of(
                "env",
                "TIERCAST_JAVA_OPTS=" + heap + " " + System.getenv().getOrDefault("TIERCAST_JAVA_OPTS", ""),
                "sh",
                System.getProperty("tiercast.home") + "/bin/tiercast"));
        command.addAll(arguments);
        LOG.info("Starting again with {}, as an agent of {} sites", heap, sites);
        try {
            ProcessImage.replaceWith(command);
        } catch (IOException e) {
            LOG.warn("This agent may stall unless you put {} in TIERCAST_JAVA_OPTS, since {}", heap, e.getMessage());
        }
    }
}
