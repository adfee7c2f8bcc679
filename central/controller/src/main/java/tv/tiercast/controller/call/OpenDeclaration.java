package tv.tiercast.controller.call;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * One site's part of a call. One without a sequence is numbered from the site's ledger, and not by any clock: it asks for the
 * source's first turn, and when a replica says that this is taken, for the turn after the newest. Each try has a fixed
 * number, so a late copy of it is as harmless as that of any other declaration.
 */
final class OpenDeclaration {
    private static final int MAX_TRIES = 1_000;

    private final SiteDeclaration.Builder asked;
    private final int callSize;
    private final boolean unnumbered;
    private int position;
    private @Nullable DeclarationOutcome outcome;

    OpenDeclaration(SiteDeclaration declaration, int index, int callSize) {
        this.callSize = callSize;
        asked = declaration.toBuilder();
        position = index;
        unnumbered = declaration.getDeclaration().getSequence() == 0
                && declaration.getDeclaration().getBorrowed() == 0;
        if (unnumbered) {
            asked.setDeclaration(Budgets.after(Declaration.getDefaultInstance(), declaration.getDeclaration()));
        }
    }

    int site() {
        return asked.getSite();
    }

    @Nullable
    DeclarationOutcome outcome() {
        return outcome;
    }

    /** Each try has a position of its own, and all are the same modulo the call's size. */
    Declare.Item item() {
        return Declare.Item.newBuilder()
                .setPosition(position)
                .setDeclaration(asked)
                .setUnnumbered(unnumbered)
                .build();
    }

    boolean awaits(int answeredPosition) {
        return outcome == null && answeredPosition == position;
    }

    /** It has no outcome afterwards if it must be sent again under a new number. */
    void onAnswer(DeclarationOutcome answer) {
        if (!unnumbered
                || answer.getState() != State.SUPERSEDED
                || answer.getTookEffect()
                || !answer.hasNewest()
                || position / callSize == MAX_TRIES) {
            outcome = answer;
            return;
        }
        position += callSize;
        asked.setDeclaration(Budgets.after(answer.getNewest(), asked.getDeclaration()));
    }

    void fail(State state, String error) {
        outcome = DeclarationOutcome.newBuilder()
                .setSite(site())
                .setState(state)
                .setError(error)
                .build();
    }
}
