package tv.tiercast.cli.up;

import java.util.List;

/** Divides the memory of a machine or container, of which each node alone would take up to 70%. */
record HeapShares(long machineMib, List<NodeLaunch> nodes) {
    /** For code, threads and buffers, and for the whole supervisor. The figures are in journal/one-command-for-a-site.md. */
    private static final long BESIDE_HEAP_MIB = 96;

    private static final long LEAST_MIB = 64;
    private static final long MOST_MIB = 4096;

    long neededMib() {
        return BESIDE_HEAP_MIB + nodes.size() * (BESIDE_HEAP_MIB + LEAST_MIB);
    }

    long limitMib(NodeKind kind) {
        int parts = nodes.stream().mapToInt(node -> node.kind().heapParts).sum();
        return Math.min(MOST_MIB, LEAST_MIB + Math.max(0, machineMib - neededMib()) * kind.heapParts / parts);
    }
}
