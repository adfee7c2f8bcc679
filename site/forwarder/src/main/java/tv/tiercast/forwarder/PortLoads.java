package tv.tiercast.forwarder;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkLoads;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.forwarder.Handoffs.Handoff;

/** What the links of a tree and the ports with a rate are sent, while one install's handoffs are settled. Ports are added up only if one has a handoff. */
final class PortLoads {
    private final class Port {
        final Long2IntOpenHashMap receiversByGroup = new Long2IntOpenHashMap();
        long roomKbps;

        void count(long group, int receivers) {
            int before = receiversByGroup.addTo(group, receivers);
            roomKbps -= (long) table.groups().charges().wholeKbps(GroupKey.channel(group), GroupKey.kbps(group))
                    * (Integer.signum(before + receivers) - Integer.signum(before));
        }
    }

    private final PortRates rates;
    private final Ledger table;

    private final @Nullable LinkLoads links;
    private final Map<String, Long> capacitiesKbps;
    private final Handoffs running;
    private final Map<String, Port> byName = new HashMap<>();
    private final Object2IntOpenHashMap<String> screensByPort = new Object2IntOpenHashMap<>(0);

    PortLoads(PortRates rates, Ledger table, Handoffs running, Map<String, Long> capacitiesKbps) {
        this.capacitiesKbps = capacitiesKbps;
        this.rates = rates;
        this.table = table;

        this.running = running;
        this.links = table.previewLinks();
        if (links != null) {
            running.all().forEach(handoff -> countOnLinks(handoff, 1));
        }
    }

    /** Whether anything below the uplink can lack room. */
    boolean hasLimits() {
        return links != null || !rates.isEmpty();
    }

    /** Counts a handoff that is about to begin, unless one of its viewer's ports has no room for it. Returns whether it did. */
    boolean admit(Handoff wanted) {
        if (isSharedLine(table.port(table.slotOf(wanted.viewer())))) {
            return false;
        }

        List<Port> ports = portsOf(wanted);
        ports.forEach(port -> port.count(wanted.group(), 1));
        countOnLinks(wanted, 1);
        return !evict(wanted);
    }

    /** Ceases to count a handoff if one of its viewer's ports is overfull. Returns whether it did. */
    boolean evict(Handoff handoff) {
        List<Port> ports = portsOf(handoff);
        boolean overfull = ports.stream().anyMatch(port -> port.roomKbps < 0)
                || (crossesLinks(handoff) && requireNonNull(links).isOverOnTheWayTo(linkOf(handoff), this::limitKbps));
        if (overfull) {
            ports.forEach(port -> port.count(handoff.group(), -1));
            countOnLinks(handoff, -1);
        }
        return overfull;
    }

    private long limitKbps(int link) {
        return Math.min(
                table.budgetKbps(link), capacitiesKbps.getOrDefault(table.tree().name(link), Long.MAX_VALUE));
    }

    private void countOnLinks(Handoff handoff, int step) {
        if (crossesLinks(handoff)) {
            requireNonNull(links)
                    .count(
                            linkOf(handoff),
                            Copies.MULTICAST,
                            GroupKey.channel(handoff.group()),
                            GroupKey.kbps(handoff.group()),
                            step);
        }
    }

    /** A relay splices the two tiers, and sends only one. */
    private boolean crossesLinks(Handoff handoff) {
        int slot = table.slotOf(handoff.viewer());
        return links != null && table.copy(slot) == Copies.MULTICAST;
    }

    private int linkOf(Handoff handoff) {
        return table.link(table.slotOf(handoff.viewer()));
    }

    /** Such a line may carry less than its port's rate. Only the agent knows how much, and it fills that with one group for each screen. */
    private boolean isSharedLine(String port) {
        if (port.isEmpty()) {
            return false;
        }
        if (screensByPort.isEmpty()) {
            for (int slot = 0; slot < table.size(); slot++) {
                screensByPort.addTo(table.port(slot), 1);
            }
        }
        return screensByPort.getInt(port) > 1;
    }

    private List<Port> portsOf(Handoff handoff) {
        int slot = table.slotOf(handoff.viewer());
        if (byName.isEmpty() && !rates.around(table.port(slot)).isEmpty()) {
            addUp();
        }
        return portsAt(slot);
    }

    private void addUp() {
        for (int slot = 0; slot < table.size(); slot++) {
            for (Port port : portsAt(slot)) {
                port.count(GroupKey.ofSlot(table, slot), 1);
            }
        }
        for (Handoff handoff : running.all()) {
            portsAt(table.slotOf(handoff.viewer())).forEach(port -> port.count(handoff.group(), 1));
        }
    }

    private List<Port> portsAt(int slot) {
        return rates.around(table.port(slot)).stream()
                .map(name -> byName.computeIfAbsent(name, this::emptyPort))
                .toList();
    }

    private Port emptyPort(String name) {
        Port port = new Port();
        port.roomKbps = rates.kbps(name);
        return port;
    }
}
