package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.LinkBudget;

/** The promises of budget and priority on a tree, stated viewer by viewer. It shares no code with the planner or the ledger's count. */
final class TreeOracle {
    final Judge judge;

    /** By link, of which the uplink is the first. */
    final long[] budgetsKbps;

    /** For each viewer, the links from its own to the uplink. */
    final List<List<Integer>> ways = new ArrayList<>();

    /** Where the ledger has them. Viewers past its size are on the slate. */
    final int[] tiers;

    private final List<String> names = new ArrayList<>(List.of(""));
    private final List<String> unders = new ArrayList<>(List.of(""));

    /** {@code audience} is by slot, and may go on with viewers whose ports are then given. */
    TreeOracle(Lineup lineup, Ledger ledger, List<Offline.Viewer> audience, String... morePorts) {
        judge = new Judge(lineup, audience);
        budgetsKbps = LinkBudgets.effectiveKbps(ledger.budget());
        for (LinkBudget link : ledger.budget().getLinksList()) {
            names.add(link.getConfig().getName());
            unders.add(link.getConfig().getUnder());
        }
        tiers = new int[audience.size()];
        for (int viewer = 0; viewer < tiers.length; viewer++) {
            boolean known = viewer < ledger.size();
            String port = known ? ledger.port(viewer) : morePorts[viewer - ledger.size()];
            List<Integer> way = new ArrayList<>();
            int link = names.indexOf(port.substring(0, Math.max(0, port.indexOf('/'))));
            for (; link > 0; link = names.indexOf(unders.get(link))) {
                way.add(link);
            }
            way.add(0);
            ways.add(way);
            tiers[viewer] = known ? judge.ladder(viewer).tierOf(ledger.kbps(viewer)) : Judge.PARKED;
        }
    }

    long loadKbps(int[] plan, int link) {
        Set<List<Integer>> groups = new HashSet<>();
        for (int viewer = 0; viewer < plan.length; viewer++) {
            if (plan[viewer] != Judge.PARKED && ways.get(viewer).contains(link)) {
                groups.add(List.of(channel(viewer), judge.ladder(viewer).kbps(plan[viewer])));
            }
        }
        return groups.stream().mapToLong(group -> group.get(1)).sum();
    }

    boolean fits(int[] plan) {
        Map<Integer, Integer> tiersByChannel = new HashMap<>();
        for (int viewer = 0; viewer < plan.length; viewer++) {
            tiersByChannel.merge(
                    channel(viewer), plan[viewer] == Judge.PARKED ? 0 : 1 << plan[viewer], (a, b) -> a | b);
        }
        return tiersByChannel.values().stream()
                        .allMatch(
                                open -> Integer.bitCount(open) <= judge.lineup().maxGroups())
                && IntStream.range(0, budgetsKbps.length).allMatch(link -> loadKbps(plan, link) <= budgetsKbps[link]);
    }

    /** Whether it alone could have a better place. */
    boolean isPassedOver(int viewer) {
        return betterTiers(viewer)
                .anyMatch(tier -> tiers[viewer] == Judge.PARKED
                        ? fitsIfOthersGiveWay(viewer, tier, 0, judge.rank(viewer) + 1)
                        : fitsIfOthersGiveWay(viewer, tier, judge.rank(viewer) + 1, Priorities.COUNT));
    }

    /** Whether a viewer on the slate would fit with its own priority and lower ones on their lowest tiers. */
    boolean couldBeAdmitted(int viewer) {
        return fitsIfOthersGiveWay(viewer, lowest(viewer), judge.rank(viewer), Priorities.COUNT);
    }

    /** Whether any way at all of lowering the lower priorities would give it a better tier. It tries them all. */
    boolean couldGainAtAll(int viewer) {
        return tiers[viewer] != Judge.PARKED
                && betterTiers(viewer).anyMatch(tier -> {
                    int[] plan = tiers.clone();
                    plan[viewer] = tier;
                    return fitsSomehow(plan, judge.rank(viewer), 0);
                });
    }

    double percentAtGoal(int[] plan) {
        return 100.0
                * IntStream.range(0, plan.length)
                        .filter(viewer -> judge.shortfall(viewer, plan[viewer]) <= 0)
                        .count()
                / plan.length;
    }

    int lowest(int viewer) {
        return options(viewer).findFirst().orElse(Judge.PARKED);
    }

    private IntStream options(int viewer) {
        return IntStream.range(0, judge.ladder(viewer).size()).filter(tier -> judge.isOption(viewer, tier));
    }

    private IntStream betterTiers(int viewer) {
        return tiers[viewer] == Judge.PARKED
                ? options(viewer).limit(1)
                : options(viewer)
                        .filter(tier -> judge.shortfall(viewer, tier) < judge.shortfall(viewer, tiers[viewer]) - 1e-4);
    }

    /**
     * On each link of its way that lacks room, from its own up, those behind that link give way. From {@code lowered} on, a rank falls
     * to the next tier that the link keeps anyway, or else to its lowest. From {@code parked} on, it goes to the slate.
     */
    private boolean fitsIfOthersGiveWay(int gainer, int tier, int lowered, int parked) {
        int[] plan = tiers.clone();
        plan[gainer] = tier;
        for (int link : ways.get(gainer)) {
            if (loadKbps(plan, link) <= budgetsKbps[link]) {
                continue;
            }
            int[] behind = IntStream.range(0, plan.length)
                    .filter(viewer ->
                            plan[viewer] != Judge.PARKED && ways.get(viewer).contains(link))
                    .toArray();
            for (int viewer : behind) {
                if (judge.rank(viewer) >= lowered && viewer != gainer) {
                    int own = plan[viewer];
                    plan[viewer] = judge.rank(viewer) >= parked
                            ? Judge.PARKED
                            : IntStream.of(behind)
                                    .filter(other -> judge.rank(other) < lowered && channel(other) == channel(viewer))
                                    .map(other -> plan[other])
                                    .filter(kept -> kept <= own && judge.isOption(viewer, kept))
                                    .max()
                                    .orElse(lowest(viewer));
                }
            }
        }
        return fits(plan);
    }

    private boolean fitsSomehow(int[] plan, int keptRank, int viewer) {
        if (viewer == plan.length) {
            return fits(plan);
        }
        if (judge.rank(viewer) <= keptRank || tiers[viewer] == Judge.PARKED) {
            return fitsSomehow(plan, keptRank, viewer + 1);
        }
        return options(viewer).filter(tier -> tier <= tiers[viewer]).anyMatch(tier -> {
            plan[viewer] = tier;
            return fitsSomehow(plan, keptRank, viewer + 1);
        });
    }

    private int channel(int viewer) {
        return judge.audience().get(viewer).channel();
    }
}
