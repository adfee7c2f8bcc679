package tv.tiercast.runtime;

import java.util.function.ObjIntConsumer;

/**
 * The points that a link cut passes on its way through a site, in order. Nodes only announce them, so nothing that they
 * do can depend on a listener. The lab listens, and {@code tiercast stages} prints the time between them.
 */
public enum CutStage {
    /** The link monitor has measured. */
    MEASURED,
    /** The forwarder has the reading. */
    READ,
    /** The agent has it, and begins to plan. */
    HEARD,
    PLANNED,
    /** The forwarder has checked the fallback. */
    ACCEPTED,
    SAVED,
    /** The uplink fits. */
    DELIVERED,
    /** The agent knows that. */
    CONFIRMED,
    /** The last viewer's datagram has been handed over for sending. */
    TOLD;

    private static volatile ObjIntConsumer<CutStage> listener = (stage, site) -> {};

    /** The listener is called on the nodes' loops, so it must be quick. */
    public static void listen(ObjIntConsumer<CutStage> toStagesOfSites) {
        listener = toStagesOfSites;
    }

    public void reachedBy(int site) {
        if (!Backstage.isHere()) {
            listener.accept(this, site);
        }
    }
}
