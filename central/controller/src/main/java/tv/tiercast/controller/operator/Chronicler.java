package tv.tiercast.controller.operator;

import com.google.protobuf.ByteString;
import java.util.List;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Hears what happens at the sites of one controller's replicas, to keep their history. It is called on the shards' loops,
 * where cuts wait for it, so it only takes note. Nothing that a controller decides for a site depends on it.
 */
public interface Chronicler {
    Chronicler NONE = new Chronicler() {};

    /**
     * The site has delivered a record. Its rows are unread and unchecked. After a restart, the log's records come again.
     *
     * @param lateWallMs when it was delivered, if that was long after it was planned; or else 0
     * @param loggedWallMs when the shard's log took it, which is the same at every replica
     */
    default void onRecord(StoredStep record, long lateWallMs, long loggedWallMs) {}

    /** The log has put this ledger in the place of the site's, as when an agent opens the site. After a loss of history, the difference may be old news. */
    default void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedWallMs) {}

    /** Whether a leader is to log what the next three calls tell of. */
    default boolean wantsNews() {
        return false;
    }

    /** An alarm has begun or ended. */
    default void onAlarm(int site, String name, boolean stands, long loggedWallMs) {}

    /** The site's agent may have refused more requests than it could report. */
    default void onRefusalsMissed(int site, long loggedWallMs) {}

    /** The site's agent has refused a request by itself, so that no record holds it. */
    default void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {}

    /** Called several times a second for each shard. The view is good only during the call. */
    default void onTick(ShardView shard, long wallMs, boolean hasQuorum, boolean leading) {}

    /** As {@link tv.tiercast.replication.ClusterHandler#mayLeave}. */
    default boolean mayLeave(int shard, int leaving, List<Integer> staying) {
        return true;
    }

    /** A message from the chronicler of this or another controller. */
    default void onMessage(int from, ByteString message) {}
}
