package tv.tiercast.core.plan;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.SiteRequest;

/** One viewer on one channel, while a record is being drafted. */
final class Seat {
    /** In place of a held rate: the viewer does not have this channel yet. */
    static final int ARRIVING = -1;

    final long viewer;

    /** In the ledger; {@link Ledger#NONE} for a seat that a request asks for. */
    int slot = Ledger.NONE;

    final int channel;
    final int rank;

    /** The lineup's index; -1 if it does not know the device. */
    final int device;

    /** A packed link state. */
    final int link;

    /** The link's, unless a table gave it more exactly. */
    int lossPpm;

    /** What the viewer receives now: a rate, 0 on the slate, or {@link #ARRIVING}. */
    final int heldKbps;

    final @Nullable SiteRequest request;

    /** Where the draft puts it. */
    int kbps;

    /** The budget has closed the group that it held unmeasured, which so no longer counts as one of the channel's. */
    boolean unpinned;

    private @Nullable Demand demand;
    private int heldTier = Demand.PARKED;

    Seat(long viewer, int channel, int rank, int device, int link, int heldKbps, @Nullable SiteRequest request) {
        this.viewer = viewer;
        this.channel = channel;
        this.rank = rank;
        this.device = device;
        this.link = link;
        this.lossPpm = LinkState.lossPpm(link);
        this.heldKbps = heldKbps;
        this.request = request;
        this.kbps = Math.max(0, heldKbps);
    }

    /** The seat of a viewer that is not, or no longer, in the site. */
    static Seat absent(long viewer, @Nullable SiteRequest request) {
        return new Seat(viewer, 0, 0, -1, 0, 0, request);
    }

    void classify(Ladder ladder, Demand kind) {
        demand = kind;
        heldTier = ladder.tierOf(heldKbps);
    }

    /** Known once it has been classified, as on a roster. */
    Demand demand() {
        return Objects.requireNonNull(demand);
    }

    /** Known once it has been classified; -1 if it holds no tier of the ladder. */
    int heldTier() {
        return heldTier;
    }

    /** The tier that it takes when these are carried, once it has been classified. It stays put among equals. */
    int bestOf(int tiers) {
        return demand().bestOf(tiers, heldTier);
    }

    boolean isAbsent() {
        return channel == 0;
    }
}
