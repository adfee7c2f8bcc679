package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RecentReports;
import tv.tiercast.protocol.ledger.Reason;

/** All that was seen of one viewer. */
public final class ReplayedViewer {
    /** A time in which it sent nothing at all. */
    public record Sleep(long fromUs, long untilUs) {}

    private final long id;
    private final List<Sleep> sleeps = new ArrayList<>(0);
    private final List<Request> requests = new ArrayList<>(1);
    private final List<Place> delivered = new ArrayList<>(1);
    private final List<Place> heard = new ArrayList<>(1);
    private final LinkLog link;
    private Place place = Place.NOWHERE;
    private Place committed = Place.NOWHERE;
    private Place requested = Place.NOWHERE;
    private long memberSinceUs;
    private String device = "";
    private List<Integer> way = Branches.ONLY_THE_UPLINK;
    private int priority;
    private int handoffKbps;
    private boolean unsentRequest;
    private @Nullable RecentReports reports;
    private long reportsUs;
    private final List<LineMates> lines = new ArrayList<>(0);

    ReplayedViewer(long id, UnreadSpans unread) {
        this.link = new LinkLog(unread);
        this.id = id;
    }

    public long id() {
        return id;
    }

    public String device() {
        return device;
    }

    /** From its ticket: 1 for critical to 4 for basic. */
    public int priority() {
        return priority;
    }

    /** The links that it is behind, from its own up to the uplink. */
    public List<Integer> way() {
        return way;
    }

    public boolean isBehindAny(IntPredicate links) {
        return way().stream().anyMatch(links::test);
    }

    public boolean isBehind(int link) {
        return link == Branches.UPLINK || way.contains(link);
    }

    void setWay(List<Integer> links) {
        way = links;
    }

    /** What the forwarder delivers now. */
    public Place place() {
        return place;
    }

    /** Its place in the newest commit, which an install of several may never deliver. */
    public Place committed() {
        return committed;
    }

    /** When the join that began its session was delivered. */
    public long memberSinceUs() {
        return memberSinceUs;
    }

    public LinkLog link() {
        return link;
    }

    /** How much of its line it surely had a right to between these times; {@link LineMates#ALL} of a line of its own. */
    public int lineShareKbps(LineMates.Purpose purpose, long fromUs, long untilUs) {
        return leastOfLines(line -> line.shareKbps(this, purpose, fromUs, untilUs));
    }

    /** How much of its line no other screen, of whatever priority, can have wanted between these times. */
    public int lineSpareKbps(long fromUs, long untilUs) {
        return leastOfLines(line -> line.leftKbps(this, LineMates.Purpose.KEEP, fromUs, untilUs, false));
    }

    /** Whether it was put there for a line that can lower it without any report of its own. */
    public boolean givesWayUnmeasured(Place to, long fromUs, long untilUs) {
        return to.reason() == Reason.SHARED_PORT
                && lines.stream().anyMatch(line -> line.canLowerUnmeasured(this, fromUs, untilUs));
    }

    /** Its port, and those around that. */
    public List<LineMates> lines() {
        return lines;
    }

    void share(LineMates mates) {
        lines.add(mates);
        mates.add(this);
    }

    private int leastOfLines(ToIntFunction<LineMates> kbps) {
        int least = LineMates.ALL;
        for (LineMates line : lines) {
            least = Math.min(least, kbps.applyAsInt(line));
        }
        return least;
    }

    /** All that it has held since then, and what it is committed to. */
    List<Place> placesSince(long fromUs) {
        int first = delivered.size() - 1;
        while (first > 0 && delivered.get(first).sinceUs() > fromUs) {
            first--;
        }
        List<Place> places = new ArrayList<>(delivered.subList(Math.max(0, first), delivered.size()));
        places.add(committed);
        return places;
    }

    /** Whether it was waiting for an answer at some time between these. */
    public boolean hadRequestOpen(long fromUs, long untilUs) {
        for (int i = requests.size() - 1; i >= 0; i--) {
            if (requests.get(i).sentUs() <= untilUs + ReplayedSite.SLACK_US) {
                return requests.get(i).settledUs() >= fromUs;
            }
        }
        return false;
    }

    public int requestsSentBy(long atUs) {
        int count = requests.size();
        while (count > 0 && requests.get(count - 1).sentUs() > atUs) {
            count--;
        }
        return count;
    }

    /** When it sent the first request for this channel that was still open at that time; never, if there is none. */
    long firstSentUs(int channel, long openAtUs) {
        long sentUs = History.NEVER_US;
        for (int i = requests.size() - 1; i >= 0 && requests.get(i).settledUs() >= openAtUs; i--) {
            sentUs = requests.get(i).channel() == channel ? requests.get(i).sentUs() : sentUs;
        }
        return sentUs;
    }

    /**
     * The tier of this channel that it may have with no measurement: its last installed one, or the guess that a later
     * request of its own was given. {@link Commit.Placement#NOT_HELD} if that was on another channel.
     */
    int settledKbps(int channel) {

        Place settled = requested.number() > place.number() ? requested : place;
        // A request that was repeated, or that a snapshot hides, may show a later cut. What the viewer holds still
        // counts.
        return settled.channel() == channel
                ? Math.max(settled.kbps(), place.channel() == channel ? place.kbps() : 0)
                : Commit.Placement.NOT_HELD;
    }

    /** It has then stopped reporting, whatever became of that request. */
    public boolean hasAskedToLeave() {
        return !requests().isEmpty() && requests().get(requests().size() - 1).channel() == 0;
    }

    void commit(Place next, boolean byRequest) {
        requested = byRequest ? next : requested;
        memberSinceUs = committed.isMember() ? memberSinceUs : next.sinceUs();
        committed = next;
    }

    /** The rate of the group that it is leaving; 0 outside a handoff. */
    public int handoffKbps() {
        return handoffKbps;
    }

    /** In the order sent. */
    public List<Request> requests() {
        return requests;
    }

    /** Every place that it was seen to hold, in order. */
    public List<Place> delivered() {
        return delivered;
    }

    /** The lowest tier of its committed channel that it has held since then, or that a request has since been given. */
    public int lowestKbpsSince(long fromUs) {
        int kbps = requested.channel() == committed.channel() && requested.sinceUs() >= fromUs
                ? requested.kbps()
                : Integer.MAX_VALUE;
        for (int i = delivered.size() - 1; i >= 0 && delivered.get(i).channel() == committed.channel(); i--) {
            kbps = Math.min(kbps, delivered.get(i).kbps());
            if (delivered.get(i).sinceUs() < fromUs) {
                break;
            }
        }
        return kbps;
    }

    /** Every assignment that it heard. */
    public List<Place> heard() {
        return heard;
    }

    /** Whether it ended with a request that it could never send, for want of an answer to something earlier. */
    public boolean hasUnsentRequest() {
        return unsentRequest;
    }

    void noteUnsentRequest() {
        unsentRequest = true;
    }

    public List<Sleep> sleeps() {
        return sleeps;
    }

    void setAsleep(boolean asleep, long atUs) {
        if (asleep) {
            sleeps.add(new Sleep(atUs, History.NEVER_US));
        } else if (!sleeps.isEmpty()) {
            sleeps.add(new Sleep(sleeps.remove(sleeps.size() - 1).fromUs, atUs));
        }
    }

    void describe(String device, int priority) {
        this.device = device.isEmpty() ? this.device : device.intern();
        this.priority = priority == 0 ? this.priority : priority;
    }

    void hold(Place next, int handoffKbps) {
        this.handoffKbps = handoffKbps;
        if (!next.equals(place)) {
            place = next;
            delivered.add(next);
        }
    }

    void noteReports(RecentReports recent, long atUs) {
        reports = recent;
        reportsUs = atUs;
        link.add(new Reports(recent, atUs), atUs);
    }

    /** The reports that were recorded for this move, if any. */
    @Nullable
    Reports takeReports(long number) {
        RecentReports recent = reports;
        if (recent == null || recent.getNumber() != number) {
            return null;
        }
        reports = null;
        return new Reports(recent, reportsUs);
    }
}
