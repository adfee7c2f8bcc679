package tv.tiercast.agent.site;

import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;
import tv.tiercast.protocol.ledger.TableReading;

/**
 * The best that an agent knows of its site's link. A reading that the forwarder only assumes may be from an old disk, so
 * no early cut rests on it, and it is judged against the ledger's.
 */
final class KnownReading {
    static final LinkCapacity NOTHING =
            LinkCapacity.newBuilder().setAssumed(true).build();

    private LinkCapacity reading = NOTHING;

    /** The forwarder's last word, which {@link #reading} need not have followed. */
    private LinkCapacity told = reading;

    private boolean assumed = true;

    /** The stamp up to which all monitors' readings are known. One monitor's word after a restart vouches for no other. */
    private long wholeStamp;

    private Budget unseen = Budget.getDefaultInstance();

    /** The last budget that had later news of a monitor than the forwarder, which says the same until it gets that budget. */
    private Budget outdating = Budget.getDefaultInstance();

    /**
     * The ledger's reading stands in for a monitor that the forwarder has lost with its disk, until it gets the ledger.
     *
     * @param budget the ledger's, if the forwarder's table may be an old one and has another reading; otherwise empty
     * @return whether that is news
     */
    boolean takeUnseen(Budget budget) {
        boolean news = !budget.equals(unseen);
        unseen = budget;
        return news;
    }

    /**
     * An assumed reading replaces a measured one only if it is later. If it is no lower, it only says how far a dip has ended,
     * and so counts as measured too.
     */
    void take(LinkCapacity said) {
        LinkCapacity next = judgedBy(outdating, said);
        told = next;
        if (!next.getAssumed() || assumed || supersedes(next)) {
            assumed = next.getAssumed() && (assumed || (next.hasKbps() && next.getKbps() < ownKbps()));
            reading = next;
            wholeStamp = !next.getAssumed() || next.getSpokenCount() == 0 ? next.getChangedWallMs() : wholeStamp;
        }
    }

    /**
     * Forgets what was measured before the forwarder's restart, if this budget has later readings. The agent has then missed
     * them, and knows no more than a new one. The same goes for what was measured before the site was at another forwarder.
     * Returns whether it has forgotten anything.
     */
    boolean giveWayTo(Budget budget) {
        LinkCapacity judged = judgedBy(budget, told);
        if (!judged.equals(told)) {
            outdating = budget;
            told = judged;
        } else if (assumed || !told.getAssumed() || budget.getLinkStamp() <= wholeStamp) {
            return false;
        }
        assumed = told.getAssumed();
        reading = told;
        return true;
    }

    /** What the forwarder would say if it had the words that this budget outdates only from an old disk. */
    private static LinkCapacity judgedBy(Budget budget, LinkCapacity said) {
        if (said.getUnheardWallMsCount() == 0) {
            return said;
        }
        List<String> outdated = MonitorReadings.outdatedBy(budget, said.getUnheardWallMsMap(), said.getChangedWallMs());
        if (outdated.isEmpty()) {
            return said;
        }
        List<String> spoken = said.getAssumed() || said.hasInheritedStamp()
                ? said.getSpokenList()
                : said.getAll().getMonitorList();
        LinkCapacity.Builder judged = said.toBuilder()
                .setAssumed(said.getAssumed() || !said.hasKbps() || outdated.contains(said.getMonitor()))
                .setInheritedStamp(0)
                .clearReplaces()
                .clearSpoken();
        spoken.stream().filter(monitor -> !outdated.contains(monitor)).forEach(judged::addSpoken);
        outdated.forEach(judged::removeUnheardWallMs);
        return judged.build();
    }

    /** A restarted forwarder may never have had the measured reading, so its stamp alone cannot tell. */
    private boolean supersedes(LinkCapacity next) {
        long laterByMs = next.getChangedWallMs() - reading.getChangedWallMs();
        return laterByMs > 0
                || (laterByMs == 0 && reading.getAssumed())
                || next.getSpokenList().contains(reading.getMonitor());
    }

    boolean isAssumed() {
        return assumed;
    }

    /** {@link Long#MAX_VALUE} unless a monitor has measured a limit. */
    long measuredKbps() {
        MonitorReading lost = lowestIfLost();
        return lost != null ? tvKbps(lost) : ownKbps();
    }

    private long ownKbps() {
        return reading.hasKbps() && !isAssumed() ? reading.getKbps() : Long.MAX_VALUE;
    }

    /** Null unless the lowest of all readings is one that only the ledger has. */
    private @Nullable MonitorReading lowestIfLost() {
        return isAssumed() || !unseen.hasLinkKbps()
                ? null
                : lost().filter(lost -> tvKbps(lost) < ownKbps())
                        .min(Comparator.comparingLong(this::tvKbps))
                        .orElse(null);
    }

    /** The ledger's readings that are later than all that the forwarder knows of their monitors. */
    private Stream<MonitorReading> lost() {
        MonitorReading lowest = MonitorReading.newBuilder()
                .setMonitor(unseen.getLinkMonitor())
                .setKbps(unseen.getLinkKbps())
                .setWallMs(unseen.getLinkWallMs())
                .build();
        return Stream.concat(Stream.of(lowest), unseen.getHigherReadingsList().stream())
                .filter(kept -> unseen.hasLinkKbps() && !kept.getMonitor().isEmpty() && isLater(kept));
    }

    /** Whether the forwarder has inherited what it knows of the monitors that have not spoken, from before this budget's time. */
    boolean isInheritedBefore(Budget budget) {
        return reading.hasInheritedStamp() && reading.getInheritedStamp() < budget.getLinkStamp();
    }

    private boolean isSuperseded(String monitor) {
        return isInheritedBefore(unseen) && !reading.getSpokenList().contains(monitor);
    }

    private boolean isLater(MonitorReading kept) {
        if (isInheritedBefore(unseen)) {
            return isSuperseded(kept.getMonitor());
        }
        SavedReadings all = reading.getAll();
        int at = all.getMonitorList().indexOf(kept.getMonitor());
        return at < 0
                ? kept.getWallMs() >= all.getWithdrawnWallMs()
                : at < all.getReadingCount()
                        && kept.getWallMs() > all.getReading(at).getChangedWallMs();
    }

    private long tvKbps(MonitorReading kept) {
        return MonitorReadings.tvKbps(kept.getKbps(), kept.getUplinkKbps(), Budgets.tvShare(unseen));
    }

    /** The latest of each monitor. */
    private Stream<MonitorReading> readings() {
        Stream<MonitorReading> standing = Streams.zip(
                reading.getAll().getMonitorList().stream(),
                reading.getAll().getReadingList().stream(),
                (monitor, said) -> MonitorReading.newBuilder()
                        .setMonitor(monitor)
                        .setKbps(said.getKbps())
                        .setUplinkKbps(said.getUplinkKbps())
                        .setWallMs(said.getChangedWallMs())
                        .build());
        return Stream.concat(
                standing.filter(own -> !isSuperseded(own.getMonitor())
                        && lost().noneMatch(later -> later.getMonitor().equals(own.getMonitor()))),
                lost());
    }

    private List<MonitorReading> readingsBeside(String lowest) {
        return readings().filter(other -> !other.getMonitor().equals(lowest)).toList();
    }

    private Budget dated(Budget budget) {
        long wallMs = readings()
                .filter(own -> own.getMonitor().equals(budget.getLinkMonitor()))
                .mapToLong(MonitorReading::getWallMs)
                .max()
                .orElse(0);
        return budget.toBuilder().setLinkWallMs(wallMs).build();
    }

    /** Beside an assumed reading, a budget takes only those of the monitors that have spoken since the forwarder's start. */
    private Budget withSpoken(Budget budget) {
        Predicate<MonitorReading> spoken = one -> reading.getSpokenList().contains(one.getMonitor());
        return MonitorReadings.withHigher(
                budget,
                Stream.concat(
                                budget.getHigherReadingsList().stream().filter(spoken.negate()),
                                readingsBeside(budget.getLinkMonitor()).stream().filter(spoken))
                        .sorted(Comparator.comparing(MonitorReading::getMonitor))
                        .toList());
    }

    /** A budget with this reading, and with its stamp if that changes anything. */
    Budget into(Budget budget, long countedKbps) {
        if (isAssumed() && !follows(budget)) {
            return reading.getSpokenCount() == 0 ? budget : withSpoken(budget);
        }
        Budget read = unstamped(budget, countedKbps);
        return reading.getChangedWallMs() <= budget.getLinkStamp() || read.equals(budget)
                ? read
                : read.toBuilder().setLinkStamp(reading.getChangedWallMs()).build();
    }

    /** A reading from a disk counts only if the budget still has the one that it followed, and has had none since. */
    private boolean follows(Budget budget) {
        return reading.hasReplaces()
                && reading.getReplaces().equals(readingOf(budget))
                && reading.getChangedWallMs() >= budget.getLinkStamp();
    }

    private Budget unstamped(Budget budget, long countedKbps) {
        long kbps = isAssumed() && reading.hasKbps() ? reading.getKbps() : countedKbps;
        if (kbps == Long.MAX_VALUE) {
            return Budgets.withLink(budget, OptionalLong.empty());
        }
        MonitorReading lost = lowestIfLost();
        String monitor = lost != null ? lost.getMonitor() : reading.getMonitor();
        Budget read = Budgets.withLinkMonitor(Budgets.withLink(budget, OptionalLong.of(kbps)), monitor);
        if (monitor.equals(MonitorReadings.INFERRED)) {
            read = read.toBuilder().clearLinkShare().build(); // it is all TV's, and says nothing of the whole link
        } else if (reading.getUplinkKbps() > 0 && lost == null) {
            read = Budgets.withLinkShare(read, (double) reading.getKbps() / reading.getUplinkKbps());
        }
        if (kbps != budget.getLinkKbps() || !read.getLinkMonitor().equals(budget.getLinkMonitor())) {
            read = dated(read);
        }
        boolean alone = reading.getAll().getMonitorCount() <= 1 && !unseen.hasLinkKbps();
        return isAssumed() ? read : MonitorReadings.withHigher(read, alone ? List.of() : readingsBeside(monitor));
    }

    private static TableReading readingOf(Budget budget) {
        TableReading.Builder held = TableReading.newBuilder();
        Budgets.link(budget).ifPresent(held::setKbps);
        return held.build();
    }
}
