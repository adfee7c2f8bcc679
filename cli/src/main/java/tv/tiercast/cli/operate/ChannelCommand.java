package tv.tiercast.cli.operate;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ChannelRequest;
import tv.tiercast.api.model.ChannelRuling;
import tv.tiercast.api.model.DisabledTiers;
import tv.tiercast.api.wire.ChannelRuleEndpoints;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "channel",
        description = {
            "Shows one channel's audience by tier, and plots its last hour.",
            "",
            "It also disables and enables tiers, and gives the channel a least priority or a reserved tier."
        },
        footer =
                "%nExample: tiercast channel 3 --priority critical --reserve 5600 --region north --from 19:30 --for 3h")
public final class ChannelCommand extends HistoryCommand {
    @Parameters(paramLabel = "CHANNEL", description = "The channel's number or name.")
    private String channel;

    @Mixin
    private PeriodOptions period;

    @Mixin
    private TierOptions tiers;

    @Mixin
    private ChannelRuleOptions rules;

    @Option(
            names = "--for",
            paramLabel = "TIME",
            description = "End the rule, or enable the tier again, after this long, such as 90s, 15m or 2h.")
    private @Nullable String lasts;

    @Override
    int run(OperatorClient client) {
        if (rules.areGiven()) {
            return rule(client);
        }
        DisabledTiers changed = tiers.apply(client, channel, lasts);
        if (changed != null) {
            return show(changed, TierOptions::printChange);
        }
        ChannelRequest request = ChannelRequest.newBuilder()
                .setChannel(channel)
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .build();
        return showPast(client.call(HistoryEndpoints.CHANNEL, request), AudienceReport::print);
    }

    private int rule(OperatorClient client) {
        if (tiers.areGiven()) {
            throw new BadInputException(
                    "--disable-tier and --enable-tier act at every site and at once, and take no option of a rule");
        }
        if (rules.clear) {
            return show(
                    client.call(ChannelRuleEndpoints.CLEAR, rules.clearing(channel, lasts)),
                    ChannelRuleOptions::printChange);
        }
        ChannelRuling ruling = rules.ruling(channel, lasts);
        return rules.dryRun
                ? show(client.call(ChannelRuleEndpoints.PREVIEW, ruling), ImpactReport::print)
                : show(client.call(ChannelRuleEndpoints.ADD, ruling), ChannelRuleOptions::printChange);
    }
}
