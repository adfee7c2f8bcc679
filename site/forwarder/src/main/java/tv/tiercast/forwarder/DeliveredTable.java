package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.PortRates;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Install;

/**
 * A site's saved installs as its {@link Fanout} gets them: the committed table, or a fallback laid over it. The fanout gets
 * nothing before {@link #release}.
 */
final class DeliveredTable {
    private final Fanout fanout;
    private Ledger committed;
    private @Nullable FallbackOverlay fallback;
    private boolean released;

    DeliveredTable(SavedTable saved, DataPlane plane, long nowUs) {
        committed = saved.ledger();
        fallback = saved.fallback();
        fanout = new Fanout(new Ledger(committed.site()), plane, nowUs);
        if (committed.version() > 0) {
            plane.recall(() -> Fanout.feedsOf(ledger()));
        }
    }

    /** Begins to deliver. */
    void release(long nowUs) {
        released = true;
        fanout.replace(ledger(), nowUs);
    }

    boolean isReleased() {
        return released;
    }

    /** What is delivered, or will be once it is released. */
    Ledger ledger() {
        return fallback == null ? committed : fallback.delivered();
    }

    Fanout fanout() {
        return fanout;
    }

    Ledger committed() {
        return committed;
    }

    @Nullable
    FallbackOverlay fallback() {
        return fallback;
    }

    /** 0 unless a fallback stands. */
    long fallbackNumber() {
        return fallback == null ? 0 : fallback.number();
    }

    /** What an install that is about to be delivered holds. The list is made only when it is asked for. */
    Supplier<List<Decision>> decisions(Install sent, InstallValidator.Accepted install, boolean byCohorts) {
        Ledger table = install.table();
        if (install.cut() != null && table != null) {
            return () -> Readouts.decisions(table, false, install.inRows());
        }
        List<Decision> decisions =
                Readouts.decisions(table == null ? committed : table, sent.hasSnapshot(), install.records());
        FallbackOverlay next = install.fallback();
        if (!sent.hasFallback() || next == null) {
            return () -> decisions;
        }
        long shownThrough = sent.hasSnapshot() ? 0 : fallbackNumber();
        return () -> {
            next.messageFor(byCohorts).getRecordsList().stream()
                    .filter(record -> record.getVersion() > shownThrough)
                    .forEach(record -> decisions.add(Readouts.fallback(record)));
            return decisions;
        };
    }

    /** Returns the viewers for whom something changed. */
    LongList deliver(Install sent, InstallValidator.Accepted install, long nowUs) {
        if (sent.getRecordsCount() > 0) {
            fanout.setPortRates(PortRates.unchecked(sent.getPortKbpsMap()));
        }
        Ledger table = install.table();
        FallbackOverlay next = install.fallback();
        if (table != null) {
            committed = Objects.requireNonNullElse(install.result(), table);
            if (install.result() == null) {
                install.records().forEach(table::apply);
            }
            fallback = next;
            if (!released) {
                return LongList.of();
            }
            return install.cut() == null ? fanout.replace(ledger(), nowUs) : fanout.fallBack(committed, nowUs);
        }
        if (sent.hasFallback() && next != null) {
            fallback = next;
            return released ? fanout.fallBack(next.delivered(), nowUs) : LongList.of();
        }
        if (!released) {
            install.records().forEach(committed::apply);
            return LongList.of();
        }
        return install.records().isEmpty() ? LongList.of() : fanout.apply(install.records(), nowUs);
    }

    /** The fanout's ledger counts a fallback's records among its versions, and no message may. */
    Delivery describe(Delivery delivery) {
        return fallback == null
                ? delivery
                : delivery.toBuilder()
                        .setVersion(committed.version())
                        .setFallbackNumber(fallback.number())
                        .build();
    }
}
