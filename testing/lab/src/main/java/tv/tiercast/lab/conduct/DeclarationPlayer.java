package tv.tiercast.lab.conduct;

import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.DeclarationSent;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.lab.audience.BudgetSchedule;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ledger.Declaration;

/** Makes the operator's budget declarations on time, and repeats each until its outcome is known. */
@SuppressWarnings("FutureReturnValueIgnored")
final class DeclarationPlayer {
    private static final String SOURCE = "lab";
    private static final long RETRY_MS = 100;

    private final OperatorSeat seat;
    private final RunLog log;

    /** By their time in the scenario, and their link. */
    private final Table<Long, String, List<SiteDeclaration>> batches = TreeBasedTable.create();

    private final List<Plan> plans = new ArrayList<>();
    private int unsettled;

    /** A budget that is announced when the run begins, and each site's figure. */
    private record Plan(Event event, String link, Map<Integer, Long> kbps) {}

    DeclarationPlayer(Scenario scenario, Map<Integer, Long> needKbps, OperatorSeat seat, RunLog log) {
        this.seat = seat;
        this.log = log;
        Population population = new Population(scenario);
        List<Event> events = scenario.events();
        for (Event event : events) {
            if (event.action() instanceof Action.Budget budget && budget.by() == Action.Budget.By.PLAN) {
                Map<Integer, Long> kbps = new TreeMap<>();
                scenario.allSites().stream()
                        .filter(budget.sites()::contains)
                        .forEach(site -> kbps.put(
                                site,
                                Math.min(
                                        BudgetSchedule.kbpsOf(
                                                budget,
                                                budget.link().isEmpty()
                                                        ? needKbps.getOrDefault(site, 0L)
                                                        : population.needKbps(site, budget.link())),
                                        population.rateKbps(site, budget.link()))));
                plans.add(new Plan(event, budget.link(), kbps));
            }
        }
        scenario.allSites().stream().forEach(site -> {
            for (BudgetSchedule.Step step : Iterables.concat(
                    BudgetSchedule.of(events, site, needKbps.getOrDefault(site, 0L)),
                    BudgetSchedule.ofBranches(events, site, population))) {
                if (step.by() == Action.Budget.By.OPERATOR && step.atUs() <= scenario.durationS() * 1e6) {
                    Declaration.Builder declaration = Declaration.newBuilder()
                            .setSource(LinkSources.named(SOURCE, step.link()))
                            .setSequence(step.atUs() + 1)
                            // The API refuses more than the link's rate.
                            .setKbps(Math.min(step.kbps().orElse(0), population.rateKbps(site, step.link())))
                            .setWithdrawn(step.kbps().isEmpty());
                    batches.row(step.atUs())
                            .computeIfAbsent(step.link(), link -> new ArrayList<>())
                            .add(SiteDeclaration.newBuilder()
                                    .setSite(site)
                                    .setDeclaration(declaration)
                                    .build());
                }
            }
        });
    }

    void play(long startUs) {
        unsettled = batches.size() + plans.size();
        batches.rowMap()
                .forEach((offsetUs, byLink) -> byLink.values()
                        .forEach(batch -> log.at(
                                startUs + offsetUs,
                                () -> declare(
                                        batch, DeclarationSent.newBuilder().setDueUs(startUs + offsetUs)))));
        for (int i = 0; i < plans.size(); i++) {
            Plan plan = plans.get(i);
            String source = LinkSources.named(SOURCE + "-plan-" + i, plan.link);
            log.at(startUs, () -> announce(plan, source, startUs));
        }
    }

    private void announce(Plan plan, String source, long runStartUs) {
        long startsUs = runStartUs + Math.round(plan.event.atS() * 1e6);
        long startsWallMs = seat.wallMs() + (startsUs - log.nowUs()) / 1_000;
        Declaration.Builder common = Declaration.newBuilder()
                .setSource(source)
                .setSequence(1)
                // The API takes whole seconds.
                .setLastsMs(plan.event.isUndone() ? 1_000 * (long) Math.ceil(plan.event.forS()) : 0);
        List<SiteDeclaration> batch = new ArrayList<>();
        plan.kbps.forEach((site, kbps) -> batch.add(SiteDeclaration.newBuilder()
                .setSite(site)
                .setDeclaration(PlannedBudgets.startingAt(
                        startsWallMs, common.setKbps(kbps).build()))
                .build()));
        declare(batch, DeclarationSent.newBuilder().setDueUs(runStartUs).setStartsUs(startsUs));
    }

    private void declare(List<SiteDeclaration> batch, DeclarationSent.Builder sent) {
        long sentUs = log.nowUs();
        send(batch);
        for (SiteDeclaration each : batch) {
            log.write(
                    sentUs,
                    RunEvent.newBuilder()
                            .setDeclarationSent(sent.setSite(each.getSite())
                                    .setLink(LinkSources.linkOf(each.getDeclaration()))
                                    .setDeclaration(each.getDeclaration())));
        }
    }

    boolean settled() {
        return unsettled == 0;
    }

    private void send(List<SiteDeclaration> batch) {
        seat.declare(batch)
                .exceptionally(failure -> List.of())
                .thenAcceptAsync(outcomes -> answered(batch, outcomes), log.loop());
    }

    private void answered(List<SiteDeclaration> batch, List<DeclarationOutcome> outcomes) {
        Set<Integer> known = new HashSet<>();
        for (DeclarationOutcome outcome : outcomes) {
            if (outcome.getState() != DeclarationOutcome.State.UNKNOWN) {
                known.add(outcome.getSite());
                log.write(RunEvent.newBuilder()
                        .setDeclarationAnswered(DeclarationAnswered.newBuilder()
                                .setSite(outcome.getSite())
                                .setSource(batch.get(0).getDeclaration().getSource())
                                .setSequence(batch.get(0).getDeclaration().getSequence())
                                .setOutcome(
                                        switch (outcome.getState()) {
                                            case IN_FORCE -> DeclarationAnswered.Outcome.IN_FORCE;
                                            case PENDING -> DeclarationAnswered.Outcome.PENDING;
                                            case SUPERSEDED -> DeclarationAnswered.Outcome.SUPERSEDED;
                                            default -> DeclarationAnswered.Outcome.FAILED;
                                        })));
            }
        }
        List<SiteDeclaration> rest =
                batch.stream().filter(each -> !known.contains(each.getSite())).toList();
        if (rest.isEmpty()) {
            unsettled--;
        } else {
            log.loop().schedule(RETRY_MS, TimeUnit.MILLISECONDS, () -> send(rest));
        }
    }
}
