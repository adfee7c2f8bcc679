package tv.tiercast.agent.viewer;

import java.util.Map;
import tv.tiercast.core.lineup.InventedAddresses;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.forwarder.Table;

/** Keeps the viewers of a site that steers real video off channels with an invented address, where they would see nothing. */
public final class AddressGuard {
    private final Ladders ladders;
    private boolean steersVideo;

    AddressGuard(Ladders ladders) {
        this.ladders = ladders;
    }

    public void onTable(Table table) {
        steersVideo = table.getSteersVideo();
    }

    /** For each channel that is refused, a tier that lacks its address. */
    public Map<Integer, String> refused() {
        Lineup lineup = ladders.lineup();
        return steersVideo && lineup != null
                ? lineup.cache(InventedAddresses.class, same -> InventedAddresses.of(same.config()))
                        .namesByChannel()
                : Map.of();
    }
}
