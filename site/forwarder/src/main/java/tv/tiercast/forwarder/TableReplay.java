package tv.tiercast.forwarder;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import tv.tiercast.protocol.forwarder.Install;

/**
 * Makes tables of a log's entries. It leaves out the installs that were still waiting for their {@link SwitchTrials} at the log's
 * end, since nobody has heard of those, and the switch may never take them.
 */
final class TableReplay {
    private final Map<Integer, SavedTable> tables;
    private final Map<Integer, Queue<Install>> waiting = new HashMap<>();

    TableReplay(Map<Integer, SavedTable> tables) {
        this.tables = tables;
    }

    void take(TableEntry entry) {
        Install install = entry.call().getInstall();
        Queue<Install> line = waiting.computeIfAbsent(entry.site(), site -> new ArrayDeque<>());
        line.add(install);
        while (!line.isEmpty() && settles(install, line.element())) {
            apply(entry.site(), line.remove());
        }
        if (!line.isEmpty() && install.hasSavedReadings()) {
            // A monitor's withdrawal is confirmed whatever the switch does.
            apply(
                    entry.site(),
                    Install.newBuilder()
                            .setEpoch(install.getEpoch())
                            .setSavedReadings(install.getSavedReadings())
                            .build());
        }
    }

    /** A snapshot replaces the earlier records, whether or not the switch took them. */
    private static boolean settles(Install later, Install earlier) {
        return !earlier.getAwaitsSwitch()
                || later.hasSnapshot()
                || later.getTakenVersion() >= earlier.getRecords(0).getVersion();
    }

    /** Records whose snapshot has been dropped are covered by a later snapshot. */
    private void apply(int site, Install install) {
        if (tables.containsKey(site) || install.hasSnapshot()) {
            tables.put(site, tables.computeIfAbsent(site, SavedTable::empty).after(install));
        }
    }
}
