package tv.tiercast.controller.site;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * A site's declarations that await an answer. Every replica holds them, so a new leader has them from its
 * first turn. Answers rest on the committed ledger and the site's own word. Any replica may confirm the very copy that
 * it sees committed. So it may with a refusal, which is committed too. A repeat may rest on a ledger that is out of date, and takes a leader that has proved itself.
 */
public final class HeldDeclarations {
    /** How long a committed declaration waits for a connected site before it is called pending. */
    public static final long CONFIRM_MS = 1000;

    private static final long HOLD_MS = 3000;
    private static final long CLOCK_SLACK_MS = 1000;
    private static final int MAX_HELD = Budgets.MAX_REFUSALS;

    /** What the answers rest on. A mark names a committed state of the site's declarations, and rises with each change. */
    public interface Standing {
        /** Only its declarations and refusals count. */
        Budget committed();

        long mark();

        /** Whether the site has delivered and saved that state or a later one. */
        boolean isInForce(long mark);

        /** False if there is no use in waiting for the site. */
        boolean canConfirm();

        boolean isUnreported();

        DeclarationHistory history();

        /** Sets the site, the version and the figures. The mark is 0 for a declaration that never stood. */
        void describe(DeclarationOutcome.Builder outcome, long mark);
    }

    private static final class Held {
        final long call;
        final int position;
        final Declaration declaration;
        final boolean unnumbered;
        int caller;
        OptionalInt origin = OptionalInt.empty();
        boolean awaitsProof;
        boolean proven;
        long heardAtMs;
        long committedAtMs;
        long mark;

        Held(long call, Declare.Item item, Declaration declaration) {
            this.call = call;
            this.position = item.getPosition();
            this.declaration = declaration;
            this.unnumbered = item.getUnnumbered();
        }

        /** The answer goes back the way that the newest repeat came. A proof that was asked for may have been lost. */
        void onHeard(int from, Declare.Item item, long nowMs) {
            caller = from;
            origin = item.hasOrigin() ? OptionalInt.of(item.getOrigin()) : OptionalInt.empty();
            heardAtMs = nowMs;
            awaitsProof = false;
        }
    }

    private final List<Held> held = new ArrayList<>();
    private final Runnable settleAgain;

    public HeldDeclarations(Runnable settleAgain) {
        this.settleAgain = settleAgain;
    }

    public void hold(int caller, long call, Declare.Item item, SiteHost host) {
        long nowMs = host.nowMs();
        for (Held other : held) {
            if (other.call == call && other.position == item.getPosition()) {
                other.onHeard(caller, item, nowMs);
                return;
            }
        }
        if (held.size() < MAX_HELD) {
            Held added = new Held(call, item, timed(item.getDeclaration().getDeclaration(), host));
            added.onHeard(caller, item, nowMs);
            held.add(added);
        }
    }

    /** The controller that took the call may have had a slow clock. Of the replicas' figures, the leader's is committed. */
    private static Declaration timed(Declaration asked, SiteHost host) {
        if (asked.getLastsMs() == 0) {
            return asked;
        }
        long endMs = host.node().clock().latestMs() + asked.getLastsMs();
        if (endMs - Math.max(asked.getExpiresWallMs(), asked.getOverdueWallMs()) <= CLOCK_SLACK_MS) {
            return asked;
        }
        Declaration.Builder later = asked.toBuilder();
        return (asked.getOverdueWallMs() == 0 ? later.setExpiresWallMs(endMs) : later.setOverdueWallMs(endMs)).build();
    }

    public List<Declaration> all() {
        return held.isEmpty() ? List.of() : Lists.transform(held, one -> one.declaration);
    }

    /** The very same budget if it already has them all. */
    public Budget addTo(Budget budget) {
        Budget next = budget;
        for (int i = 0; i < held.size(); i++) {
            next = Budgets.takeOrRefuse(next, held.get(i).declaration);
        }
        return next;
    }

    /** Whether this would be its source's word once the budget has taken all that are held. */
    boolean wouldStand(Declaration declaration, Budget budget) {
        Declaration standing = Budgets.find(addTo(budget), declaration.getSource());
        return standing != null && isSame(standing, declaration);
    }

    /** The site's own ledger has replaced ours, so the versions that were noted belong to another history. */
    void onAdopted() {
        held.forEach(one -> one.mark = 0);
    }

    /** Answers those whose outcome is now known, and forgets those that nobody waits for any more. */
    public void settle(Standing site, SiteHost host) {
        if (held.isEmpty()) {
            return;
        }
        held.removeIf(one -> {
            DeclarationOutcome.Builder outcome = judge(one, site, host);
            if (outcome == null) {
                return host.nowMs() - one.heardAtMs > HOLD_MS;
            }
            Declaration replaced = site.history().replacedBy(one.declaration.getSource());
            if (replaced != null && one.mark != 0) {
                outcome.setReplaced(replaced);
            }

            Declaration newest = Budgets.find(site.committed(), one.declaration.getSource());
            if (one.unnumbered && newest != null) {
                outcome.setNewest(newest).setTookEffect(one.mark != 0 || isSameCall(newest, one.declaration));
            }
            site.describe(outcome, one.mark);
            DeclareAnswers.Item.Builder answer = DeclareAnswers.Item.newBuilder()
                    .setCall(one.call)
                    .setPosition(one.position)
                    .setOutcome(outcome);
            one.origin.ifPresent(answer::setOrigin);
            host.answer(one.caller, answer.build());
            return true;
        });
    }

    private DeclarationOutcome.@Nullable Builder judge(Held one, Standing site, SiteHost host) {
        Budget budget = site.committed();
        Declaration committed = Budgets.find(budget, one.declaration.getSource());
        if (Budgets.isFencedOff(budget, one.declaration)) {
            return outcome(State.SUPERSEDED);
        }
        if (committed == null || Budgets.isNewer(one.declaration, committed)) {
            return Budgets.wasRefused(budget, one.declaration)
                    ? outcome(State.ERROR)
                            .setError(requireNonNullElse(
                                    SourceQuota.objection(budget, one.declaration),
                                    "the site had no room for another source"))
                    : null;
        }
        if (!isSame(committed, one.declaration)
                || (one.unnumbered && !isSameCall(committed, one.declaration))
                || Budgets.leavesReading(budget, one.declaration)) {
            // An overtaken withdrawal may still have an older reading to end.
            return Budgets.take(budget, one.declaration).equals(budget) ? outcome(State.SUPERSEDED) : null;
        }
        if (one.mark == 0) {
            one.mark = site.mark();
            one.committedAtMs = host.nowMs();
        }
        if (!isSameCall(committed, one.declaration) && !isProven(one, host)) {
            return null;
        }
        if (site.isInForce(one.mark)) {
            return outcome(State.IN_FORCE).setNothingToWithdraw(committed.getFoundNothing());
        }
        // Only the leader gives up, since a follower may be the one that is cut off from the site.
        boolean hopeless = !site.canConfirm() || host.nowMs() - one.committedAtMs >= CONFIRM_MS;
        // A site that has not reported may hold something to withdraw that our ledger lacks.
        boolean foundNothing = committed.getFoundNothing() && !site.isUnreported();
        return host.isLeading() && hopeless ? outcome(State.PENDING).setNothingToWithdraw(foundNothing) : null;
    }

    /** Whether this ledger has all that was committed before the call came. If not, a leader sets about showing it. */
    private boolean isProven(Held one, SiteHost host) {
        if (!one.proven && !one.awaitsProof && host.isLeading()) {
            one.awaitsProof = true;
            host.afterProof(() -> {
                one.proven = true;
                settleAgain.run();
            });
        }
        return one.proven;
    }

    /** A call that was hedged to two controllers has its expiry worked out twice, so only its length is compared. */
    private static boolean isSame(Declaration committed, Declaration asked) {
        return committed.getSequence() == asked.getSequence()
                && committed.getBorrowed() == asked.getBorrowed()
                && committed.getWithdrawn() == asked.getWithdrawn()
                && committed.getLinkReading() == asked.getLinkReading()
                && committed.getKbps() == asked.getKbps()
                && (committed.getExpiresWallMs() == 0) == (asked.getExpiresWallMs() == 0)
                && (committed.getLastsMs() == asked.getLastsMs()
                        || committed.getLastsMs() == 0
                        || asked.getLastsMs() == 0);
    }

    /** Whether it is the very copy that was committed, and not an earlier call with the same figure. */
    private static boolean isSameCall(Declaration committed, Declaration asked) {
        return committed.getCall() == asked.getCall()
                && committed.getMadeWallMs() == asked.getMadeWallMs()
                && committed.getWho().equals(asked.getWho())
                && committed.getKbps() == asked.getKbps();
    }

    private static DeclarationOutcome.Builder outcome(State state) {
        return DeclarationOutcome.newBuilder().setState(state);
    }
}
