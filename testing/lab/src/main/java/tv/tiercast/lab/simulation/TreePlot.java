package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.LinkConfig;

/**
 * Draws the plot of {@link Mix#TREE}. It gives another mix's sites a tree, and aims most of that plot's cuts at links of the
 * tree. So each trap that is laid for the uplink is laid for a branch too.
 */
final class TreePlot {
    private static final Pattern BUDGET = Pattern.compile("do: budget,");

    private static final List<Mix> MIXES = List.of(
            Mix.DEFAULT,
            Mix.DEFAULT,
            Mix.DEFAULT,
            Mix.DEFAULT,
            Mix.TIGHT,
            Mix.TIGHT,
            Mix.FALLBACK,
            Mix.FALLBACK,
            Mix.RESTORE,
            Mix.UNHEARD,
            Mix.PLANNED,
            Mix.CODECS,
            Mix.TIERS,
            Mix.CHANNELS,
            Mix.LINES,
            Mix.STEADY);

    private TreePlot() {}

    static Plot draw(long seed) {
        Script dice = new Script(~seed);
        Mix mix = MIXES.get(dice.random.nextInt(MIXES.size()));
        Plot flat = Plotter.draw(seed, mix);
        List<Integer> branches =
                dice.one(List.of(2), List.of(3), List.of(4), List.of(2, 2), List.of(3, 2), List.of(2, 1, 2));
        List<Double> mbps = new ArrayList<>();
        double aboveMbps = Scenario.parse(flat.scenario()).sites().maxUplinkMbps();
        for (int level = 0; level < branches.size(); level++) {
            aboveMbps = Script.round(aboveMbps * dice.one(0.4, 0.7, 1.0, 2.0));
            mbps.add(Math.max(1, aboveMbps));
        }
        String planted = flat.scenario()
                .replace("sites: {count:", "sites: {branches: " + branches + ", branch_mbps: " + mbps + ", count:");

        List<LinkConfig> links = Scenario.parse(planted).sites().links();
        // A trap's cuts follow each other on one link.
        String favourite = links.get(dice.random.nextInt(links.size())).getName();
        String scenario = BUDGET.matcher(planted).replaceAll(cut -> {
            String link = dice.one(
                    favourite,
                    favourite,
                    "",
                    links.get(dice.random.nextInt(links.size())).getName());
            return link.isEmpty() ? cut.group() : cut.group() + " link: " + link + ",";
        });
        return new Plot(
                seed,
                "# on the mix " + mix + "\n" + scenario,
                flat.shards(),
                flat.ladders(),
                flat.twists(),
                flat.posts());
    }
}
