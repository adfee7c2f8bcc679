package tv.tiercast.agent.viewer;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** A lane's copy of the catalog: the rates of every channel's tiers for the link filter, and the lineup for fallbacks. */
public final class Ladders {
    private int[][] kbpsByChannel = {};

    /** For each channel on which some device must skip a tier, the rates that each device plays. */
    private int[][][] kbpsByChannelAndDevice = {};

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
        kbpsByChannelAndDevice = new int[kbpsByChannel.length][][];
        for (Ladder ladder : lineup.ladders()) {
            if (ladder.hasGaps() && known(ladder.number())) {
                kbpsByChannelAndDevice[ladder.number()] = IntStream.range(0, config.getDevicesCount())
                        .mapToObj(ladder::playableKbps)
                        .toArray(int[][]::new);
            }
        }
    }

    int @Nullable [] of(int channel) {
        return known(channel) ? kbpsByChannel[channel] : null;
    }

    /** 0 for an unknown channel. */
    int topKbps(int channel) {
        int[] ladder = of(channel);
        return ladder == null ? 0 : IntStream.of(ladder).max().orElse(0);
    }

    /** The rates that a member's link filter steps through, which leave out those that its device must skip. */
    int @Nullable [] stepsOf(int channel, Session member) {
        if (lineup == null || !known(channel) || kbpsByChannelAndDevice[channel] == null) {
            return of(channel);
        }
        int device = lineup.device(member.device);
        return device < 0 || kbpsByChannelAndDevice[channel][device].length == 0
                ? of(channel)
                : kbpsByChannelAndDevice[channel][device];
    }

    /** Whether the catalog has no tier of this channel for this device, so that any request would be refused. */
    boolean rulesOut(int channel, String deviceName) {
        if (lineup == null) {
            return false;
        }
        Ladder ladder = lineup.ladder(channel);
        int device = lineup.device(deviceName);
        return ladder == null || device < 0 || ladder.playable(device) == 0;
    }

    private boolean known(int channel) {
        return channel >= 0 && channel < kbpsByChannel.length;
    }
}
