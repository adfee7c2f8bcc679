package tv.tiercast.core.plan;

import com.google.ortools.Loader;
import com.google.ortools.sat.BoolVar;
import com.google.ortools.sat.CpModel;
import com.google.ortools.sat.CpSolver;
import com.google.ortools.sat.CpSolverStatus;
import com.google.ortools.sat.LinearExpr;
import com.google.ortools.sat.LinearExprBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import tv.tiercast.core.lineup.Ladder;

/**
 * The decision as an integer program for CP-SAT, sharing no code with the planner: one variable for each tier on each link,
 * and one for each kind of viewer on each of its options or on the slate.
 */
final class ExactSolver {
    /** The objectives are the penalty's eight levels, then this. */
    static final int LOAD = 8;

    /** Squared shortfalls are rounded up to this. */
    private static final double UNIT = 1e-7;

    private final CpModel model = new CpModel();
    private final LinearExprBuilder[] objectives = new LinearExprBuilder[LOAD + 1];
    private final Judge judge;
    private final Map<Integer, List<Place>> places = new LinkedHashMap<>();
    private final CpSolver solver = new CpSolver();

    private record Place(int kbps, BoolVar taken) {}

    ExactSolver(Judge judge, long budgetKbps) {
        this(judge, new long[] {budgetKbps}, viewer -> List.of(0));
    }

    /** {@code ways} gives the links that each viewer is behind. The uplink is link 0. */
    ExactSolver(Judge judge, long[] budgetsKbps, IntFunction<List<Integer>> ways) {
        Loader.loadNativeLibraries();
        this.judge = judge;
        solver.getParameters().setNumWorkers(1).setLinearizationLevel(2);
        for (int level = 0; level <= LOAD; level++) {
            objectives[level] = LinearExpr.newBuilder();
        }
        Map<List<?>, List<Integer>> kinds = new LinkedHashMap<>();
        for (int viewer = 0; viewer < judge.audience().size(); viewer++) {
            kinds.computeIfAbsent(List.of(judge.audience().get(viewer), ways.apply(viewer)), kind -> new ArrayList<>())
                    .add(viewer);
        }
        LinearExprBuilder[] loads = new LinearExprBuilder[budgetsKbps.length];
        Arrays.setAll(loads, link -> link == 0 ? objectives[LOAD] : LinearExpr.newBuilder());
        Map<List<Integer>, BoolVar[]> carried = new HashMap<>();
        for (List<Integer> viewers : kinds.values()) {
            Ladder ladder = judge.ladder(viewers.get(0));
            List<BoolVar[]> way = ways.apply(viewers.get(0)).stream()
                    .map(link ->
                            carried.computeIfAbsent(List.of(link, ladder.number()), feed -> carry(ladder, loads[link])))
                    .toList();
            List<Place> choices = seat(viewers.get(0), viewers.size(), way);
            viewers.forEach(viewer -> places.put(viewer, choices));
        }
        for (int link = 0; link < loads.length; link++) {
            model.addLessOrEqual(loads[link], budgetsKbps[link]);
        }
    }

    /** Minimises one objective, and holds it there for later calls. */
    void minimise(int objective) {
        model.minimize(objectives[objective]);
        CpSolverStatus status = solver.solve(model);
        if (status != CpSolverStatus.OPTIMAL) {
            throw new AssertionError("CP-SAT ended with " + status);
        }
        model.addLessOrEqual(objectives[objective], solver.value(objectives[objective]));
    }

    long loadKbps() {
        return solver.value(objectives[LOAD]);
    }

    int kbps(int viewer) {
        return places.get(viewer).stream()
                .filter(place -> solver.booleanValue(place.taken()))
                .findFirst()
                .orElseThrow()
                .kbps();
    }

    private BoolVar[] carry(Ladder ladder, LinearExprBuilder load) {
        BoolVar[] tiers = new BoolVar[ladder.size()];
        for (int tier = 0; tier < tiers.length; tier++) {
            tiers[tier] = model.newBoolVar("");
            load.addTerm(tiers[tier], ladder.kbps(tier));
        }
        model.addLessOrEqual(LinearExpr.sum(tiers), judge.lineup().maxGroups());
        return tiers;
    }

    private List<Place> seat(int viewer, int count, List<BoolVar[]> way) {
        List<Place> choices = new ArrayList<>();
        for (int tier = Judge.PARKED; tier < way.get(0).length; tier++) {
            if (tier == Judge.PARKED || judge.isOption(viewer, tier)) {
                BoolVar taken = model.newBoolVar("");
                if (tier == Judge.PARKED) {
                    objectives[judge.rank(viewer)].addTerm(taken, count);
                } else {
                    for (BoolVar[] carried : way) {
                        model.addImplication(taken, carried[tier]);
                    }
                }
                long penalty = (long) Math.ceil(Math.pow(judge.shortfall(viewer, tier), 2) / UNIT);
                objectives[4 + judge.rank(viewer)].addTerm(taken, count * penalty);
                choices.add(new Place(
                        tier == Judge.PARKED ? 0 : judge.ladder(viewer).kbps(tier), taken));
            }
        }
        model.addExactlyOne(choices.stream().map(Place::taken).toArray(BoolVar[]::new));
        return choices;
    }
}
