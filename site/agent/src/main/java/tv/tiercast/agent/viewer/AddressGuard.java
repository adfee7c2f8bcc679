package tv.tiercast.agent.viewer;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.InventedAddresses;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Budget;

/** Keeps the viewers of a site that steers real video off invented addresses, where they would see nothing. */
public final class AddressGuard {
    private final Ladders catalog;
    private final Ladders planned;
    private boolean steersVideo;

    AddressGuard(Ladders catalog, Ladders planned) {
        this.catalog = catalog;
        this.planned = planned;
    }

    public void onTable(Table table) {
        steersVideo = table.getSteersVideo();
    }

    /** A budget under which the site is planned without the tiers that it cannot show. */
    public Budget into(Budget budget) {
        boolean only = !lacking().isEmpty();
        return only == budget.getRealAddressesOnly()
                ? budget
                : budget.toBuilder().setRealAddressesOnly(only).build();
    }

    /** For each channel that has one, a tier that lacks its address. */
    public Map<Integer, String> lacking() {
        return steersVideo ? inventedIn(catalog.lineup()) : Map.of();
    }

    /** A channel that has no real tier is refused, and so is one whose others the ledger has yet to leave out. */
    boolean refuses(int channel) {
        return lacking().containsKey(channel)
                && (planned.of(channel) == null || inventedIn(planned.lineup()).containsKey(channel));
    }

    private static Map<Integer, String> inventedIn(@Nullable Lineup lineup) {
        return lineup == null
                ? Map.of()
                : lineup.cache(InventedAddresses.class, same -> InventedAddresses.of(same.config()))
                        .namesByChannel();
    }
}
