package tv.tiercast.lab.run;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.lab.conduct.OperatorSeat;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * The operator's calls, over the HTTP API.
 *
 * @param operator meets the same faults as any client
 * @param observer sees past the lab's wires
 */
record HttpSeat(OperatorClient operator, OperatorClient observer) implements OperatorSeat {
    @Override
    public CompletableFuture<List<DeclarationOutcome>> declare(List<SiteDeclaration> declarations) {
        Declaration first = declarations.get(0).getDeclaration();
        BudgetRequest.Builder request = BudgetRequest.newBuilder()
                .setSource(LinkSources.withoutLink(first.getSource()))
                .setLink(LinkSources.linkOf(first))
                .setSequence(first.getSequence())
                .setStartsWallMs(first.getStart().getWallMs())
                .setExpiresInS(first.getLastsMs() / 1_000);
        for (SiteDeclaration each : declarations) {
            if (PlannedBudgets.isOver(each.getDeclaration())) {
                request.addBudgetsBuilder().setSite(each.getSite()).setWithdraw(true);
            } else {
                request.addBudgetsBuilder()
                        .setSite(each.getSite())
                        .setKbps(each.getDeclaration().getKbps());
            }
        }
        return operator.declare(request.build())
                .thenApply(answer ->
                        answer.getSitesList().stream().map(HttpSeat::outcome).toList());
    }

    private static DeclarationOutcome outcome(BudgetOutcome site) {
        return DeclarationOutcome.newBuilder()
                .setSite(site.getSite())
                .setState(
                        switch (site.getState()) {
                            case REFUSED -> DeclarationOutcome.State.ERROR;
                            case DUE -> DeclarationOutcome.State.PENDING;
                            default ->
                                DeclarationOutcome.State.valueOf(site.getState().name());
                        })
                .build();
    }

    @Override
    public CompletableFuture<SiteSnapshot> ledger(int site) {
        return observer.ledger(site);
    }

    @Override
    public CompletableFuture<int[]> leaders(int controller) {
        return observer.leaders(controller);
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }
}
