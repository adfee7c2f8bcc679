package tv.tiercast.lab.compare.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.link.ViewerLink;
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

        /** Its link state changed, which costs an entry in a survey. */
        void relisted();

        /** Its agent sent it a train of so many datagrams. */
        void probed(int datagrams);
    }

    private final ViewerProfile profile;
    private final Lineup lineup;
    private final Listener listener;
    private final int rank;
    private final int device;
    private final List<ComparedViewer> line;
    private Ladder wanted;
    private @Nullable Ladder watched;
    private int tier = NO_PICTURE;
    private int linkKbps;
    private int lossPpm;

    /** {@code line} has the viewers that are on its line at any time, itself included. */
    public ComparedViewer(
            ViewerProfile profile, List<ComparedViewer> line, Ladder wanted, Lineup lineup, Listener listener) {
        this.line = line;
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

    /** Of its whole line. */
    public int linkKbps() {
        return linkKbps;
    }

    public List<ComparedViewer> line() {
        return line;
    }

    /** What the other groups on its line leave of it. */
    public int roomKbps() {
        return Math.max(0, linkKbps - lineLoadKbps() + kbps());
    }

    int receivedKbps() {
        return (int) ((long) kbps() * linkKbps / Math.max(1, Math.max(linkKbps, lineLoadKbps())));
    }

    /** With what an overfull line drops. */
    int lostPpm() {
        return ViewerLink.lossOnTierPpm(kbps() == 0 ? 0 : lineLoadKbps(), linkKbps, lossPpm);
    }

    private int lineLoadKbps() {
        if (line.size() == 1) {
            return kbps();
        }
        Load load = new Load();
        line.forEach(screen -> load.add(screen.ladder(), screen.tier));
        return (int) load.kbps();
    }

    /** Its options and goal with the true loss, and so much room. */
    public Demand demand(Ladder channel, int roomKbps) {
        return Demand.of(
                lineup,
                channel,
                rank,
                device,
                roomKbps,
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
