package tv.tiercast.core.ledger;

import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * Puts a source's withdrawals and its link readings in one order. A numbered withdrawal is a fence: the readings that
 * its token numbered up to it are over, and later ones stand, whichever comes first. Another token's numbers say nothing
 * of this one's, or an operator who steps in could silence a poller for good.
 */
final class ReadingFence {
    private ReadingFence() {}

    /** Whether the reading is behind the fence that its source's declaration holds. */
    static boolean stops(@Nullable Declaration holder, Declaration reading) {
        return holder != null
                && reading.getBorrowed() == 0
                && holder.getFenceToken() != 0
                && holder.getFenceToken() == reading.getToken()
                && reading.getSequence() <= holder.getFenceSequence();
    }

    /** Whether the reading is live, and was numbered after the withdrawal. */
    static boolean spares(Declaration withdrawal, @Nullable Declaration reading) {
        return isFence(withdrawal)
                && reading != null
                && !reading.getWithdrawn()
                && isPast(handedOn(null, withdrawal), reading);
    }

    /** Whether the reading was numbered after the fence that its source's declaration holds. */
    static boolean isPast(Declaration holder, Declaration reading) {
        return reading.getToken() == holder.getFenceToken()
                && reading.getSequence() - (reading.getBorrowed() == 0 ? 0 : 1) > holder.getFenceSequence();
    }

    /** {@code next}, which replaces {@code before}, with the newer fence of the two. */
    static Declaration handedOn(@Nullable Declaration before, Declaration next) {
        if (isFence(next)) {
            return with(next, next.getToken(), next.getSequence());
        }
        return before == null || before.getFenceToken() == 0 || next.getFenceToken() != 0
                ? next
                : with(next, before.getFenceToken(), before.getFenceSequence());
    }

    /** {@code holder} with the fence of a withdrawal that it has overtaken. Null if that adds nothing. */
    static @Nullable Declaration raised(Declaration holder, Declaration late) {
        return isFence(late)
                        && late.getToken() == holder.getToken()
                        && late.getSequence() < holder.getSequence()
                        && !stops(holder, late)
                ? with(holder, late.getToken(), late.getSequence())
                : null;
    }

    static boolean isFence(Declaration call) {
        return Budgets.isWithdrawal(call) && call.getBorrowed() == 0 && call.getToken() != 0;
    }

    private static Declaration with(Declaration holder, long token, long sequence) {
        return holder.toBuilder()
                .setFenceToken(token)
                .setFenceSequence(sequence)
                .build();
    }
}
