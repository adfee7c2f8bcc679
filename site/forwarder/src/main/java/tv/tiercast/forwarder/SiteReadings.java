package tv.tiercast.forwarder;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;
import tv.tiercast.protocol.ledger.TableReading;
import tv.tiercast.runtime.Link;

/**
 * The last reading of each of a site's monitors. The lowest counts. A reading stands until a monitor of its name gives
 * another, or until it is withdrawn while its monitor is not heard.
 */
final class SiteReadings {
    /** The name under which the table's reading is kept, while no monitor is known to have given it. */
    private static final String TABLE = "";

    private static final long NO_READING = -1;

    /** The controllers can have only the first of a cut-off's readings, so later ones are not kept. */
    private static final int MOST_UNCOMMITTED = 64;

    private static final class Source {
        final String name;
        final LinkCapacity reading;
        /** A monitor's link, the {@link OwnReading} or the {@link InferredReading}. Null if the reading is from the disk or the table. */
        final @Nullable Object link;

        boolean heard;

        Source(String name, LinkCapacity reading, @Nullable Object link) {
            this.name = name;
            this.reading = reading;
            this.link = link;
            this.heard = link != null;
        }

        /** An inferred reading has no monitor that could have stopped, and ends by itself. */
        boolean isWithdrawable() {
            return !heard && !isInferred();
        }

        boolean isInferred() {
            return name.equals(MonitorReadings.INFERRED);
        }
    }

    /** A monitor's last word since the start, with a figure or without. */
    private record Word(Object link, long wallMs, boolean heard) {}

    private final List<Source> sources = new ArrayList<>(1);
    /** Lowest readings that the controllers may have committed, though the table has not had them yet. */
    private final List<Long> uncommitted;

    private final Map<String, Word> spoken = new TreeMap<>();
    private OptionalLong tableKbps;
    private List<MonitorReading> tablesHigher = List.of();
    private double share;
    private long changedWallMs;
    private long withdrawnWallMs;
    /** Of the readings that came from the disk or an agent. A withdrawal is later than any. */
    private long inheritedWallMs;

    /** Of the table that the agent held whose readings were taken; 0 if none were. */
    private long handedBackVersion;

    private boolean ownCounts;
    private SavedReadings saved;

    SiteReadings(SavedReadings saved, Budget table) {
        this.saved = saved;
        ownCounts = saved.getOwnCounts();
        changedWallMs = saved.getChangedWallMs();
        uncommitted = new ArrayList<>(saved.getUncommittedKbpsList());
        inherit(saved);
        // Readings are saved no later than the records that commit them.
        share = Budgets.tvShare(table);
        tableKbps = changedWallMs == 0 ? OptionalLong.empty() : Budgets.link(table);
        onTable(table);
    }

    /**
     * Takes what an agent was told before this forwarder started, if the disk is behind that. An older release's stamp
     * follows only the lowest reading, so between equal stamps the later table decides.
     */
    void onHandedBack(SavedReadings known, long agentsVersion, long ownVersion) {
        long wallMs = known.getChangedWallMs();
        boolean laterTable = agentsVersion > Math.max(ownVersion, handedBackVersion);
        if (wallMs > inheritedWallMs || (wallMs == inheritedWallMs && wallMs != 0 && laterTable)) {
            inherit(known);
            changedWallMs = Math.max(changedWallMs, inheritedWallMs);
            handedBackVersion = agentsVersion;
        }
    }

    private void inherit(SavedReadings earlier) {
        inheritedWallMs = earlier.getChangedWallMs();
        withdrawnWallMs = Math.max(withdrawnWallMs, earlier.getWithdrawnWallMs());
        sources.removeIf(source -> source.link == null);
        for (int i = 0; i < Math.min(earlier.getMonitorCount(), earlier.getReadingCount()); i++) {
            String name = earlier.getMonitor(i);
            boolean replaced = name.equals(TABLE) ? !spoken.isEmpty() : spoken.containsKey(name);
            if (!replaced && earlier.getReading(i).getKbps() >= 0) {
                sources.add(new Source(name, earlier.getReading(i), null));
            }
        }
    }

    /**
     * The delivered table may have changed. A new reading in it outranks those that no monitor has confirmed, unless it is
     * one that they followed.
     */
    void onTable(Budget table) {
        OptionalLong before = kbpsOf(lowest());
        boolean gaveWay = giveWayTo(table);
        changedWallMs = Math.max(changedWallMs, table.getLinkStamp());
        share = Budgets.tvShare(table);
        tablesHigher = table.getHigherReadingsList();
        if (changedWallMs != 0 && !kbpsOf(lowest()).equals(before)) {
            changedWallMs++; // so that an agent prefers it to the figure that it heard before a restart
        }
        if (gaveWay || !Budgets.link(table).equals(tableKbps)) {
            tableKbps = Budgets.link(table);
            int committed = uncommitted.indexOf(tableKbps.orElse(NO_READING));
            if (committed >= 0) {
                uncommitted.subList(0, committed + 1).clear();
                return;
            }
            uncommitted.clear();
            long kbps = tableKbps.orElse(Long.MAX_VALUE);
            sources.removeIf(
                    source -> source.link == null && (source.name.equals(TABLE) || tvKbps(source.reading) < kbps));
            takeHigherReadings(table);
            if (tableKbps.isPresent() && isForgotten(table.getLinkMonitor())) {
                sources.add(new Source(
                        table.getLinkMonitor(),
                        LinkCapacity.newBuilder()
                                .setKbps(kbps)
                                .setChangedWallMs(table.getLinkWallMs())
                                .build(),
                        null));
                changedWallMs += changedWallMs == 0 ? 0 : 1; // so that an agent prefers it to a higher one
            } else if (spoken.isEmpty()
                    && sources.stream().allMatch(source -> tvKbps(source.reading) > kbps)
                    && tableKbps.isPresent()) {
                sources.add(new Source(
                        TABLE, LinkCapacity.newBuilder().setKbps(kbps).build(), null));
            }
        }
    }

    /** Forgets the monitors that are not heard, if another forwarder has had later news of them. Returns whether it has. */
    private boolean giveWayTo(Budget table) {
        List<String> outdated = MonitorReadings.outdatedBy(table, unheardWallMs(), changedWallMs);
        boolean dropped = sources.removeIf(
                source -> source.link == null ? isReplacedIn(table, source) : outdated.contains(source.name));
        if (!dropped && outdated.isEmpty()) {
            return false;
        }
        outdated.forEach(spoken::remove);
        uncommitted.clear();
        inheritedWallMs = table.getLinkStamp();
        if (withdrawnWallMs <= inheritedWallMs) {
            withdrawnWallMs = 0; // the table's readings stood after that withdrawal, however old they are
        }
        return true;
    }

    private boolean isReplacedIn(Budget table, Source inherited) {
        long wallMs = Math.max(inherited.reading.getChangedWallMs(), inheritedWallMs);
        return !inherited.name.equals(TABLE)
                && !isIn(table, inherited)
                && MonitorReadings.outdates(table, inherited.name, wallMs, changedWallMs);
    }

    private boolean isIn(Budget table, Source source) {
        return Budgets.link(table).equals(OptionalLong.of(tvKbps(source.reading)))
                || MonitorReadings.keepsAsHigher(table, source.name, source.reading.getKbps());
    }

    /** One from before the last withdrawal is missing here only because that has ended it. */
    private void takeHigherReadings(Budget table) {
        for (MonitorReading higher : table.getHigherReadingsList()) {
            if (higher.getWallMs() >= withdrawnWallMs && isForgotten(higher.getMonitor())) {
                LinkCapacity.Builder reading =
                        LinkCapacity.newBuilder().setKbps(higher.getKbps()).setChangedWallMs(higher.getWallMs());
                sources.add(new Source(
                        higher.getMonitor(),
                        reading.setUplinkKbps(higher.getUplinkKbps()).build(),
                        null));
            }
        }
    }

    /** Whether nothing is known of this monitor, not even that its reading has been withdrawn since the start. */
    private boolean isForgotten(String monitor) {
        return !monitor.equals(TABLE)
                && !spoken.containsKey(monitor)
                && (inheritedWallMs != Long.MAX_VALUE || monitor.equals(MonitorReadings.INFERRED))
                && !has(monitor);
    }

    boolean has(String monitor) {
        for (Source source : sources) {
            if (source.name.equals(monitor)) {
                return true;
            }
        }
        return false;
    }

    /** The lowest under that name. */
    OptionalLong kbpsOf(String monitor) {
        OptionalLong lowest = OptionalLong.empty();
        for (Source source : sources) {
            if (source.name.equals(monitor) && source.reading.getKbps() <= lowest.orElse(Long.MAX_VALUE)) {
                lowest = OptionalLong.of(source.reading.getKbps());
            }
        }
        return lowest;
    }

    /** Whether nothing has read the link itself. */
    boolean isEmpty() {
        return sources.stream().allMatch(Source::isInferred);
    }

    /** Whether the {@link OwnReading} counted when it was last reviewed, which may have been before a restart. */
    boolean ownCounts() {
        return ownCounts;
    }

    void setOwnCounts(boolean counts) {
        ownCounts = counts;
    }

    /**
     * The disk may be an old one, so a saved reading may have been withdrawn since, unless this table has it or an earlier one.
     *
     * @param delivered whether the table is one that the disk has lost
     */
    void onRestored(Budget table, long version, boolean delivered) {
        if (delivered && version <= handedBackVersion) {
            tableKbps = Budgets.link(table);
            return;
        }
        if (delivered) {
            uncommitted.clear();
        } else if (Budgets.link(table).equals(tableKbps)
                && table.getHigherReadingsList().equals(tablesHigher)
                && kbpsOf(lowest()).equals(tableKbps)) {
            return; // the ledger has had no news of the readings, so what it lacks has yet to reach it
        }
        sources.removeIf(source -> source.link == null
                && !source.name.equals(TABLE)
                && !isIn(table, source)
                && (table.getLinkStamp() > inheritedWallMs || !isLaterThanIn(table, source)));
        takeHigherReadings(table);
    }

    /** Whether the table still has an earlier reading of that monitor. */
    private static boolean isLaterThanIn(Budget table, Source source) {
        return table.getHigherReadingsList().stream()
                .anyMatch(kept -> kept.getMonitor().equals(source.name)
                        && kept.getWallMs() != 0
                        && kept.getWallMs() < source.reading.getChangedWallMs());
    }

    /** A monitor that names no run withdraws by giving no figure. */
    static boolean withdraws(LinkCapacity reading) {
        return reading.getWithdraws() || (reading.getRun() == 0 && !reading.hasKbps());
    }

    void onReading(Object monitor, String name, LinkCapacity reading, long wallMs) {
        OptionalLong before = kbpsOf(lowest());
        boolean withdraws = withdraws(reading);
        boolean ends = withdraws && sources.stream().anyMatch(Source::isWithdrawable);
        long sinceWallMs = sinceWallMs(monitor, reading, wallMs);
        int standing = sources.size();
        boolean news = sources.stream()
                .noneMatch(source -> source.name.equals(name) && source.reading.getKbps() == reading.getKbps());
        inheritedWallMs = withdraws ? Long.MAX_VALUE : inheritedWallMs;
        sources.removeIf(source -> source.name.equals(TABLE)
                || (withdraws && source.isWithdrawable())
                || (source.name.equals(name) && (!source.heard || source.reading.getRun() == reading.getRun())));
        // The field is unsigned, and the upper half of its range is as good as no limit.
        if (reading.hasKbps() && reading.getKbps() >= 0 && !reading.getWithdraws()) {
            sources.add(new Source(
                    name,
                    reading.toBuilder()
                            .clearVersion()
                            .setChangedWallMs(sinceWallMs)
                            .clearSentUs()
                            .clearDoubt()
                            .clearRefusedFiles()
                            .build(),
                    monitor));
        }
        withdrawnWallMs = sources.size() < standing ? wallMs : withdrawnWallMs;
        OptionalLong after = kbpsOf(lowest());
        if (ends || (news && has(name)) || sources.size() != standing || !after.equals(before)) {
            changedWallMs = Math.max(changedWallMs + 1, wallMs);
        }
        // Never before the stamp, so that a clock which is behind cannot make it look older than the table.
        spoken.put(name, new Word(monitor, Math.max(wallMs, changedWallMs), true));
        if (!after.equals(before)
                && uncommitted.size() < MOST_UNCOMMITTED
                && !uncommitted.contains(after.orElse(NO_READING))) {
            uncommitted.add(after.orElse(NO_READING));
        }
    }

    /** A repeated figure keeps its date, and so needs no saving. */
    private long sinceWallMs(Object monitor, LinkCapacity reading, long wallMs) {
        for (Source source : sources) {
            if (monitor.equals(source.link) && tvKbps(source.reading) == tvKbps(reading)) {
                return source.reading.getChangedWallMs();
            }
        }
        return wallMs;
    }

    /** The link has closed or fallen quiet, or brings frames again. */
    void onHeard(Link link, boolean heard) {
        for (Source source : sources) {
            source.heard = link.equals(source.link) ? heard : source.heard;
        }
        spoken.replaceAll((name, word) -> link.equals(word.link) ? new Word(link, word.wallMs, heard) : word);
    }

    private Map<String, Long> unheardWallMs() {
        Map<String, Long> unheard = new TreeMap<>();
        spoken.forEach((name, word) -> {
            if (!word.heard) {
                unheard.put(name, word.wallMs);
            }
        });
        return unheard;
    }

    /** What agents are told. */
    LinkCapacity capacity() {
        LinkCapacity.Builder capacity = lowest().toBuilder().setAll(standing()).putAllUnheardWallMs(unheardWallMs());
        if (sources.stream().anyMatch(source -> source.link == null)) {
            capacity.setInheritedStamp(inheritedWallMs);
        }
        return (capacity.getAssumed() || capacity.hasInheritedStamp()
                        ? capacity.addAllSpoken(spoken.keySet())
                        : capacity)
                .build();
    }

    private LinkCapacity lowest() {
        Source lowest = sources.stream()
                .min(Comparator.<Source>comparingLong(source -> tvKbps(source.reading))
                        .thenComparing(source -> source.link == null)
                        .thenComparing(source -> source.name))
                .orElse(null);
        LinkCapacity.Builder capacity = LinkCapacity.newBuilder()
                .setChangedWallMs(changedWallMs)
                .setAssumed(lowest == null ? spoken.isEmpty() : lowest.link == null);
        if (lowest != null) {
            capacity.setKbps(tvKbps(lowest.reading)).setMonitor(lowest.name);
            sources.stream()
                    .mapToLong(source -> source.reading.getUplinkKbps())
                    .filter(kbps -> kbps > 0)
                    .min()
                    .ifPresent(capacity::setUplinkKbps);
        }
        if (capacity.getAssumed() && !kbpsOf(capacity.build()).equals(tableKbps)) {
            TableReading.Builder replaced = capacity.getReplacesBuilder();
            tableKbps.ifPresent(replaced::setKbps);
        }
        return capacity.build();
    }

    /** The lower of what a monitor allows TV, and the site's share of its link. */
    long tvKbps(LinkCapacity reading) {
        return MonitorReadings.tvKbps(reading.getKbps(), reading.getUplinkKbps(), share);
    }

    /** The monitors whose readings stand, and that are or are not heard. */
    List<String> monitors(boolean heard) {
        return sources.stream()
                .filter(source -> source.heard == heard && !source.isInferred())
                .map(source -> source.name)
                .toList();
    }

    boolean isSaved() {
        return describe().equals(saved);
    }

    /** All that a restart needs. The caller logs it. */
    SavedReadings save() {
        saved = describe();
        return saved;
    }

    static OptionalLong kbpsOf(LinkCapacity capacity) {
        return capacity.hasKbps() ? OptionalLong.of(capacity.getKbps()) : OptionalLong.empty();
    }

    private SavedReadings describe() {
        return standing().addAllUncommittedKbps(uncommitted).build();
    }

    private SavedReadings.Builder standing() {
        SavedReadings.Builder all = SavedReadings.newBuilder()
                .setChangedWallMs(changedWallMs)
                .setWithdrawnWallMs(withdrawnWallMs)
                .setOwnCounts(ownCounts);
        sources.stream()
                .sorted(Comparator.<Source, String>comparing(source -> source.name)
                        .thenComparingLong(source -> source.reading.getRun()))
                .forEach(source -> all.addMonitor(source.name).addReading(source.reading));
        return all;
    }
}
