package tv.tiercast.lab.compare.rules;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.population.LastMileEvents;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.ledger.Reason;

/** A viewer in a comparison: its true link, the channel that it wants, and where a {@link GroupingRule} has put it. */
public final class ComparedViewer {
    /** In place of a tier: parked, dark or not admitted. */
    public static final int NO_PICTURE = -1;

    /** Hears what a rule does to viewers. */
    public interface Listener {
        /** A change of tier that the viewer did not ask for. */
        void moved(ComparedViewer viewer, boolean up, Reason reason);

        void refused(ComparedViewer viewer);

        /** Its link state changed, which costs an entry in a digest. */
        void relisted();

        /** Its agent sent it a train of so many datagrams. */
        void probed(int datagrams);
    }

    private final ViewerProfile profile;
    private final Lineup lineup;
    private final Listener listener;
    private final int rank;
    private final int device;
    private Ladder wanted;
    private @Nullable Ladder watched;
    private int tier = NO_PICTURE;
    private int linkKbps;
    private int lossPpm;

    public ComparedViewer(ViewerProfile profile, Ladder wanted, Lineup lineup, Listener listener) {
        this.profile = profile;
        this.wanted = wanted;
        this.lineup = lineup;
        this.listener = listener;
        this.rank = Priorities.rank(profile.priority());
        this.device = lineup.device(profile.device());
    }

    public ViewerProfile profile() {
        return profile;
    }

    /** Counts from 0 at each site, in order of arrival. */
    public int index() {
        return ViewerProfile.indexOf(profile.id());
    }

    public int rank() {
        return rank;
    }

    public int device() {
        return device;
    }

    public void want(Ladder channel) {
        wanted = channel;
    }

    public Ladder wanted() {
        return wanted;
    }

    public boolean isAdmitted() {
        return watched != null;
    }

    /** The channel that it is on, or waits for if it is on none. */
    public Ladder ladder() {
        return watched == null ? wanted : watched;
    }

    public int tier() {
        return tier;
    }

    public int kbps() {
        return tier == NO_PICTURE ? 0 : ladder().kbps(tier);
    }

    /** Sets the true link to that of a second of the scenario. */
    public void setLink(int second, LastMileEvents events) {
        linkKbps = events.bandwidthKbps(profile.link().bandwidthKbps(second));
        lossPpm = events.lossPpm(profile.link().lossPpm(second));
    }

    public int linkKbps() {
        return linkKbps;
    }

    public int lossPpm() {
        return lossPpm;
    }

    /** Its options and goal on the true link. */
    public Demand demand(Ladder channel) {
        return Demand.of(
                lineup,
                channel,
                rank,
                device,
                linkKbps,
                lossPpm / 1e6 / profile.link().burstPackets());
    }

    void admit(Ladder channel, int firstTier) {
        watched = channel;
        tier = firstTier;
    }

    void refuse() {
        listener.refused(this);
    }

    void relisted() {
        listener.relisted();
    }

    void probed(int datagrams) {
        listener.probed(datagrams);
    }

    void move(int newTier, Reason reason) {
        if (newTier != tier) {
            listener.moved(this, newTier > tier, reason);
            tier = newTier;
        }
    }
}
