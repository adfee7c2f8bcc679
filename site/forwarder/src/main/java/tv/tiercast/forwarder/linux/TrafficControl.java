package tv.tiercast.forwarder.linux;

import java.util.List;

/** What {@code tc} shows of a machine's interfaces, which are given by their indexes. Handles are the kernel's. */
public interface TrafficControl {
    /** The parent of an interface's top qdisc, and of an htb's top classes. */
    int ROOT = 0xFFFF_FFFF;

    /** The parent of the filters for what comes in. */
    int INGRESS = 0xFFFF_FFF2;

    /** The parent of the filters for what goes out, before it is queued. */
    int EGRESS = 0xFFFF_FFF3;

    long NO_RATE = Long.MAX_VALUE;

    /** An htb puts what no filter claims in its {@code defaultClass}. */
    record Qdisc(String kind, int handle, int parent, long kbps, int defaultClass) {}

    record HtbClass(int handle, int parent, long rateKbps, long ceilKbps) {}

    /** What becomes of a packet that a filter matches. Only the second has it tried by the next filter. */
    enum Fate {
        PASSES,
        CONTINUES,
        REDIRECTED,
        DROPPED
    }

    /**
     * A filter that video may match.
     *
     * @param takesAll whether all video is sure to meet this policer and this fate
     * @param redirectsTo an interface, or 0 if that has been deleted
     */
    record Filter(boolean takesAll, long policeKbps, Fate fate, int redirectsTo) {}

    /** False for one that is down or gone. What is redirected to it is dropped. */
    boolean isUp(int index);

    List<Qdisc> qdiscs(int index);

    List<HtbClass> htbClasses(int index);

    /** In the order in which they are tried. */
    List<Filter> filters(int index, int parent);
}
