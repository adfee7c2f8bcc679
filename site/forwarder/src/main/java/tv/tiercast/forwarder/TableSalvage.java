package tv.tiercast.forwarder;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.forwarder.LogRegister;
import tv.tiercast.storage.LogRemains;

/**
 * Finds the tables in a damaged log that are surely the last that were saved. Any other could be long out of date, and
 * above a budget that is in force.
 */
final class TableSalvage {
    private static final Logger LOG = LoggerFactory.getLogger(TableSalvage.class);

    private final Map<Integer, List<TableEntry>> entries = new TreeMap<>();
    private final Register register = new Register();
    private final Set<Integer> complete = new HashSet<>();

    private TableSalvage() {}

    static Map<Integer, SavedTable> of(LogRemains remains) throws IOException {
        Map<Integer, SavedTable> tables = new TreeMap<>();
        new TableSalvage().read(remains.legible(), remains.tail()).addTo(tables);
        // A damaged entry may name another site than its own.
        new TableSalvage().read(remains.intact(), remains.tail()).addTo(tables);
        return tables;
    }

    private TableSalvage read(List<byte[]> doubtful, List<byte[]> tail) throws IOException {
        for (byte[] bytes : doubtful) {
            try {
                keep(TableEntry.parse(bytes));
            } catch (IOException e) {
                LOG.debug("Skipping a damaged entry", e);
            }
        }
        for (byte[] bytes : tail) {
            TableEntry entry = TableEntry.parse(bytes);
            keep(entry);
            if (entry.isWhole()) {
                complete.add(entry.site());
            }
            LogRegister written = entry.call().getRegister();
            for (int i = 0; i < written.getSiteCount(); i++) {
                if (register.agrees(written.getSite(i), written.getSum(i))) {
                    complete.add(written.getSite(i));
                }
            }
        }
        return this;
    }

    private void keep(TableEntry entry) {
        register.count(entry);
        if (entry.isWhole()) {
            entries.remove(entry.site());
        }
        if (!entry.isRegister()) {
            entries.computeIfAbsent(entry.site(), site -> new ArrayList<>()).add(entry);
        }
    }

    private void addTo(Map<Integer, SavedTable> tables) {
        entries.keySet().retainAll(complete);
        entries.keySet().removeAll(tables.keySet());
        entries.forEach((site, own) -> {
            try {
                own.forEach(entry -> SavedTable.replay(entry, tables));
            } catch (RejectedRecordException e) {
                LOG.warn("Site {}: its saved records do not fit together: {}", site, e.getMessage());
                tables.remove(site);
            }
        });
    }
}
