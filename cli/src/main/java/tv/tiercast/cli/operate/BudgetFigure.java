package tv.tiercast.cli.operate;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;

/** The sites and the figure that {@code budget} and {@code whatif} both take. */
final class BudgetFigure {
    @Parameters(
            index = "0",
            paramLabel = "ID",
            description = "A site's number or name; numbers such as 3,10-19; 'all'; or, with --region, a region.")
    private String target;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "MBPS",
            description = "Each site's budget in Mbit/s, or a share of its normal budget such as 30%%.")
    private @Nullable String figure;

    @Option(names = "--region", description = "ID names a region.")
    private boolean region;

    @Option(
            names = "--total",
            description = "MBPS is for all these sites together, split in proportion to their normal budgets.")
    private boolean total;

    @Option(
            names = "--link",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "It is for this link below each site's uplink.")
    private String link = "";

    String link() {
        return link;
    }

    boolean hasFigure() {
        return figure != null;
    }

    /** Without a figure, a withdrawal. */
    BudgetEntry entry() {
        BudgetEntry.Builder entry = region
                ? BudgetEntry.newBuilder().setRegion(target)
                : BudgetEntry.newBuilder().setSites(target);
        if (figure == null) {
            return entry.setWithdraw(true).build();
        }
        if (!figure.matches("\\d{1,12}(\\.\\d{1,9})?%?") || (total && figure.endsWith("%"))) {
            throw new BadInputException("'" + figure + "' is not a budget; write Mbit/s, such as 500 or 2.5"
                    + (total ? "" : ", or a share such as 30%"));
        }
        if (figure.endsWith("%")) {
            return entry.setShare(Double.parseDouble(figure.replace("%", "")) / 100)
                    .build();
        }
        if (Written.isAmbiguous(figure, Double.MAX_VALUE)) {
            throw new BadInputException("the budget '" + figure + "' " + Written.AMBIGUOUS);
        }
        long kbps = new BigDecimal(figure).movePointRight(3).longValue();
        return (total ? entry.setTotalKbps(kbps) : entry.setKbps(kbps)).build();
    }
}
