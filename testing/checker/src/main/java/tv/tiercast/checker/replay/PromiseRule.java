package tv.tiercast.checker.replay;

import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.viewer.Answer;

/** Judges one promise at one site. Times are on the lab's clock. */
public interface PromiseRule {
    /** The table has stood unchanged until this moment. */
    default void onTime(long atUs) {}

    /** The commits that a step delivers come before it if the forwarder shows them, and else after it. */
    default void onCommit(Commit commit) {}

    default void onStep(DeliveryStep step) {}

    default void onCounters(Counters counters, long atUs) {}

    /** How the encoders really differ from the catalog, from now on. */
    default void onEncoders(SiteTiers tiers, long atUs) {}

    /** What is really lost on the way to the site, from now on. */
    default void onPath(UplinkPath path, long atUs) {}

    /** What the forwarder infers from that loss, before the site has noted it. */
    default void onInferred(LinkCapacity reading, long atUs) {}

    /** The forwarder can no longer be seen. */
    default void onGap(long atUs) {}

    /** The forwarder is back with a table older than one that it has delivered. */
    default void onOlderTable(Delivery table, long atUs) {}

    /** The request already reflects the answer. */
    default void onAnswer(ReplayedViewer viewer, Request request, Answer answer, long atUs) {}

    /** The history ends. */
    default void onEnd(long atUs) {}

    /** The first table after a time in which the forwarder was not seen, older or not. */
    default void onReturn(Delivery table, long atUs) {}
}
