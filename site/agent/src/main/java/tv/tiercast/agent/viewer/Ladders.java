package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** A lane's copy of the catalog: the rates of every channel's tiers for the link filter, and the lineup for fallbacks. */
public final class Ladders {
    private int[][] kbpsByChannel = {};

    private @Nullable Lineup lineup;

    /** Null until a controller has sent the catalog. */
    public @Nullable Lineup lineup() {
        return lineup;
    }

    public void set(NetworkConfig config) {
        if (lineup != null && lineup.config().equals(config)) {
            return; // each controller sends it, and the lineup has caches to keep
        }
        lineup = Lineup.of(config);
        int highest = config.getChannelsList().stream()
                .mapToInt(ChannelConfig::getNumber)
                .max()
                .orElse(0);
        kbpsByChannel = new int[Math.min(highest, Ledger.MAX_CHANNEL) + 1][];
        for (ChannelConfig channel : config.getChannelsList()) {
            if (channel.getTiersCount() > 0 && known(channel.getNumber())) {
                kbpsByChannel[channel.getNumber()] = channel.getTiersList().stream()
                        .mapToInt(TierConfig::getKbps)
                        .toArray();
            }
        }
    }

    int @Nullable [] of(int channel) {
        return known(channel) ? kbpsByChannel[channel] : null;
    }

    private boolean known(int channel) {
        return channel >= 0 && channel < kbpsByChannel.length;
    }
}
