package tv.tiercast.agent.viewer;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Budget;

/**
 * A lane's copy of the catalog: the rates of every channel's tiers for the link filter, and the lineup for fallbacks. Each
 * site has a view of it, which lacks what the site is planned without.
 */
public final class Ladders {
    private final @Nullable Ladders lane;
    private Budget budget = Budget.getDefaultInstance();
    private @Nullable Lineup catalog;
    private volatile @Nullable Lineup prepared;
    private @Nullable Lineup lineup;

    /** The catalog from which the lineup was made, unless the budget has changed since. */
    private @Nullable Lineup followed;

    private Rates rates = new Rates(List.of(), 0);

    public Ladders() {
        this(null);
    }

    private Ladders(@Nullable Ladders lane) {
        this.lane = lane;
    }

    Ladders viewForSite() {
        return new Ladders(this);
    }

    /** Takes the budget of the site's installed ledger. */
    void follow(Budget installed) {
        budget = installed;
        followed = null;
    }

    /** Null until a controller has sent the catalog. */
    @SuppressWarnings("ReferenceEquality") // a lineup is replaced only when it changes
    public @Nullable Lineup lineup() {
        Lineup whole = lane == null ? catalog : lane.catalog;
        if (whole != null && whole != followed) {
            followed = whole;
            lineup = whole.under(budget);
            rates = Rates.of(lineup);
        }
        return lineup;
    }

    /** Compiles a catalog ahead of {@link #set}. Any thread may call it. */
    public Lineup prepare(NetworkConfig config) {
        Lineup known = prepared;
        if (known == null || !known.config().equals(config)) {
            known = Lineup.of(config);
            Rates.of(known);
            prepared = known;
        }
        return known;
    }

    public void set(NetworkConfig config) {
        // Each controller names it, and the lineup has caches to keep.
        if (catalog == null || !catalog.config().equals(config)) {
            catalog = prepare(config);
        }
    }

    int @Nullable [] of(int channel) {
        return known(channel) ? rates.kbpsByChannel[channel] : null;
    }

    /** The rates that a member's link filter steps through. They leave out those that its device must skip. */
    int @Nullable [] stepsOf(int channel, SessionTable sessions, int slot) {
        if (!known(channel) || lineup == null || rates.kbpsByChannelAndDevice[channel] == null) {
            return of(channel);
        }
        Session member = sessions.all().get(slot); // only now, since it is seldom in the cache
        int device = lineup.device(member.device);
        Ladder ladder = lineup.ladder(channel);
        if (ladder == null || ladder.playable(device) == 0) {
            return of(channel);
        }
        return rates.kbpsByChannelAndDevice[channel][device];
    }

    /** Whether the catalog has no tier of this channel for this device, so that any request would be refused. */
    boolean rulesOut(int channel, String deviceName) {
        Lineup now = lineup();
        if (now == null) {
            return false;
        }
        Ladder ladder = now.ladder(channel);
        int device = now.device(deviceName);
        return ladder == null || device < 0 || ladder.playable(device) == 0;
    }

    private boolean known(int channel) {
        return lineup() != null && channel >= 0 && channel < rates.kbpsByChannel.length;
    }

    /** Worked out once for each lineup. */
    private static final class Rates {
        final int[][] kbpsByChannel;

        /** For each channel on which some device must skip a tier, the rates that each device plays. */
        final int[][][] kbpsByChannelAndDevice;

        static Rates of(Lineup lineup) {
            return lineup.cache(Rates.class, same -> new Rates(same.ladders(), same.deviceCount()));
        }

        Rates(List<Ladder> ladders, int devices) {
            int highest = ladders.stream().mapToInt(Ladder::number).max().orElse(0);
            kbpsByChannel = new int[highest + 1][];
            kbpsByChannelAndDevice = new int[highest + 1][][];
            for (Ladder ladder : ladders) {
                int steps = (ladder.upTo(Ladder.MAX_KBPS) & ~ladder.unavailable()) | ladder.lowestTiers();
                kbpsByChannel[ladder.number()] = ladder.ratesOf(steps == 0 ? 1 : steps);
                if (ladder.hasGaps() || ladder.unavailable() != 0) {
                    kbpsByChannelAndDevice[ladder.number()] = IntStream.range(0, devices)
                            .mapToObj(ladder::playableKbps)
                            .toArray(int[][]::new);
                }
            }
        }
    }
}
