package tv.tiercast.forwarder.plane;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.LeftOut;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.forwarder.SavedSkews;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/** Carries out one site's table. Only the site's loop calls it. */
public interface DataPlane {
    /** Gives each site its data plane. */
    interface Factory {
        DataPlane open(int site, Loop loop, LongSupplier clockUs);

        /** Null if its planes need no ports tables from the controllers. */
        default @Nullable UploadedPorts uploadedPorts() {
            return null;
        }

        /** The same planes, which do. */
        default Factory taking(UploadedPorts ports) {
            Factory planes = this;
            return new Factory() {
                @Override
                public DataPlane open(int site, Loop loop, LongSupplier clockUs) {
                    return planes.open(site, loop, clockUs);
                }

                @Override
                public UploadedPorts uploadedPorts() {
                    return ports;
                }
            };
        }
    }

    /** Follows a change, of the room or of these viewers, some of whom may be listed twice. */
    void deliver(Holdings holdings, LongList viewers, long nowUs);

    /** Gives each viewer's group by the table that was on the disk at the start, which may be an old one. */
    default void recall(Supplier<Map<Long, Feed>> reloaded) {}

    /** Keeps what an earlier forwarder has left running from lapsing, until there is a table to deliver. Call it often. */
    default void keepAsFound() {}

    /** Whether the switch still carries other groups than this table has, and less in all. Ask only before the first delivery. */
    default boolean carriesLessThan(Supplier<Map<Long, Feed>> table) {
        return false;
    }

    /** Whether the recalled table may have changes that were saved, and that the switch has still not been given. */
    default boolean mayLackRecalled() {
        return false;
    }

    /** Gives what was learnt before the start, and where to put what is learnt from now on. */
    default void keepSkews(SavedSkews before, Consumer<SavedSkews> save) {}

    /**
     * What must be run, on any thread, once the confirmation of all that has been delivered is written. Null if no handoff
     * has begun to wait for that since the last call.
     */
    default @Nullable Runnable takeUnconfirmed() {
        return null;
    }

    /**
     * Null if what is delivered is done at once. Otherwise this runs each task, in order and on the site's loop, once all
     * that was delivered before it has been carried out.
     */
    default @Nullable Executor confirmer() {
        return null;
    }

    /** What became of a trial. */
    enum Verdict {
        TAKEN,
        REFUSED,
        /** The switch was not asked, since the uplink would have carried too much. */
        TOO_WIDE
    }

    /**
     * Asks the switch to make these changes before they are delivered, and says on the site's loop whether it has. If so,
     * {@code then} must deliver them. If not, the switch is as it was. Only one trial is under way at a time.
     *
     * @param mostKbps is read when the switch is ready
     */
    default void tryOut(List<Change> changes, LongSupplier mostKbps, Consumer<Verdict> then) {
        then.accept(Verdict.TAKEN);
    }

    /** The viewers that have a place in the delivered table, and for whom the switch has no room. */
    default LeftOut leftOut() {
        return LeftOut.getDefaultInstance();
    }

    /** The longest that a handoff may last, or 0 if there are none. */
    long handoffUs();

    /** A handoff ran out at this past time, which left this load. A call of {@link #deliver} follows. */
    default void onHandoffExpired(long loadKbps, long atUs) {}

    /** The viewers that have stopped needing their handoffs since the last call. */
    default LongList takeFinishedHandoffs() {
        return LongLists.emptyList();
    }

    /** False if no video passes, and the counts of bytes are made up. */
    default boolean steersVideo() {
        return true;
    }

    /** What the uplink has carried since the forwarder started. */
    long sentBytes(long nowUs);

    /** What the uplink has carried of a group that has been open for this long. */
    long sentBytes(Feed feed, long openUs);

    /** Whether it knows what is lost before it reaches the site. */
    default boolean measuresLoss() {
        return false;
    }

    /** What the groups have lost upstream in the last 1.1 s. It is called every 100 ms, and counts time by that. */
    default MeasuredLoss takeLoss() {
        return MeasuredLoss.getDefaultInstance();
    }

    /** A simulation's loss, which a plane that sees real packets ignores. */
    default void assumeLoss(MeasuredLoss loss) {}

    /** What has arrived in the last 100 ms. It is called after each {@link #takeLoss}. */
    default Arrivals arrivals(long nowUs) {
        return Arrivals.NONE;
    }

    /** A simulation's uplink, which a plane that sees real packets ignores. */
    default void assumePath(UplinkPath path) {}

    /** Gives each channel's tiers, rising, as far as the forwarder knows them. */
    default void readCatalog(IntFunction<List<Feed>> tiersOfChannel) {}

    /** The same for all channels. */
    default void readAllTiers(Supplier<Collection<Feed>> tiers) {}

    /** Gives the agents' note, which holds the site's ticket keys. */
    default void readNote(Supplier<ByteString> note) {}

    /** Gives it a place to say how the site's tiers differ from the catalog. It may say the same again. */
    default void reportTiers(Consumer<SiteTiers> report) {}

    /** A simulation's findings, which a plane that sees real packets ignores. */
    default void assumeTiers(SiteTiers tiers) {}

    /** The viewers that it can deliver to, or null if it needs no port for them. */
    default @Nullable PortList ports() {
        return null;
    }

    /** The viewers whose pictures a relay sends. */
    default List<BoxScreen> boxes() {
        return List.of();
    }

    /** What an operator must mend. */
    default List<Concern> concerns() {
        return List.of();
    }
}
