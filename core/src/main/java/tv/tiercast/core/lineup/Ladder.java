package tv.tiercast.core.lineup;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Charges;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.quality.Codec;
import tv.tiercast.core.quality.Quality;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.BadInputException;

/** A channel's tiers, numbered from 0 by rising rate, scored for each of a lineup's devices. Immutable. */
public final class Ladder {
    public static final int MAX_TIERS = 16;
    public static final int MAX_KBPS = Charges.MAX_KBPS;
    public static final int MAX_LINES = 8640;
    public static final int MAX_FPS = 1000;

    private final ChannelConfig config;
    private final int number;
    private final int shape;
    private final double lossEventsConstant;
    private final int[] kbps;
    private final int[] costs;
    private final int[] wholeCosts;
    private final long[] addresses;
    private final int[] sources;
    private final int[] playableByDevice;
    private final double[] scores;
    private final int lowestTiers;
    private final int unavailable;
    private final int reserved;
    private final int leastRank;

    /** @param lenient a tier that cannot be scored for a device is no error, and counts as one that it cannot play */
    Ladder(ChannelConfig config, List<DeviceConfig> devices, double lossEventsConstant, boolean lenient) {
        this.config = config;
        this.number = config.getNumber();
        this.shape = number;
        this.lossEventsConstant = lossEventsConstant;
        this.kbps = config.getTiersList().stream().mapToInt(TierConfig::getKbps).toArray();
        this.costs = kbps;
        this.wholeCosts = kbps;
        this.addresses =
                config.getTiersList().stream().mapToLong(TierConfig::getAddress).toArray();
        this.sources =
                config.getTiersList().stream().mapToInt(TierConfig::getSource).toArray();
        this.playableByDevice = new int[devices.size()];
        this.scores = new double[devices.size() * kbps.length];
        require(kbps.length >= 1 && kbps.length <= MAX_TIERS, "it needs 1 to " + MAX_TIERS + " tiers");
        for (int tier = 0; tier < kbps.length; tier++) {
            require(
                    kbps[tier] > (tier == 0 ? 0 : kbps[tier - 1]) && kbps[tier] <= MAX_KBPS,
                    "its tiers need rising, distinct rates of 1 to " + MAX_KBPS + " kbit/s");
        }
        for (int device = 0; device < devices.size(); device++) {
            playableByDevice[device] = CodecRule.tiersFor(devices.get(device), config);
            for (int tier = 0; tier < kbps.length; tier++) {
                if (Pictures.canPlay(devices.get(device), config.getTiers(tier))) {
                    try {
                        scores[device * kbps.length + tier] = rate(devices.get(device), config.getTiers(tier));
                    } catch (BadInputException e) {
                        if (!lenient) {
                            throw e;
                        }
                        playableByDevice[device] &= ~(1 << tier);
                    }
                }
            }
        }
        this.unavailable = 0;
        this.lowestTiers = lowestOf(playableByDevice);
        this.reserved = 0;
        this.leastRank = Priorities.COUNT - 1;
        require(
                config.getReserveKbps() == 0 || tierOf(config.getReserveKbps()) >= 0,
                "it has no tier of " + config.getReserveKbps() + " kbit/s to reserve");
    }

    /** A copy that shares the tables of a ladder with equal {@link #contents}, to spare the processor's cache. */
    Ladder(Ladder own, Ladder alike) {
        this.config = own.config;
        this.number = own.number;
        this.addresses = own.addresses;
        this.sources = own.sources;
        this.shape = alike.shape;
        this.lossEventsConstant = alike.lossEventsConstant;
        this.kbps = alike.kbps;
        this.costs = alike.costs;
        this.wholeCosts = own.wholeCosts;
        this.playableByDevice = alike.playableByDevice;
        this.scores = alike.scores;
        this.lowestTiers = alike.lowestTiers;
        this.reserved = own.reserved;
        this.leastRank = own.leastRank;
        this.unavailable = own.unavailable;
    }

    /**
     * The catalog's ladder, as one site has it. No device plays a tier that is unavailable there, so its lowest is the lowest that
     * shows anything. One that has none left keeps its lowest, with the worst score, for a picture as soon as that is back.
     */
    Ladder(Ladder whole, SiteTiers site, Charges charges, int shape) {
        this.config = whole.config;
        this.number = whole.number;
        this.addresses = whole.addresses;
        this.sources = whole.sources;
        this.shape = shape;
        this.lossEventsConstant = whole.lossEventsConstant;
        this.kbps = whole.kbps;
        this.costs =
                IntStream.of(kbps).map(rate -> charges.costKbps(number, rate)).toArray();
        this.wholeCosts =
                IntStream.of(kbps).map(rate -> charges.wholeKbps(number, rate)).toArray();
        this.playableByDevice = whole.playableByDevice.clone();
        this.scores = whole.scores.clone();
        this.reserved = IntStream.range(0, kbps.length)
                .map(tier -> costs[tier] == 0 ? 1 << tier : 0)
                .sum();
        this.leastRank = Priorities.leastRankOn(number, site);
        this.unavailable = whole.deadIn(site) | whole.disabledIn(site);
        for (int device = 0; device < playableByDevice.length; device++) {
            int lowest = Integer.lowestOneBit(playableByDevice[device]);
            playableByDevice[device] &= ~unavailable;
            if (playableByDevice[device] == 0 && lowest != 0) {
                playableByDevice[device] = lowest;
                scores[device * kbps.length + Integer.numberOfTrailingZeros(lowest)] = Quality.WORST;
            }
        }
        this.lowestTiers = lowestOf(playableByDevice);
    }

    private static int lowestOf(int[] playableByDevice) {
        return IntStream.of(playableByDevice).map(Integer::lowestOneBit).reduce(0, (some, more) -> some | more);
    }

    /** Throws the {@link BadInputException} that a lineup of this network would for this channel. */
    public static void check(ChannelConfig channel, NetworkConfig network) {
        Ladder unused = new Ladder(
                channel, network.getDevicesList(), network.getPolicy().getLossEventsConstant(), false);
    }

    public ChannelConfig config() {
        return config;
    }

    public int number() {
        return number;
    }

    /** A lineup's ladders share it only if they have the same rates and scores. It is no higher than a channel's number can be. */
    public int shape() {
        return shape;
    }

    public String name() {
        return config.getName();
    }

    public int size() {
        return kbps.length;
    }

    public int kbps(int tier) {
        return kbps[tier];
    }

    /** What opening its group adds to the load; see {@link Charges}. */
    public int costKbps(int tier) {
        return costs[tier];
    }

    /** The same, were it not reserved. */
    int wholeKbps(int tier) {
        return wholeCosts[tier];
    }

    /** What the stream of this rate really brings. */
    public int broughtKbps(int rateKbps) {
        int tier = tierOf(rateKbps);
        return tier < 0 ? rateKbps : wholeCosts[tier];
    }

    /** The highest ceiling under which no tier brings more than this. */
    public long ceilingWithinKbps(long roomKbps) {
        for (int tier = 0; tier < kbps.length; tier++) {
            if (wholeCosts[tier] > roomKbps) {
                return Math.min(roomKbps, kbps[tier] - 1L);
            }
        }
        return roomKbps;
    }

    public long address(int tier) {
        return addresses[tier];
    }

    /** The IPv4 address of a source-specific group's sender, or 0. It goes wherever {@link #address} goes. */
    public int source(int tier) {
        return sources[tier];
    }

    /** Whether the ledger has this viewer at the tier's address and source. */
    public boolean hasAddressOf(int tier, Ledger ledger, int slot) {
        return addresses[tier] == ledger.address(slot) && sources[tier] == ledger.source(slot);
    }

    /** The tier of exactly this rate, or -1. */
    public int tierOf(int rateKbps) {
        int tier = kbps.length - 1;
        while (tier >= 0 && kbps[tier] != rateKbps) {
            tier--;
        }
        return tier;
    }

    /** The bit of the tier of exactly this rate, or 0. */
    public int bitOf(int rateKbps) {
        int tier = tierOf(rateKbps);
        return tier < 0 ? 0 : 1 << tier;
    }

    /** The tiers that a device can play, within the {@link CodecRule}: bit t for tier t. None for a device that the lineup lacks. */
    public int playable(int device) {
        return device < 0 ? 0 : playableByDevice[device];
    }

    /** The tiers that are dead or disabled at the site, as bits. */
    public int unavailable() {
        return unavailable;
    }

    public int deadIn(SiteTiers site) {
        int tiers = 0;
        for (DeadTier tier : site.getDeadList()) {
            tiers |= tier.getChannel() == number ? bitOf(tier.getKbps()) : 0;
        }
        return tiers;
    }

    public int disabledIn(SiteTiers site) {
        int tiers = 0;
        for (DisabledTier tier : site.getDisabledList()) {
            tiers |= tier.getChannel() == number ? bitOf(tier.getKbps()) : 0;
        }
        return tiers;
    }

    /** The rates of these tiers, rising. */
    public int[] ratesOf(int tiers) {
        return IntStream.range(0, kbps.length)
                .filter(tier -> (tiers >> tier & 1) != 0)
                .map(this::kbps)
                .toArray();
    }

    /** The same for the tiers that a device can play. */
    public int[] playableKbps(int device) {
        return ratesOf(playable(device));
    }

    /** Whether some device cannot play a tier below one that it can. */
    public boolean hasGaps() {
        return IntStream.of(playableByDevice).anyMatch(playable -> (playable & (playable + 1)) != 0);
    }

    /** Whether all devices that can play the channel have the same lowest tier. */
    public boolean hasCommonLowestTier() {
        return (lowestTiers & (lowestTiers - 1)) == 0;
    }

    /** The tiers that are some device's lowest, as bits. */
    public int lowestTiers() {
        return lowestTiers;
    }

    /** The tiers that the site has paid for in advance, as bits. They include the lowest if there are any. */
    public int reserved() {
        return reserved;
    }

    /** The most that opening one of its groups can cost. */
    public int dearestKbps() {
        return Ints.max(costs);
    }

    /** The rank with which a viewer of that rank is planned on this channel. */
    public int rankOf(int ownRank) {
        return Math.min(ownRank, leastRank);
    }

    /** The tiers at or below a rate, as bits. */
    public int upTo(long rateKbps) {
        int count = 0;
        for (int rate : kbps) {
            count += (int) ((rate - 1L - rateKbps) >>> 63); // without a branch, which would be mispredicted
        }
        return (1 << count) - 1;
    }

    /** A viewer's options, as bits: the playable tiers up to its ceiling, and always the lowest playable one. */
    public int options(int device, long ceilingKbps) {
        return (playable(device) & upTo(ceilingKbps)) | Integer.lowestOneBit(playable(device));
    }

    /**
     * Whether a viewer of this group would have to go up, whatever its line carries. A stream that keeps its address and is
     * only given a higher rate is no move.
     */
    boolean forcesUp(int device, int heldKbps, long heldAddress) {
        int lowest = Integer.numberOfTrailingZeros(playable(device));
        return heldKbps > 0 && lowest < size() && kbps[lowest] > heldKbps && addresses[lowest] != heldAddress;
    }

    /** The score of a playable tier, without loss. */
    public double score(int device, int tier) {
        return scores[device * kbps.length + tier];
    }

    public double score(int device, int tier, double lossFraction) {
        return Quality.withLoss(score(device, tier), kbps[tier], lossFraction, 1, lossEventsConstant);
    }

    /** The minimum score, or the best score among {@code options} if that is lower. */
    public double goal(int device, int options, double lossFraction, double minScore) {
        double best = Quality.WORST;
        for (int rest = options; rest != 0; rest &= rest - 1) {
            best = Math.max(best, score(device, Integer.numberOfTrailingZeros(rest), lossFraction));
        }
        return Math.min(best, minScore);
    }

    /** All that a plan depends on. */
    List<?> contents() {
        return List.of(IntList.of(kbps), IntList.of(costs), IntList.of(playableByDevice), DoubleList.of(scores));
    }

    private double rate(DeviceConfig device, TierConfig tier) {
        String which = "its tier of " + tier.getKbps() + " kbit/s";
        if (tier.containsScores(device.getName())) {
            double measured = tier.getScoresOrThrow(device.getName());
            require(measured >= 1 && measured <= 5, which + " has a score outside 1 to 5");
            return measured;
        }
        Codec codec = Codec.named(tier.getCodec());
        if (codec == null) {
            throw error(which + " is in codec '" + tier.getCodec() + "', so it needs a measured score for device '"
                    + device.getName() + "'");
        }
        require(
                tier.getHeight() > 0 && tier.getFps() > 0 && config.getComplexity() > 0,
                which + " needs a height, a frame rate and a complexity above 0");
        double sourceFps = config.getTiersList().stream()
                .mapToDouble(Pictures::perSecond)
                .max()
                .orElseThrow();
        return Quality.score(
                new Quality.Screen(device.getDistanceHeights(), device.getScreenLines()),
                new Quality.Video(
                        codec,
                        tier.getKbps(),
                        tier.getWidth(),
                        tier.getHeight(),
                        Pictures.perSecond(tier),
                        sourceFps,
                        config.getComplexity()));
    }

    private void require(boolean condition, String problem) {
        if (!condition) {
            throw error(problem);
        }
    }

    private BadInputException error(String problem) {
        return new BadInputException("channel " + config.getName() + ": " + problem);
    }
}
