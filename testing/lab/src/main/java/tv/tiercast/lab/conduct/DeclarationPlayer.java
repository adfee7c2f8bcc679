package tv.tiercast.lab.conduct;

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
import tv.tiercast.lab.audience.BudgetSchedule;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ledger.Declaration;

/** Makes the operator's budget declarations on time, and repeats each until its outcome is known. */
@SuppressWarnings("FutureReturnValueIgnored")
final class DeclarationPlayer {
    private static final String SOURCE = "lab";
    private static final long RETRY_MS = 100;

    private final OperatorSeat seat;
    private final RunLog log;
    private final Map<Long, List<SiteDeclaration>> byOffsetUs = new TreeMap<>();
    private int unsettled;

    DeclarationPlayer(Scenario scenario, Map<Integer, Long> needKbps, OperatorSeat seat, RunLog log) {
        this.seat = seat;
        this.log = log;
        Population population = new Population(scenario);
        scenario.allSites().stream().forEach(site -> {
            for (BudgetSchedule.Step step : BudgetSchedule.of(scenario, site, needKbps.getOrDefault(site, 0L))) {
                if (step.by() == Action.Budget.By.OPERATOR && step.atUs() <= scenario.durationS() * 1e6) {
                    Declaration.Builder declaration = Declaration.newBuilder()
                            .setSource(SOURCE)
                            .setSequence(step.atUs() + 1)
                            // The API refuses more than the uplink.
                            .setKbps(Math.min(step.kbps().orElse(0), population.uplinkKbps(site)))
                            .setWithdrawn(step.kbps().isEmpty());
                    byOffsetUs
                            .computeIfAbsent(step.atUs(), at -> new ArrayList<>())
                            .add(SiteDeclaration.newBuilder()
                                    .setSite(site)
                                    .setDeclaration(declaration)
                                    .build());
                }
            }
        });
    }

    void play(long startUs) {
        unsettled = byOffsetUs.size();
        byOffsetUs.forEach((offsetUs, batch) -> log.at(startUs + offsetUs, () -> {
            long sentUs = log.nowUs();
            send(batch);
            for (SiteDeclaration each : batch) {
                log.write(
                        sentUs,
                        RunEvent.newBuilder()
                                .setDeclarationSent(DeclarationSent.newBuilder()
                                        .setSite(each.getSite())
                                        .setDeclaration(each.getDeclaration())
                                        .setDueUs(startUs + offsetUs)));
            }
        }));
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
                                .setSource(SOURCE)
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
