package tv.tiercast.cli.operate;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.api.wire.Endpoints;

@Command(
        name = "whatif",
        description = {
            "Replans the live audience of some sites for another budget, and changes nothing.",
            "",
            "It reports who would be lowered or parked, and the uplink needed. Without MBPS, it takes the normal budget."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tiercast whatif 3 250",
            "  tiercast whatif 3 40 --link east",
            "  tiercast whatif --region north 30%%"
        })
public final class WhatIfCommand extends ClientCommand {
    @Mixin
    private BudgetFigure figure;

    @Option(names = "--every-site", hidden = true)
    @SuppressWarnings("unused") // scripts may still give it
    private boolean everySite;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            description =
                    "Preview this source's declaration, or without MBPS its withdrawal, beside all else that binds the sites.")
    private @Nullable String source;

    @Option(
            names = "--at",
            paramLabel = "WHEN",
            description = "Take the budgets and rules that will stand then, such as 02:30, with the present audience.")
    private @Nullable String at;

    @Override
    int run(OperatorClient client) {
        WhatIfRequest request = WhatIfRequest.newBuilder()
                .setLink(figure.link())
                .addBudgets(figure.entry())
                .setAtWallMs(ClusterTime.comingWallMs(at, client))
                .setSource(source == null ? "" : source)
                .build();
        return show(client.call(Endpoints.WHAT_IF, request), ImpactReport::print);
    }
}
