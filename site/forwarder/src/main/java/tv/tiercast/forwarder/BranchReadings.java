package tv.tiercast.forwarder;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.LinkBudget;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Link;

/**
 * What monitors say of the links below a site's uplink. Each link has the {@link SiteReadings} and the {@link MonitorWatch} that the
 * uplink has, which go by that link's part of the table. A link that nobody has ever read has neither.
 */
final class BranchReadings {
    private record ReadLink(SiteReadings readings, MonitorWatch monitors) {}

    private final Map<String, ReadLink> byName = new TreeMap<>();
    private Set<String> savedNames;

    BranchReadings(SavedReadings saved, Budget table, long nowUs) {
        savedNames = Set.copyOf(saved.getLinksMap().keySet());
        saved.getLinksMap().forEach((name, own) -> byName.put(name, restored(name, own, table, nowUs)));
        addReadIn(table, nowUs);
    }

    /** The figure of each link that has one. */
    static Map<String, Long> kbpsOf(LinkCapacity site) {
        return Maps.transformValues(
                Maps.filterValues(site.getLinksMap(), LinkCapacity::hasKbps), LinkCapacity::getKbps);
    }

    /** Null if there are too many. */
    @Nullable
    SiteReadings onReading(Link monitor, LinkCapacity reading, Budget table, long nowUs, long wallMs) {
        ReadLink link = named(reading.getLink(), table, nowUs);
        if (link == null) {
            return null;
        }
        link.monitors.onReading(monitor, reading, nowUs);
        link.readings.onReading(monitor, monitor.peer().name(), reading, wallMs);
        return link.readings;
    }

    /** The monitor's reading does not count, and says why. */
    void onDoubt(Link monitor, LinkCapacity reading, Budget table, long nowUs) {
        ReadLink link = named(reading.getLink(), table, nowUs);
        if (link != null) {
            link.monitors.onReading(monitor, reading, nowUs);
        }
    }

    void onHandedBack(Open open, Ledger table, long nowUs) {
        open.getReadings().getLinksMap().forEach((name, known) -> {
            ReadLink link = named(name, table.budget(), nowUs);
            if (link != null) {
                link.readings.onHandedBack(known, open.getHaveVersion(), table.version());
            }
        });
    }

    void onRestored(Budget table, long version, boolean delivered, long nowUs) {
        addReadIn(table, nowUs);
        byName.forEach((name, link) -> link.readings.onRestored(partOf(table, name), version, delivered));
    }

    /** @param whole whether the table is known to be the newest, so that a link which it lacks has been removed */
    void onTable(Budget table, boolean whole, long nowUs) {
        if (whole && !byName.isEmpty()) {
            byName.keySet().removeIf(name -> LinkBudgets.named(table, name) == null);
        }
        addReadIn(table, nowUs);
        byName.forEach((name, link) -> link.readings.onTable(partOf(table, name)));
    }

    void onClose(Link monitor, long nowUs) {
        for (ReadLink link : byName.values()) {
            link.monitors.onClose(monitor, nowUs);
            link.readings.onHeard(monitor, false);
        }
    }

    void onQuiet(Link monitor, boolean quiet) {
        for (ReadLink link : byName.values()) {
            link.monitors.onQuiet(monitor, quiet);
            link.readings.onHeard(monitor, !quiet);
        }
    }

    List<String> runningMonitors(String name) {
        ReadLink link = byName.get(name);
        return link == null ? List.of() : link.readings.monitors(true);
    }

    /** Call it every second. */
    void describeIn(NodeVitals.Builder vitals, long nowUs) {
        for (ReadLink link : byName.values()) {
            link.monitors.releases().stream()
                    .filter(node -> !vitals.getAttachedList().contains(node))
                    .forEach(vitals::addAttached);
            vitals.addAllConcerns(link.monitors.refusedKeys())
                    .addAllConcerns(link.monitors.review(link.readings.monitors(false), nowUs));
        }
    }

    /** What agents are told, given that for the uplink. */
    LinkCapacity addTo(LinkCapacity uplinks) {
        if (byName.isEmpty()) {
            return uplinks;
        }
        LinkCapacity.Builder site = uplinks.toBuilder();
        byName.forEach((name, link) -> {
            LinkCapacity own = link.readings.capacity();
            site.putLinks(name, own).getAllBuilder().putLinks(name, own.getAll());
        });
        return site.build();
    }

    boolean areSaved() {
        return savedNames.equals(byName.keySet()) && byName.values().stream().allMatch(link -> link.readings.isSaved());
    }

    /** All that a restart needs, given that for the uplink. The caller logs it. */
    SavedReadings saveWith(SavedReadings uplinks) {
        savedNames = Set.copyOf(byName.keySet());
        SavedReadings.Builder site = uplinks.toBuilder();
        byName.forEach((name, link) -> site.putLinks(name, link.readings.save()));
        return site.build();
    }

    private void addReadIn(Budget table, long nowUs) {
        for (int i = 0; i < table.getLinksCount(); i++) {
            LinkBudget link = table.getLinks(i);
            if (link.getBudget().hasLinkKbps() || link.getBudget().getLinkStamp() != 0) {
                named(link.getConfig().getName(), table, nowUs);
            }
        }
    }

    private @Nullable ReadLink named(String name, Budget table, long nowUs) {
        return byName.size() >= 2 * LinkTree.MAX_LINKS
                ? byName.get(name)
                : byName.computeIfAbsent(
                        name, unused -> restored(name, SavedReadings.getDefaultInstance(), table, nowUs));
    }

    private static ReadLink restored(String name, SavedReadings saved, Budget table, long nowUs) {
        SiteReadings readings = new SiteReadings(saved, partOf(table, name));
        return new ReadLink(readings, new MonitorWatch("link " + name, !readings.isEmpty(), nowUs));
    }

    private static Budget partOf(Budget table, String name) {
        return requireNonNullElse(LinkBudgets.named(table, name), Budget.getDefaultInstance());
    }
}
