package tv.tiercast.api.service;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tv.tiercast.api.model.ChannelRules;
import tv.tiercast.api.model.ChannelRulesRequest;
import tv.tiercast.api.model.ChannelRuling;
import tv.tiercast.api.model.Impact;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.core.lineup.StandingOrders;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;

/** Gives channels a least priority or a reserved tier. The rules are part of the catalog, so they reach sites and outlast a restore as that does. */
public final class ChannelRuleCalls {
    private static final Duration LONGEST = Duration.ofDays(366);
    private static final int MOST_RULES = 256;

    private final Backend backend;
    private final Replanner replanner;
    private final AuditLog audit;

    public ChannelRuleCalls(Backend backend, Replanner replanner, AuditLog audit) {
        this.backend = backend;
        this.replanner = replanner;
        this.audit = audit;
    }

    static List<ChannelRule> unended(NetworkConfig config, long wallMs) {
        return config.getChannelRulesList().stream()
                .filter(rule -> !FavouredChannels.hasEnded(rule, wallMs))
                .toList();
    }

    /** A rule that lost its region, channel or tier would stay listed and hold nowhere. */
    static void requireRulesKept(NetworkConfig next, NetworkConfig running, long wallMs) {
        Set<String> lost = Sets.difference(regionsOf(running), regionsOf(next));
        for (ChannelRule rule : unended(next, wallMs)) {
            if (!rule.getRegion().isEmpty() && lost.contains(Regions.key(rule.getRegion()))) {
                throw ApiException.conflict("this would leave no site in the region of the rule for " + describe(rule)
                        + ". Clear that rule first, or keep a site in its region");
            }
            if (!StandingOrders.canHold(rule, next)) {
                throw ApiException.conflict("this would remove the channel or the tier of the rule for "
                        + describe(rule) + ". Clear that rule first");
            }
        }
    }

    private static Set<String> regionsOf(NetworkConfig network) {
        return network.getSitesList().stream()
                .map(SiteConfig::getRegion)
                .distinct()
                .map(Regions::key)
                .collect(Collectors.toSet());
    }

    public ChannelRules list() {
        return listOf(backend.settings());
    }

    public ChannelRules add(ChannelRuling request, String who) {
        ChannelRule rule = ruleOf(request);
        return listOf(audit.change(
                who,
                "channel rule",
                describe(rule),
                settings -> changed(settings, rulesWith(rule, settings.getConfig()))));
    }

    /** What the rule would do to the live audience if it started now. */
    public Impact preview(ChannelRuling request) {
        ChannelRule rule = ruleOf(request).toBuilder().clearFromWallMs().build();
        SiteIndex index = backend.index();
        NetworkConfig next = withRules(index.config(), rulesWith(rule, index.config())).toBuilder()
                .setVersion(index.config().getVersion() + 1)
                .build();
        return replanner.impact(
                index,
                (rule.getRegion().isEmpty() ? index.all() : index.region(rule.getRegion()))
                        .stream().map(SiteConfig::getId).collect(Collectors.toSet()),
                Lineup.of(next),
                (site, present) -> Budgets.effectiveKbps(present));
    }

    /** Clearing what is not there changes nothing. */
    public ChannelRules clear(ChannelRulesRequest request, String who) {
        int channel = backend.index().ladder(request.getChannel()).number();
        String region = request.getRegion();
        Predicate<ChannelRule> named = rule -> rule.getChannel() == channel
                && (region.isEmpty() || Regions.key(rule.getRegion()).equals(Regions.key(region)));
        TierCalls.requireReported(backend.settings());
        ChannelRules before = list();
        if (before.getRulesList().stream().noneMatch(named)) {
            spelling(region); // a mistyped one must not pass for success
            return before;
        }
        return listOf(audit.change(
                who,
                "channel clear",
                "channel " + channel + (region.isEmpty() ? "" : " in " + region),
                settings -> changed(
                        settings,
                        listOf(settings).getRulesList().stream()
                                .filter(named.negate())
                                .toList())));
    }

    private ChannelRule ruleOf(ChannelRuling request) {
        Ladder ladder = backend.index().ladder(request.getChannel());
        if (request.getPriority().isEmpty() && request.getReserveKbps() == 0) {
            throw new BadInputException("a rule needs a priority, a tier to reserve, or both");
        }
        if (request.getReserveKbps() != 0) {
            TierCalls.requireTier(ladder, request.getChannel(), request.getReserveKbps());
        }
        long nowMs = backend.wallMs();
        long fromMs = request.getFromWallMs() == 0 ? nowMs : request.getFromWallMs();
        if (fromMs < 0
                || fromMs - nowMs > LONGEST.toMillis()
                || Long.compareUnsigned(request.getLastsS(), LONGEST.toSeconds()) > 0) {
            throw new BadInputException(
                    "a rule starts within " + LONGEST.toDays() + " days, and ends within as many more");
        }
        long lastsMs = request.getLastsS() * 1_000;
        long untilMs = request.getFromWallMs() == 0 ? backend.operator().expiryAfter(lastsMs) : fromMs + lastsMs;
        ChannelRule rule = ChannelRule.newBuilder()
                .setChannel(ladder.number())
                .setPriority(
                        request.getPriority().isEmpty()
                                ? ""
                                : Priorities.label(Priorities.labelled(request.getPriority())))
                .setReserveKbps(request.getReserveKbps())
                .setRegion(spelling(request.getRegion()))
                .setFromWallMs(fromMs <= nowMs ? 0 : fromMs)
                .setUntilWallMs(lastsMs == 0 ? 0 : untilMs)
                .build();
        if (FavouredChannels.hasEnded(rule, nowMs)) {
            throw new BadInputException("that rule would have ended at " + Instant.ofEpochMilli(rule.getUntilWallMs()));
        }
        return rule;
    }

    /** The network's own. Throws if it has no such region. */
    private String spelling(String region) {
        return region.isEmpty() ? "" : backend.index().region(region).get(0).getRegion();
    }

    private List<ChannelRule> rulesWith(ChannelRule rule, NetworkConfig config) {
        long nowMs = backend.wallMs();
        List<ChannelRule> rules = new ArrayList<>(unended(config, nowMs));
        Predicate<ChannelRule> alike = other -> withoutEnd(other, nowMs).equals(withoutEnd(rule, nowMs));
        rules.removeIf(alike.and(other ->
                FavouredChannels.endMs(other.getUntilWallMs()) <= FavouredChannels.endMs(rule.getUntilWallMs())));
        if (rules.stream().noneMatch(alike)) {
            rules.add(rule);
        }
        if (rules.size() > MOST_RULES) {
            throw ApiException.conflict("at most " + MOST_RULES + " rules can be running or due");
        }
        rules.sort(Comparator.comparingLong(ChannelRule::getFromWallMs).thenComparingInt(ChannelRule::getChannel));
        return rules;
    }

    private static ChannelRule withoutEnd(ChannelRule rule, long nowMs) {
        return rule.toBuilder()
                .setFromWallMs(Math.max(rule.getFromWallMs(), nowMs))
                .clearUntilWallMs()
                .build();
    }

    private static Settings changed(Settings settings, List<ChannelRule> rules) {
        TierCalls.requireReported(settings);
        return SettingsEdits.trimmed(SettingsEdits.withConfig(settings, withRules(settings.getConfig(), rules)));
    }

    static NetworkConfig withRules(NetworkConfig config, List<ChannelRule> rules) {
        return config.toBuilder().clearChannelRules().addAllChannelRules(rules).build();
    }

    private ChannelRules listOf(Settings settings) {
        long nowMs = backend.wallMs();
        return ChannelRules.newBuilder()
                .addAllRules(unended(settings.getConfig(), nowMs))
                .setConfigVersion(settings.getConfig().getVersion())
                .build();
    }

    private static String describe(ChannelRule rule) {
        return "channel " + rule.getChannel()
                + (rule.getRegion().isEmpty() ? "" : " in " + rule.getRegion())
                + (rule.getPriority().isEmpty() ? "" : ", at least " + rule.getPriority())
                + (rule.getReserveKbps() == 0 ? "" : ", reserving " + rule.getReserveKbps() + " kbit/s")
                + (rule.getFromWallMs() == 0 ? "" : ", from " + Instant.ofEpochSecond(rule.getFromWallMs() / 1_000))
                + (rule.getUntilWallMs() == 0 ? "" : ", until " + Instant.ofEpochSecond(rule.getUntilWallMs() / 1_000));
    }
}
