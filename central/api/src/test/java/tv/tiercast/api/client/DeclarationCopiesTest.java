package tv.tiercast.api.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

class DeclarationCopiesTest {
    private final BadInputException noSite = new BadInputException("there is no site 3");

    private final DeclarationCopies copies = new DeclarationCopies();
    private CompletableFuture<BudgetAnswer> outcome = new CompletableFuture<>();

    @Test
    void aRefusalWaitsForTheOtherCopyAndGivesWayToIt() {
        whileACopyIsOut(() -> failedFuture(noSite), () -> answer(State.IN_FORCE));
        assertThat(outcome).isCompletedWithValue(answer(State.IN_FORCE));
    }

    @Test
    void aRefusedSiteGivesWayToo() {
        whileACopyIsOut(this::refusedCopy, () -> answer(State.PENDING));
        assertThat(outcome).isCompletedWithValue(answer(State.PENDING));
    }

    @Test
    void aCopyWithoutAnAnswerMakesTheOutcomeUnknown() {
        whileACopyIsOut(this::refusedCopy, () -> unavailable(false));
        assertThat(outcome.join().getSites(0).getState()).isEqualTo(State.UNKNOWN);
    }

    @Test
    void aCopyWithoutAnAnswerPutsAnErrorInDoubt() {
        whileACopyIsOut(() -> failedFuture(noSite), () -> unavailable(false));
        assertThatThrownBy(() -> OperatorClient.await(outcome))
                .isInstanceOf(OperationFailedException.class)
                .hasMessageContaining("the outcome is unknown");
    }

    @Test
    void theRefusalStandsIfNoOtherCopyCanTakeEffectAndNoMoreAreSent() {
        whileACopyIsOut(() -> failedFuture(noSite), () -> unavailable(true));
        assertThatThrownBy(() -> OperatorClient.await(outcome)).isSameAs(noSite);
        assertThat(copies.send(maySend -> answer(maySend.getAsBoolean() ? State.IN_FORCE : State.REFUSED)))
                .isEqualTo(answer(State.REFUSED));
    }

    private void whileACopyIsOut(Supplier<CompletableFuture<BudgetAnswer>> first, Supplier<BudgetAnswer> late) {
        Throwable thrown = catchThrowable(() -> copies.send(maySend -> {
            assertThat(maySend.getAsBoolean()).isTrue();
            outcome = copies.conclude(first.get());
            assertThat(outcome).isNotDone();
            return late.get();
        }));
        assertThat(thrown instanceof AssertionError).as("%s", thrown).isFalse();
    }

    private CompletableFuture<BudgetAnswer> refusedCopy() {
        return completedFuture(copies.send(maySend -> answer(maySend.getAsBoolean() ? State.REFUSED : State.UNKNOWN)));
    }

    private static BudgetAnswer unavailable(boolean noEffect) {
        throw new Connection.Unavailable("controller 1: no answer", noEffect);
    }

    private static BudgetAnswer answer(State state) {
        return BudgetAnswer.newBuilder()
                .addSites(BudgetOutcome.newBuilder().setSite(3).setState(state))
                .build();
    }
}
