package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;

/** A plan's changes, sorted by what they ask of a switch, so that some can be made without the others. */
final class SplitChanges {
    /** Leaves, and changes that keep their viewers' places. */
    final List<Change> free = new ArrayList<>();
    /** The requests and moves that are wanted for their own sake. */
    final List<Change> wanted = new ArrayList<>();
    /** The lowerings that make room for those. */
    final List<Change> yielding = new ArrayList<>();

    private final Ledger before;
    private final PortRates rates;

    SplitChanges(List<Change> changes, Ledger before, PortRates rates) {
        this.before = before;
        this.rates = rates;
        Set<String> gainingLines = linesOf(changes.stream().filter(this::gains).toList());
        Set<String> askingLines =
                linesOf(changes.stream().filter(SplitChanges::isAsked).toList());
        Set<Integer> regrouped = channelsOf(changes.stream()
                .filter(change -> change.getReason() != Reason.CONSOLIDATION && change.getKbps() > 0)
                .toList());
        for (Change change : changes) {
            boolean makesRoom = switch (change.getReason()) {
                case BUDGET, PRIORITY -> true;
                case CONSOLIDATION -> regrouped.contains(change.getChannel());
                case SHARED_PORT -> gainingLines.contains(lineOf(change));
                default -> change.getKbps() == 0;
            };
            if (change.getGone() || keepsPlace(change)) {
                free.add(change);
            } else if (!gains(change) && (makesRoom || askingLines.contains(lineOf(change)))) {
                yielding.add(change);
            } else {
                wanted.add(change);
            }
        }
        if (wanted.isEmpty()) {
            yielding.forEach(change -> (change.getKbps() == 0 ? free : wanted).add(change));
            yielding.clear();
        }
    }

    static boolean isAsked(Change change) {
        return change.getReason() == Reason.REQUESTED;
    }

    boolean gains(Change change) {
        int slot = before.slotOf(change.getViewer());
        return isAsked(change) || change.getKbps() > (slot == Ledger.NONE ? 0 : before.kbps(slot));
    }

    boolean keepsPlace(Change change) {
        int slot = before.slotOf(change.getViewer());
        return slot != Ledger.NONE
                && before.channel(slot) == change.getChannel()
                && before.kbps(slot) == change.getKbps()
                && before.address(slot) == change.getAddress()
                && before.source(slot) == change.getSource();
    }

    /** The wanted changes, but for gains that may count on room which another of them is to leave on their line. */
    List<Change> independent() {
        Set<String> easing =
                linesOf(wanted.stream().filter(change -> !gains(change)).toList());
        return wanted.stream()
                .filter(change -> !gains(change) || !easing.contains(lineOf(change)))
                .toList();
    }

    /** The lowerings that make room on the lines of these changes, or among their channels' groups. */
    List<Change> yieldingTo(List<Change> some) {
        Set<String> lines = linesOf(some.stream().filter(this::gains).toList());
        Set<Integer> channels = channelsOf(some.stream().filter(this::opens).toList());
        return yielding.stream()
                .filter(change -> lines.contains(lineOf(change))
                        || (change.getReason() == Reason.CONSOLIDATION && channels.contains(change.getChannel())))
                .toList();
    }

    boolean opens(Change change) {
        return change.getKbps() > 0 && before.groups().find(change.getChannel(), change.getKbps()) == Ledger.NONE;
    }

    /** The widest port whose room the viewer shares. A viewer without a port is a line by itself. */
    String lineOf(Change change) {
        int slot = before.slotOf(change.getViewer());
        String port =
                change.hasTicket() || slot == Ledger.NONE ? change.getTicket().getPort() : before.port(slot);
        List<String> rated = rates.around(port);
        if (!rated.isEmpty()) {
            return rated.get(rated.size() - 1);
        }
        return port.isEmpty() ? " " + change.getViewer() : port;
    }

    Set<String> linesOf(List<Change> changes) {
        return changes.stream().map(this::lineOf).collect(Collectors.toSet());
    }

    static Set<Integer> channelsOf(List<Change> changes) {
        return changes.stream().map(Change::getChannel).collect(Collectors.toSet());
    }
}
