package tv.tiercast.core.link;

import java.util.List;
import java.util.function.Predicate;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;

/** One of the screens on a {@link SharedLine}, for the length of one survey. */
public final class LineScreen {
    static final int FACTS = 5;

    public final long viewer;
    final LinkFilter filter;
    final Ladder ladder;
    final int device;
    final int rank;
    final int heldKbps;
    final double minScore;
    int state;
    boolean showsRoom = true;
    /** Screens with the same one share a group when they have the same tier. It is the channel's number, or else negative. */
    int feed;

    /** It gives way although it has no fresh report. */
    boolean yieldsUnmeasured;

    /** Its reports are too few for a raise to the rate that they show, so it does not yet give way for want of that rate. */
    boolean awaitsReports;

    /** What it holds, or what it will be lowered to for its own link. */
    int baseKbps;

    /** What it would take of an ample line. */
    int wantedKbps;

    /** What it has before it takes any step. */
    int leastKbps;

    int shareKbps;
    /** The ceiling that it is left with if every screen takes its share. */
    int dueKbps;

    /** The most that it could have while others leave their dues unused. */
    long lentKbps;

    /**
     * Takes a screen as it would be on a line of its own.
     *
     * @param device the lineup's index
     * @param heldKbps 0 if it is parked
     * @param state from {@link LinkSurvey#survey}. With {@link LinkState#NONE} it gets no more than {@code heldKbps}.
     */
    public LineScreen(
            long viewer,
            LinkFilter filter,
            Lineup lineup,
            Ladder ladder,
            int device,
            int rank,
            int heldKbps,
            int state) {
        this.viewer = viewer;
        this.filter = filter;
        this.ladder = ladder;
        this.feed = ladder.number();
        this.device = device;
        this.rank = rank;
        this.heldKbps = heldKbps;
        this.minScore = lineup.minScore(rank);
        this.state = state;
    }

    /** Every line is read at every survey, and a stream costs more than a home's few screens do. */
    static boolean any(List<LineScreen> screens, Predicate<LineScreen> test) {
        for (int i = 0; i < screens.size(); i++) {
            if (test.test(screens.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** Its reports may be of any age, so they show no room for another screen's raise. */
    public void doubtReports() {
        showsRoom = false;
    }

    /** A relay sends it a copy of its own. No two screens of a line may have the same index. */
    public void sendOwnCopy(int index) {
        feed = -1 - index;
    }

    /** Once the line is divided, the state for the survey. */
    public int state() {
        return state;
    }

    /** With its ladder, these are all that a division reads of it. A rule that reads more must add it here. */
    long fact(int index) {
        return switch (index) {
            case 0 -> viewer;
            case 1 -> (long) heldKbps << Integer.SIZE | state;
            case 2 -> (long) feed << Integer.SIZE | rank << 2 | (awaitsReports ? 2 : 0) | (yieldsUnmeasured ? 1 : 0);
            case 3 -> device;
            default -> Double.doubleToRawLongBits(minScore);
        };
    }

    boolean isAboveItsCeiling() {
        return isMeasured() && LinkState.ceilingKbps(state) < heldKbps;
    }

    /** Whether it is paced, and would try a higher tier than it holds, which its due does not reach. */
    boolean needsTrial() {
        return LinkState.has(state, LinkState.TRIAL) && wantedKbps > heldKbps && kbpsUpTo(dueKbps) == heldKbps;
    }

    /** The most that it may come to hold. */
    int mostKbps() {
        return isMeasured() ? Math.max(heldKbps, kbpsUpTo(LinkState.ceilingKbps(state))) : heldKbps;
    }

    /** The same on any ladder. Its state outlasts a tier's return to service. */
    int allowedKbps() {
        return Math.max(mostKbps(), LinkState.isFresh(state) ? LinkState.ceilingKbps(state) : 0);
    }

    /** Whether its share is a mate's group, above what it would take by itself. */
    boolean rides() {
        return shareKbps > wantedKbps;
    }

    boolean canRiseTo(int kbps) {
        return isMeasured() && kbps > shareKbps && kbps <= ceilingKbps() && kbpsUpTo(kbps) == kbps;
    }

    int ceilingKbps() {
        return LinkState.mostKbps(state, heldKbps);
    }

    /** Whether the line's division may give it another tier. */
    boolean isMovable() {
        return isMeasured() || (yieldsUnmeasured && heldKbps > 0 && canPlay());
    }

    /** What its channel's group of this rate takes of the line. */
    int costKbps(int kbps) {
        return ladder.broughtKbps(kbps);
    }

    boolean isMeasured() {
        return LinkState.isFresh(state) && canPlay();
    }

    private boolean canPlay() {
        return device >= 0 && ladder.playable(device) != 0;
    }

    /** Its best tier up to a rate, or its lowest. */
    int tierUpTo(long kbps) {
        return 31 - Integer.numberOfLeadingZeros(ladder.options(device, kbps));
    }

    int kbpsUpTo(long kbps) {
        return ladder.kbps(tierUpTo(kbps));
    }

    double scoreUpTo(long kbps) {
        return ladder.score(device, tierUpTo(kbps));
    }

    /** The cheapest tier that reaches its goal under a ceiling. */
    int goalKbps(int ceilingKbps) {
        int options = ladder.options(device, ceilingKbps);
        double loss = LinkState.lossPpm(state) / 1e6;
        double goal = ladder.goal(device, options, loss, minScore);
        while (ladder.score(device, Integer.numberOfTrailingZeros(options), loss) < goal) {
            options &= options - 1;
        }
        return ladder.kbps(Integer.numberOfTrailingZeros(options));
    }
}
