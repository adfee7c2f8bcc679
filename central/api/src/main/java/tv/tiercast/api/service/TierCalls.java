package tv.tiercast.api.service;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.DisabledTiers;
import tv.tiercast.api.model.TierDisabling;
import tv.tiercast.api.model.TierRequest;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** Takes tiers out of service and back. The list is part of the catalog, so it reaches sites and outlasts a restore as that does. */
public final class TierCalls {
    private static final long LONGEST_DAYS = 366;

    private final Backend backend;
    private final Replanner replanner;
    private final AuditLog audit;

    public TierCalls(Backend backend, Replanner replanner, AuditLog audit) {
        this.replanner = replanner;
        this.backend = backend;
        this.audit = audit;
    }

    public DisabledTiers list() {
        return listOf(backend.settings());
    }

    public DisabledTiers disable(TierDisabling request, String who) {
        long lastsS = request.getExpiresInS();
        if (lastsS < 0 || lastsS > TimeUnit.DAYS.toSeconds(LONGEST_DAYS)) {
            throw new BadInputException("an expiry is at most " + LONGEST_DAYS + " days away");
        }
        DisabledTier tier = named(request.getChannel(), request.getKbps())
                .setUntilWallMs(lastsS == 0 ? 0 : backend.operator().expiryAfter(lastsS * 1_000))
                .setAllowParking(request.getAllowParking())
                .build();
        if (!tier.getAllowParking() && isLowestInService(tier)) {
            requireNoParking(tier);
        }
        String detail = describe(tier)
                + (lastsS == 0 ? "" : ", for " + lastsS + " s")
                + (tier.getAllowParking() ? ", with leave to park" : "");
        return listOf(audit.change(who, "tier disable", detail, settings -> replace(settings, tier, tier)));
    }

    private boolean isLowestInService(DisabledTier tier) {
        Lineup catalog = backend.index().lineup();
        Ladder ladder = catalog.under(TierFacts.applyTo(Budget.getDefaultInstance(), null, catalog, backend.wallMs()))
                .ladder(tier.getChannel());
        return ladder != null && (ladder.lowestTiers() & ladder.bitOf(tier.getKbps())) != 0;
    }

    /** It spares the operator a disabling that sites would put off. The guarantee is theirs. */
    private void requireNoParking(DisabledTier tier) {
        Settings settings = backend.settings();
        SiteIndex index = new SiteIndex(settings.getConfig());
        Lineup next = Lineup.of(replace(settings, tier, tier).getConfig());
        Set<Integer> sites = index.all().stream().map(SiteConfig::getId).collect(toSet());
        ConfigCalls.requireNoParking(replanner
                .impact(index, sites, next, (site, budget) -> Budgets.effectiveKbps(budget))
                .getTotal());
    }

    /** Enabling a tier that is in service changes nothing. */
    public DisabledTiers enable(TierRequest request, String who) {
        DisabledTier tier = named(request.getChannel(), request.getKbps()).build();
        requireReported(backend.settings());
        DisabledTiers before = list();
        return before.getTiersList().stream().noneMatch(other -> isSame(other, tier))
                ? before
                : listOf(audit.change(who, "tier enable", describe(tier), settings -> replace(settings, tier, null)));
    }

    private Settings replace(Settings settings, DisabledTier tier, @Nullable DisabledTier ruling) {
        requireReported(settings);
        List<DisabledTier> tiers = new ArrayList<>(listOf(settings).getTiersList());
        tiers.removeIf(other -> isSame(other, tier));
        if (ruling != null) {
            tiers.add(ruling);
            requireRoom(tiers, settings.getConfig(), tier.getChannel());
        }
        tiers.sort(Comparator.comparingInt(DisabledTier::getChannel).thenComparingInt(DisabledTier::getKbps));
        NetworkConfig next = settings.getConfig().toBuilder()
                .clearDisabledTiers()
                .addAllDisabledTiers(tiers)
                .build();
        return SettingsEdits.trimmed(SettingsEdits.withConfig(settings, next));
    }

    /** Throws while a change of the catalog could replace a later one that only the sites have. */
    static void requireReported(Settings settings) {
        SiteSet inDoubt = SiteOrigins.inDoubt(settings);
        if (inDoubt.size() > 0) {
            throw ApiException.conflict(
                    "nothing was changed: sites " + inDoubt + " have not reported since the controllers lost"
                            + " history, and may hold a later network. Wait for them, or apply one with --give-up-unreported");
        }
    }

    /** Throws if a change of the network would leave a channel with only disabled tiers. */
    static void requireOneInService(NetworkConfig network, long wallMs) {
        List<DisabledTier> tiers = TierFacts.running(network.getDisabledTiersList(), wallMs);
        tiers.stream().mapToInt(DisabledTier::getChannel).distinct().forEach(channel -> {
            if (areAllOf(tiers, network, channel)) {
                throw ApiException.conflict(
                        "this would leave channel " + channel + " with only disabled tiers. Enable one first");
            }
        });
    }

    private static boolean areAllOf(List<DisabledTier> tiers, NetworkConfig network, int channel) {
        return tiers.stream().filter(tier -> tier.getChannel() == channel).count()
                >= ratesOf(network, channel).size();
    }

    private static void requireRoom(List<DisabledTier> tiers, NetworkConfig network, int channel) {
        if (tiers.size() > TierFacts.MOST_LISTED) {
            throw ApiException.conflict("at most " + TierFacts.MOST_LISTED + " tiers can be disabled at once");
        }
        if (areAllOf(tiers, network, channel)) {
            throw ApiException.conflict(
                    "nothing was changed: it is the last tier of channel " + channel + " that is in service");
        }
    }

    private DisabledTier.Builder named(String channel, int kbps) {
        Ladder ladder = backend.index().ladder(channel);
        requireTier(ladder, channel, kbps);
        return DisabledTier.newBuilder().setChannel(ladder.number()).setKbps(kbps);
    }

    static void requireTier(Ladder ladder, String channel, int kbps) {
        if (ladder.tierOf(kbps) < 0) {
            throw ApiException.notFound("channel " + channel + " has no tier of " + kbps + " kbit/s; it has "
                    + ladder.config().getTiersList().stream()
                            .map(TierConfig::getKbps)
                            .toList());
        }
    }

    private DisabledTiers listOf(Settings settings) {
        return DisabledTiers.newBuilder()
                .addAllTiers(TierFacts.running(settings.getConfig().getDisabledTiersList(), backend.wallMs()))
                .setConfigVersion(settings.getConfig().getVersion())
                .build();
    }

    private static List<Integer> ratesOf(NetworkConfig network, int number) {
        return network.getChannelsList().stream()
                .filter(channel -> channel.getNumber() == number)
                .flatMap(channel -> channel.getTiersList().stream())
                .map(TierConfig::getKbps)
                .toList();
    }

    private static boolean isSame(DisabledTier one, DisabledTier other) {
        return one.getChannel() == other.getChannel() && one.getKbps() == other.getKbps();
    }

    private static String describe(DisabledTier tier) {
        return "channel " + tier.getChannel() + " at " + tier.getKbps() + " kbit/s";
    }
}
