package tv.tiercast.cli.operate;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.api.model.ChannelRules;
import tv.tiercast.api.model.ChannelRulesRequest;
import tv.tiercast.api.model.ChannelRuling;
import tv.tiercast.cli.Screen;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.config.ChannelRule;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.ReservedTier;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.BadInputException;

/** The options that give a channel a least priority or a reserved tier, and how those are printed. */
final class ChannelRuleOptions {
    @Option(names = "--priority", paramLabel = "NAME", description = "Plan its viewers with at least this priority.")
    private @Nullable String priority;

    @Option(
            names = "--reserve",
            paramLabel = "KBPS",
            description = "Keep this tier and the lowest joined and charged, so that any join fits.")
    private @Nullable Integer reserve;

    @Option(names = "--region", paramLabel = "NAME", description = "Only at the sites of this region.")
    private @Nullable String region;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Start then, such as 19:30, 'saturday 19:30' or '2027-05-22 19:30'.")
    private @Nullable String from;

    @Option(names = "--dry-run", description = "Show whom the rule would move now, and change nothing.")
    boolean dryRun;

    @Option(names = "--clear", description = "End the channel's rules, or those for --region.")
    boolean clear;

    boolean areGiven() {
        return describeARule() || clear || region != null;
    }

    ChannelRuling ruling(String channel, @Nullable String lasts) {
        if (priority == null && reserve == null) {
            throw new BadInputException("give --priority, --reserve or both");
        }
        return ChannelRuling.newBuilder()
                .setChannel(channel)
                .setPriority(requireNonNullElse(priority, ""))
                .setReserveKbps(reserve == null ? 0 : TierOptions.rate(reserve))
                .setRegion(region())
                .setFromWallMs(Moments.comingWallMs(from))
                .setLastsS(Durations.seconds(lasts))
                .build();
    }

    ChannelRulesRequest clearing(String channel, @Nullable String lasts) {
        if (describeARule() || lasts != null) {
            throw new BadInputException("--clear goes only with --region");
        }
        return ChannelRulesRequest.newBuilder()
                .setChannel(channel)
                .setRegion(region())
                .build();
    }

    static void printChange(ChannelRules after, Screen screen) {
        screen.line("Version " + after.getConfigVersion() + " of the network has "
                + (after.getRulesCount() == 0 ? "no rule for any channel." : "these rules for channels."));
        print(after.getRulesList(), screen);
    }

    static void print(List<ChannelRule> rules, Screen screen) {
        if (!rules.isEmpty()) {
            screen.gap()
                    .table(
                            "CHANNEL|LEAST PRIORITY|RESERVED KBIT/S|REGION|FROM|UNTIL",
                            rules,
                            rule -> List.of(
                                    Integer.toString(rule.getChannel()),
                                    rule.getPriority().isEmpty() ? "-" : rule.getPriority(),
                                    rule.getReserveKbps() == 0 ? "-" : Integer.toString(rule.getReserveKbps()),
                                    rule.getRegion().isEmpty() ? "everywhere" : rule.getRegion(),
                                    rule.getFromWallMs() == 0 ? "at once" : Screen.time(rule.getFromWallMs()),
                                    rule.getUntilWallMs() == 0 ? "it is cleared" : Screen.time(rule.getUntilWallMs())));
        }
    }

    /** What holds at one site. */
    static void print(SiteTiers site, Screen screen) {
        for (FavouredChannel channel : site.getFavouredList()) {
            List<Integer> held = site.getReservedList().stream()
                    .filter(tier -> tier.getChannel() == channel.getChannel())
                    .map(ReservedTier::getKbps)
                    .toList();
            screen.line(
                    "Favoured   channel " + channel.getChannel()
                            + (Priorities.isValid(channel.getPriority())
                                    ? ", at least " + Priorities.label(channel.getPriority())
                                    : "")
                            + (held.isEmpty()
                                    ? ""
                                    : held.stream()
                                            .map(String::valueOf)
                                            .collect(Collectors.joining(" and ", ", with ", " kbit/s reserved")))
                            + (channel.getReserveKbps() == 0 || held.contains(channel.getReserveKbps())
                                    ? ""
                                    : "; its tier of " + channel.getReserveKbps()
                                            + " kbit/s is NOT RESERVED: it lacks room, waits for the hold or is out of service"));
        }
    }

    private boolean describeARule() {
        return priority != null || reserve != null || from != null || dryRun;
    }

    /** An unset variable in a script must not widen a rule to every site. */
    private String region() {
        if (region != null && region.isBlank()) {
            throw new BadInputException("--region needs a name");
        }
        return requireNonNullElse(region, "");
    }
}
