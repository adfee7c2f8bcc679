package tv.tiercast.cli.monitor;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.cli.monitor.SnmpTable.Row;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Polls a switch's IF-MIB, and adds up the speeds of the named interfaces that are up. Doubt never lowers a reading:
 * the last one stands for a device that is silent, and for an interface of which it is unsure.
 */
final class SnmpGauge implements CapacityGauge {
    /** Rows come, go and are renumbered, and an old one may linger. A walk is too dear for every poll. */
    private static final long WALK_EVERY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long QUICK_WALK_MS = 300;

    /** A device that has just started lists its interfaces one by one, which is no reason to park a whole site. */
    private static final long STARTING_MS = 600_000;

    private final SnmpFile settings;
    private final Map<String, Long> lastKbps = new HashMap<>();
    private @Nullable SnmpTable table;
    private Map<String, List<Row>> lastRows = Map.of();
    private SnmpTable.Index index = SnmpTable.Index.NONE;
    private long walkedNs;

    SnmpGauge(SnmpFile settings) {
        this.settings = settings;
    }

    @Override
    public Reading first() {
        try {
            return poll();
        } catch (IOException e) {
            throw new OperationFailedException(describe(e), e);
        }
    }

    @Override
    public Reading next() throws InterruptedException {
        Thread.sleep(settings.everyMs);
        try {
            return poll();
        } catch (IOException e) {
            return new Reading(totalKbps(), describe(e) + ", so its last reading stands", true);
        }
    }

    private String describe(IOException failure) {
        return "cannot poll " + settings.address + ": " + failure.getMessage();
    }

    private Reading poll() throws IOException {
        // A failed poll ends the session, since the device may come back with another address or engine.
        SnmpTable open = table == null ? new SnmpTable(settings.open(), settings.interfaces, index) : table;
        boolean unbroken = table != null;
        table = null;
        try {
            Map<String, List<Row>> rows = open.read();
            if (!rows.equals(lastRows) || rows.isEmpty()) {
                rows = confirm(open, rows, unbroken);
                walkedNs = System.nanoTime();
            } else if (open.isWalking()) {
                walkedNs = System.nanoTime();
            } else if (System.nanoTime() - walkedNs > WALK_EVERY_NS) {
                open.startWalk();
                walkedNs = System.nanoTime();
            }
            lastRows = rows;
            Reading reading = sum(rows, rows.isEmpty() && (open.index().all().isEmpty() || open.upMs() < STARTING_MS));
            table = open;
            return reading;
        } finally {
            index = open.index();
            if (table == null) {
                open.close();
            }
        }
    }

    /** An old row may say "down" while its name has moved to another, but a cut cannot wait for a long walk. */
    private Map<String, List<Row>> confirm(SnmpTable open, Map<String, List<Row>> seen, boolean unbroken)
            throws IOException {
        boolean sameNames = !seen.isEmpty() && seen.keySet().equals(lastRows.keySet());
        if (settings.stableIndexes && sameNames) {
            return seen;
        }
        boolean settled = seen.values().stream().anyMatch(named -> Row.kbpsOf(named) > 0)
                && ((unbroken && sameNames) || open.hasStayedUp());
        open.startWalk();
        Map<String, List<Row>> found = new HashMap<>(
                open.awaitWalk(settled ? QUICK_WALK_MS : Long.MAX_VALUE) ? open.read() : open.readWithNewRows());
        // One that has fallen meanwhile may have moved to a row that was already passed, so it waits for the next poll.
        seen.forEach((name, before) -> {
            if (Row.kbpsOf(before) != 0 && Row.kbpsOf(found.getOrDefault(name, List.of())) == 0) {
                found.put(name, before);
            }
        });
        return found;
    }

    private Reading sum(Map<String, List<Row>> rows, boolean mayBeStarting) throws IOException {
        boolean inDoubt = false;
        StringBuilder remarks = new StringBuilder();
        for (String name : settings.interfaces) {
            List<Row> named = rows.getOrDefault(name, List.of());
            if (named.isEmpty() && (mayBeStarting || !lastKbps.containsKey(name))) {
                throw new IOException("it has no interface whose ifName is '" + name + "'");
            }
            long kbps = Row.kbpsOf(named);
            if (kbps != Row.UNSURE) {
                lastKbps.put(name, kbps);
                remarks.append(named.isEmpty() ? "; '" + name + "' is gone" : "");
            } else if (lastKbps.containsKey(name)) {
                inDoubt = true;
                remarks.append("; it gives no state or no speed for '" + name + "', whose last reading stands");
            } else {
                throw new IOException("it gives no state or no speed for '" + name + "'");
            }
        }
        long up = lastKbps.values().stream().filter(kbps -> kbps > 0).count();
        return new Reading(
                totalKbps(),
                settings.address + " has " + up + " of " + settings.interfaces.size() + " up, at "
                        + CapacityGauge.rate(totalKbps()) + remarks,
                inDoubt);
    }

    private long totalKbps() {
        return lastKbps.values().stream().mapToLong(Long::longValue).sum();
    }
}
