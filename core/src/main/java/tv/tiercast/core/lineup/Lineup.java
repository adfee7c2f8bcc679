package tv.tiercast.core.lineup;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Charges;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.Holdover;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.Policy;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.BadInputException;

/** A network's channels, devices and policy, with every score worked out. Immutable, so threads share it. */
public final class Lineup {
    public static final int MAX_DEVICES = 64;

    private static final int KNOWN_HOLDOVERS = 64;
    private static final int KNOWN_SITE_TIERS = 256;

    private final NetworkConfig config;
    private final PortRates portRates;
    private final int parkingRanks;
    private final List<Ladder> ladders;
    private final @Nullable Ladder[] byNumber;
    private final Map<String, Ladder> byName;
    private final Map<String, Integer> deviceByName;
    private final Map<Class<?>, Object> caches = new ConcurrentHashMap<>();

    /** The operator's own lineup. A site's may lack the tiers with invented addresses, and may have a holdover or tiers of its own. */
    private final Lineup catalog;

    private final boolean realOnly;
    private final Holdover holdover;
    private final Supplier<Lineup> realPart;
    private final LoadingCache<Holdover, Lineup> byHoldover;
    private final SiteTiers tiers;
    private final Charges charges;
    private final LoadingCache<SiteTiers, Lineup> byTiers;
    private final boolean hasInventedAddresses;

    private Lineup(NetworkConfig config, @Nullable Lineup whole, boolean realOnly, Holdover holdover) {
        this.tiers = SiteTiers.getDefaultInstance();
        this.charges = Charges.NONE;
        this.byName = new HashMap<>();
        this.deviceByName = new HashMap<>();
        this.config = config;
        this.catalog = whole == null ? this : whole;
        this.realOnly = realOnly;
        this.holdover = holdover;
        realPart = Suppliers.memoize(() -> new Lineup(InventedAddresses.leftOutOf(config), catalog, true, holdover));
        byHoldover = CacheBuilder.newBuilder()
                .maximumSize(KNOWN_HOLDOVERS)
                .build(CacheLoader.from(held -> new Lineup(Holdovers.addedTo(config, held), catalog, false, held)));
        byTiers = CacheBuilder.newBuilder()
                .maximumSize(KNOWN_SITE_TIERS)
                .build(CacheLoader.from(own -> new Lineup(this, own)));
        // Items of two versions were never checked together. They may share a name, or lack a score for each other.
        boolean mixed = !holdover.equals(Holdover.getDefaultInstance());
        hasInventedAddresses = !InventedAddresses.of(config).namesByChannel().isEmpty();
        checkPolicy(config.getPolicy());
        config.getChannelRulesList().forEach(rule -> FavouredChannels.check(rule.getPriority()));
        parkingRanks = config.getPolicy().getJoinsMayParkCount();
        portRates = new PortRates(config.getPolicy().getPortKbpsMap());
        require(mixed || config.getDevicesCount() <= MAX_DEVICES, "there can be at most " + MAX_DEVICES + " devices");
        for (DeviceConfig device : config.getDevicesList()) {
            require(
                    device.getDistanceHeights() > 0 && device.getScreenLines() > 0,
                    "device " + device.getName() + " needs a viewing distance and screen lines above 0");
            require(
                    deviceByName.put(device.getName(), deviceByName.size()) == null,
                    "device " + device.getName() + " is defined twice");
        }
        List<Ladder> compiled = new ArrayList<>();
        Map<List<?>, Ladder> byContents = new HashMap<>();
        for (ChannelConfig channel : config.getChannelsList()) {
            require(
                    channel.getNumber() >= 1 && channel.getNumber() <= Ledger.MAX_CHANNEL,
                    "channel " + channel.getName() + " needs a number from 1 to " + Ledger.MAX_CHANNEL);
            FavouredChannels.check(channel.getPriority());
            Ladder ladder = new Ladder(
                    channel, config.getDevicesList(), config.getPolicy().getLossEventsConstant(), mixed);
            compiled.add(new Ladder(ladder, byContents.computeIfAbsent(ladder.contents(), contents -> ladder)));
        }
        this.ladders = List.copyOf(compiled);
        this.byNumber =
                new Ladder[1 + ladders.stream().mapToInt(Ladder::number).max().orElse(0)];
        for (Ladder ladder : ladders) {
            require(byNumber[ladder.number()] == null, "channel number " + ladder.number() + " is used twice");
            require(
                    byName.putIfAbsent(ladder.name(), ladder) == null || mixed,
                    "channel " + ladder.name() + " is defined twice");
            byNumber[ladder.number()] = ladder;
        }
    }

    /**
     * A lineup as one site has it. Each bridge measures its own charges, so there may be as many as there are sites. This
     * therefore shares all but the ladders that the site's tiers name, and takes microseconds.
     */
    private Lineup(Lineup plain, SiteTiers tiers) {
        this.tiers = tiers;
        charges = Charges.NONE.updatedTo(tiers);
        config = plain.config;
        catalog = plain.catalog;
        realOnly = plain.realOnly;
        holdover = plain.holdover;
        realPart = plain.realPart;
        byHoldover = plain.byHoldover;
        byTiers = plain.byTiers;
        hasInventedAddresses = plain.hasInventedAddresses;
        parkingRanks = plain.parkingRanks;
        portRates = plain.portRates;
        byName = plain.byName;
        deviceByName = plain.deviceByName;
        byNumber = plain.byNumber.clone();

        IntSet named = channelsIn(tiers);
        BitSet shapes = new BitSet();
        for (Ladder ladder : plain.ladders) {
            if (!named.contains(ladder.number())) {
                shapes.set(ladder.shape());
            }
        }
        Ladder[] own = plain.ladders.toArray(Ladder[]::new);
        int shape = 0;
        for (int i = 0; i < own.length; i++) {
            if (named.contains(own[i].number())) {
                shape = shapes.nextClearBit(shape + 1);
                own[i] = new Ladder(own[i], tiers, charges, shape);
                byNumber[own[i].number()] = own[i];
            }
        }
        ladders = List.of(own);
    }

    private static IntSet channelsIn(SiteTiers tiers) {
        IntSet channels = new IntOpenHashSet();
        tiers.getDeadList().forEach(tier -> channels.add(tier.getChannel()));
        tiers.getDisabledList().forEach(tier -> channels.add(tier.getChannel()));
        tiers.getChargesList().forEach(tier -> channels.add(tier.getChannel()));
        tiers.getFavouredList().forEach(channel -> channels.add(channel.getChannel()));
        tiers.getReservedList().forEach(tier -> channels.add(tier.getChannel()));
        return channels;
    }

    /** Compiles a configuration, whose sites play no part. Throws {@link BadInputException} for a wrong one. */
    public static Lineup of(NetworkConfig config) {
        return new Lineup(config, null, false, Holdover.getDefaultInstance());
    }

    /** The built-in catalog of 400 channels. */
    public static Lineup builtIn() {
        return of(BuiltIn.network(BuiltIn.CHANNELS));
    }

    /** What a site with this budget is planned with. See {@code Budget.real_addresses_only}, {@link TierFacts} and {@link SiteTerms}. */
    public Lineup under(Budget budget) {
        return variant(budget.getRealAddressesOnly(), budget.getHoldover(), budget.getTiers());
    }

    /** What viewers may ask for: this lineup without its holdover. */
    public Lineup offered() {
        return with(Holdover.getDefaultInstance());
    }

    Lineup with(Holdover held) {
        return variant(realOnly, held, tiers);
    }

    private Lineup variant(boolean real, Holdover held, SiteTiers own) {
        Lineup whole = held.equals(Holdover.getDefaultInstance()) ? catalog : catalog.byHoldover.getUnchecked(held);
        Lineup plain = real ? whole.realPart.get() : whole;
        return own.equals(SiteTiers.getDefaultInstance()) ? plain : plain.byTiers.getUnchecked(own);
    }

    /** Whether the ledger was last planned with this lineup. A leader of 0.4.0 keeps the budget's mark and ignores it. */
    public boolean isThatOf(Ledger ledger) {
        return ledger.configVersion() == version()
                && ledger.budget().getRealAddressesOnly() == realOnly
                && ledger.budget().getHoldover().equals(holdover)
                && ledger.budget().getTiers().equals(tiers)
                && (!realOnly || hasAllTiersOf(ledger));
    }

    public boolean hasAllTiersOf(Ledger ledger) {
        Groups groups = ledger.groups();
        for (int group = 0; group < groups.limit(); group++) {
            if (groups.isOpen(group) && groups.kbps(group) > 0) {
                Ladder ladder = ladder(groups.channel(group));
                if (ladder == null || ladder.tierOf(groups.kbps(group)) < 0) {
                    return false;
                }
            }
        }
        return true;
    }

    public boolean hasInventedAddresses() {
        return hasInventedAddresses;
    }

    public SiteTiers tiers() {
        return tiers;
    }

    /** The rank with which a viewer of that rank is planned on a channel. */
    public int rankOn(int channel, int ownRank) {
        Ladder ladder = tiers.getFavouredCount() == 0 ? null : ladder(channel);
        return ladder == null ? ownRank : ladder.rankOf(ownRank);
    }

    /** The same for a viewer of a ledger, on the channel that it has. */
    public int rankAt(Ledger ledger, int slot) {
        return rankOn(ledger.channel(slot), ledger.rank(slot));
    }

    public Charges charges() {
        return charges;
    }

    public NetworkConfig config() {
        return config;
    }

    public long version() {
        return config.getVersion();
    }

    public List<Ladder> ladders() {
        return ladders;
    }

    public @Nullable Ladder ladder(int channel) {
        return channel >= 0 && channel < byNumber.length ? byNumber[channel] : null;
    }

    public @Nullable Ladder ladder(String name) {
        Ladder plain = byName.get(name);
        return plain == null ? null : byNumber[plain.number()];
    }

    public boolean hasTierFor(int channel, String device) {
        Ladder ladder = ladder(channel);
        return ladder != null && ladder.playable(device(device)) != 0;
    }

    /** Whether all the tiers that are left for a viewer are above its own. */
    public boolean forcesUp(Ledger ledger, int slot) {
        Ladder ladder = ladder(ledger.channel(slot));
        return ladder != null && ladder.forcesUp(device(ledger.device(slot)), ledger.kbps(slot), ledger.address(slot));
    }

    /** The index by which ladders know a device, or -1. Letter case counts only between names that differ in nothing else. */
    public int device(String name) {
        Integer exact = deviceByName.get(name);
        return exact != null
                ? exact
                : Iterables.indexOf(
                        config.getDevicesList(), each -> each.getName().equalsIgnoreCase(name));
    }

    public int deviceCount() {
        return config.getDevicesCount();
    }

    public List<String> deviceNames() {
        return config.getDevicesList().stream().map(DeviceConfig::getName).toList();
    }

    public String deviceName(int device) {
        return config.getDevices(device).getName();
    }

    /** The minimum score of a priority; see {@link Priorities#rank}. */
    public double minScore(int rank) {
        return config.getPolicy().getMinScore(rank);
    }

    public PortRates portRates() {
        return portRates;
    }

    /** Whether a request of this rank may park lower ones. */
    public boolean mayPark(int rank) {
        return rank < parkingRanks;
    }

    public int maxGroups() {
        return config.getPolicy().getMaxGroups();
    }

    /** This lineup's one cache of a type, made on first use. Threads share it, and it ends with the lineup. */
    public <T> T cache(Class<T> type, Function<Lineup, T> maker) {
        Object cache = caches.get(type);
        return type.cast(cache != null ? cache : caches.computeIfAbsent(type, absent -> maker.apply(this)));
    }

    private static void checkPolicy(Policy policy) {
        require(
                policy.getMinScoreCount() == Priorities.COUNT
                        && policy.getMinScoreList().stream().allMatch(score -> score >= 1 && score <= 5),
                "each of the four priorities needs a minimum score from 1 to 5");
        int[] parking = policy.getJoinsMayParkList().stream()
                .mapToInt(name -> Priorities.rank(Priorities.labelled(name)))
                .sorted()
                .toArray();
        require(
                parking.length < Priorities.COUNT
                        && Arrays.equals(
                                parking, IntStream.range(0, parking.length).toArray()),
                "joins_may_park must be [critical], [critical, premium] or [critical, premium, standard]");
        require(policy.getMaxGroups() >= 1, "max_groups must be at least 1");
        require(policy.getLossEventsConstant() > 0, "the loss constant must be above 0");
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new BadInputException(problem);
        }
    }
}
