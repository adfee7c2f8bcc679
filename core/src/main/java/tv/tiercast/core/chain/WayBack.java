package tv.tiercast.core.chain;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** What a site needs to return from an emergency broadcast when its owner or its controllers are gone. */
final class WayBack {
    private WayBack() {}

    /** Whether the ledger shows a broadcast whose time is up, and says where each of its viewers goes then. */
    static boolean isDue(Ledger delivered, long wallMs) {
        Emergency shown = Emergencies.in(delivered.budget());
        return shown.getChannel() != 0
                && shown.getUntilWallMs() <= wallMs
                && forgotten(delivered).findAny().isEmpty();
    }

    /**
     * The record with which a cut-off site ends it, after the empty ones that lead there. Its version is past all that an owner
     * can have stored on this table, so the next opening starts from it.
     *
     * @param delivered the table under its fallback, if one stands
     */
    static List<SiteRecord> unheard(Ledger table, Ledger delivered, Lineup catalog, SiteParts parts) {
        SiteTerms.Wanted settings = parts.world().settings();
        SiteConfig entry = settings == null ? null : settings.entry();
        String region = entry != null
                ? entry.getRegion()
                : Emergencies.in(delivered.budget()).getRegion();
        Emergency beneath =
                Emergencies.due(catalog.config(), region, parts.world().wallMs());
        Budget budget = Emergencies.with(parts.limits().binding(delivered.budget()), beneath);
        SiteRecord.Builder record =
                requireNonNull(new SitePlanner().plan(delivered, catalog, new Measurements(), Work.of(budget), 0));
        Set<Long> placed =
                record.getChangesList().stream().map(Change::getViewer).collect(toSet());
        for (int slot = 0; slot < delivered.size(); slot++) {
            if (delivered.number(slot) > table.version() && !placed.contains(delivered.viewer(slot))) {
                record.addChanges(LedgerDifference.stayOf(delivered, slot));
            }
        }
        long version = delivered.version() + VersionSpans.REPAIRING + 1;
        List<SiteRecord> records = new ArrayList<>();
        for (long skipped = table.version() + 1; skipped < version; skipped++) {
            records.add(Steps.skipping(table.site(), skipped));
        }
        records.add(record.clearHolds()
                .setVersion(version)
                .setParent(delivered.version())
                .setWallMs(parts.world().wallMs())
                .setUnheard(true)
                .build());
        return records;
    }

    /** A forwarder of 0.5.0 keeps no own channels, so they come from the log. */
    static Ledger withOwnChannels(Ledger delivered, @Nullable Chain log) {
        if (log == null || forgotten(delivered).findAny().isEmpty()) {
            return delivered;
        }
        Map<List<Long>, Integer> byRequest = new HashMap<>();
        Ledger logged = new Ledger(log.base());
        note(logged, IntStream.range(0, logged.size()), byRequest);
        for (ChainStep step : log.tail()) {
            logged = Chain.follow(logged, step);
            note(
                    logged,
                    step.hasOpening()
                            ? IntStream.range(0, logged.size())
                            : step.getRecord().getChangesList().stream()
                                    .mapToLong(Change::getViewer)
                                    .mapToInt(logged::slotOf),
                    byRequest);
        }
        return delivered.amendedBy(forgotten(delivered)
                .mapToObj(slot -> LedgerDifference.stayOf(delivered, slot)
                        .setOwnChannel(byRequest.getOrDefault(lastRequest(delivered, slot), 0))
                        .build())
                .toList());
    }

    private static void note(Ledger logged, IntStream slots, Map<List<Long>, Integer> byRequest) {
        slots.filter(slot -> slot != Ledger.NONE && logged.ownChannel(slot) != 0)
                .forEach(slot -> byRequest.put(lastRequest(logged, slot), logged.ownChannel(slot)));
    }

    private static List<Long> lastRequest(Ledger ledger, int slot) {
        return List.of(ledger.viewer(slot), ledger.requestKey(slot));
    }

    /** The slots of those who are shown a broadcast, and have no own channel. */
    private static IntStream forgotten(Ledger ledger) {
        int alert = Emergencies.in(ledger.budget()).getChannel();
        return IntStream.range(0, alert == 0 ? 0 : ledger.size())
                .filter(slot -> ledger.channel(slot) == alert && ledger.ownChannel(slot) == 0);
    }
}
