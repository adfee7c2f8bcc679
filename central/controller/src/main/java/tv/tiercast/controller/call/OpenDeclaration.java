package tv.tiercast.controller.call;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * One site's part of a call. One without a sequence is numbered from the site's ledger, and not by any clock: it asks for the
 * source's first turn, and when a replica says that this is taken, for the turn after the newest. Each try has a fixed
 * number, so a late copy of it is as harmless as that of any other declaration. One that the network may have
 * held up while its source made another takes no turn that would ease that.
 */
final class OpenDeclaration {
    private static final int MAX_TRIES = 1_000;
    private static final String LATE = "its source has made a stricter call since this one's connection was last used,"
            + " so this one may be the older. Send it again if it still holds";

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
    Declare.Item item(long ageMs) {
        return Declare.Item.newBuilder()
                .setPosition(position)
                .setDeclaration(asked)
                .setUnnumbered(unnumbered)
                .setAgeMs(unnumbered ? ageMs : 0)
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
        if (answer.getMayPredateNewest() && eases(asked.getDeclaration(), answer.getNewest())) {
            outcome = answer.toBuilder().setError(LATE).build();
            return;
        }
        position += callSize;
        asked.setDeclaration(Budgets.after(answer.getNewest(), asked.getDeclaration()));
    }

    /** A doubtful call that cuts deeper is taken, since it may well be new, and the link may need it. */
    private static boolean eases(Declaration next, Declaration standing) {
        return !PlannedBudgets.isOver(standing)
                && (next.getWithdrawn()
                        || next.hasStart()
                        || standing.hasStart()
                        || next.getKbps() > standing.getKbps()
                        || endMs(next) < endMs(standing));
    }

    private static long endMs(Declaration declaration) {
        return declaration.getExpiresWallMs() == 0 ? Long.MAX_VALUE : declaration.getExpiresWallMs();
    }

    void fail(State state, String error) {
        outcome = DeclarationOutcome.newBuilder()
                .setSite(site())
                .setState(state)
                .setError(error)
                .build();
    }
}
