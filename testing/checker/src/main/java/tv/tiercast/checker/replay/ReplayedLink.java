package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.LinkCapacity;

/** A site's uplink, or a link below it: what has limited its budget so far, and what the table puts on it. */
public final class ReplayedLink {
    private final int number;
    private final String name;
    private final Declarations declarations;
    private final ReplayedTable table;
    private final List<Cap> pastReadings = new ArrayList<>(0);
    private final List<Cap> inferred = new ArrayList<>(0);
    private long readingKbps = Long.MAX_VALUE;
    private long readingSinceUs;
    private long readingDueUs;

    ReplayedLink(int number, String name, Declarations declarations, ReplayedTable table) {
        this.number = number;
        this.name = name;
        this.declarations = declarations;
        this.table = table;
    }

    public int number() {
        return number;
    }

    /** What a finding about it begins with. The uplink's are the site's own. */
    public String heading() {
        return name.isEmpty() ? "" : "on link " + name + ", ";
    }

    public Declarations declarations() {
        return declarations;
    }

    public long budgetKbps() {
        return table.budgets().kbps(number);
    }

    public long budgetKbpsIn(Delivery delivery) {
        return name.isEmpty() ? delivery.getBudgetKbps() : delivery.getLinkBudgetKbpsOrDefault(name, 0);
    }

    /** What the table charges it for the groups of the viewers behind it, each once. */
    public long assignedKbps() {
        return table.assignedKbps(number, table.tiers());
    }

    /** The link monitor's reading; {@link Long#MAX_VALUE} without one. */
    public long readingKbps() {
        return readingKbps;
    }

    public long readingSinceUs() {
        return readingSinceUs;
    }

    /** All that has limited its budget, or will by a declaration. */
    public List<Cap> caps() {
        return Stream.of(
                        declarations.caps(),
                        pastReadings.stream(),
                        inferred.stream(),
                        Stream.of(new Cap(readingKbps, readingDueUs, History.NEVER_US)))
                .flatMap(caps -> caps)
                .toList();
    }

    /** Whether anything held its budget to this figure, or a lower one, at some time between these. */
    public boolean wasCappedAt(long kbps, long fromUs, long untilUs) {
        return caps().stream()
                .anyMatch(cap -> cap.kbps() <= kbps && cap.fromUs() <= untilUs && cap.untilUs() >= fromUs);
    }

    /** Whether the forwarder has given this very figure as what it infers from loss. */
    public boolean wasInferred(long kbps) {
        return inferred.stream().anyMatch(cap -> cap.kbps() == kbps);
    }

    boolean isNamed(String other) {
        return name.equals(other);
    }

    /** The monitor sends a reading once it is due, which may be well before a busy lab writes it down. */
    void setReading(long kbps, long dueUs, long atUs) {
        if (kbps != readingKbps && readingKbps != Long.MAX_VALUE) {
            pastReadings.add(new Cap(readingKbps, readingDueUs, atUs));
        }
        readingDueUs = kbps == readingKbps ? readingDueUs : dueUs;
        readingSinceUs = kbps == readingKbps ? readingSinceUs : atUs;
        readingKbps = kbps;
    }

    void setInferred(LinkCapacity reading, long earliestUs, long atUs) {
        inferred.replaceAll(cap -> new Cap(cap.kbps(), cap.fromUs(), Math.min(cap.untilUs(), atUs)));
        if (reading.hasKbps()) {
            inferred.add(new Cap(reading.getKbps(), earliestUs, History.NEVER_US));
        }
    }
}
