package tv.tiercast.controller.site;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.ledger.SourceQuota;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * A site's declarations that await an answer. Every replica holds them, so a new leader has them from its
 * first turn. Answers rest on the committed revision and the site's own word. Any replica may confirm the very copy that
 * it sees committed. So it may with a refusal, which is committed too. A repeat may rest on a revision that is out of date, and takes a leader that has proved itself.
 */
final class HeldDeclarations {
    /** How long a committed declaration waits for a connected site before it is called pending. */
    private static final long CONFIRM_MS = 1000;

    private static final long HOLD_MS = 3000;
    private static final long CLOCK_SLACK_MS = 1000;
    private static final int MAX_HELD = Budgets.MAX_REFUSALS;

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
        long revision;
        final long firstHeardMs;

        /** Its caller sent it no earlier than this. */
        long sentFromMs = Long.MAX_VALUE;

        Held(long call, Declare.Item item, Declaration declaration, long nowMs) {
            this.firstHeardMs = nowMs;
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
            sentFromMs = item.getAgeMs() == 0 ? sentFromMs : Math.min(sentFromMs, nowMs - item.getAgeMs());
            awaitsProof = false;
        }
    }

    private final List<Held> held = new ArrayList<>();

    /** By source, the last that this replica has seen committed. */
    private final Map<String, Held> taken = new HashMap<>();

    private final SiteRevisions site;
    private final SiteHost host;

    HeldDeclarations(SiteRevisions site, SiteHost host) {
        this.site = site;
        this.host = host;
    }

    void hold(int caller, long call, Declare.Item item) {
        long nowMs = host.nowMs();
        for (Held other : held) {
            if (other.call == call && other.position == item.getPosition()) {
                other.onHeard(caller, item, nowMs);
                return;
            }
        }
        if (held.size() < MAX_HELD) {
            Held added = new Held(call, item, timed(item.getDeclaration().getDeclaration()), nowMs);
            added.onHeard(caller, item, nowMs);
            held.add(added);
        }
    }

    /** The controller that took the call may have had a slow clock. Of the replicas' figures, the leader's is committed. */
    private Declaration timed(Declaration asked) {
        if (asked.getLastsMs() == 0 || asked.hasStart()) {
            return asked;
        }
        long endMs = host.node().clock().latestMs() + asked.getLastsMs();
        if (endMs - Math.max(asked.getExpiresWallMs(), asked.getOverdueWallMs()) <= CLOCK_SLACK_MS) {
            return asked;
        }
        Declaration.Builder later = asked.toBuilder();
        return (asked.getOverdueWallMs() == 0 ? later.setExpiresWallMs(endMs) : later.setOverdueWallMs(endMs)).build();
    }

    List<Declaration> all() {
        return held.isEmpty() ? List.of() : Lists.transform(held, one -> one.declaration);
    }

    /** The very same budget if it already has them all. */
    Budget addTo(Budget budget) {
        Budget next = budget;
        for (int i = 0; i < held.size(); i++) {
            next = Budgets.takeOrRefuse(next, held.get(i).declaration);
        }
        return next;
    }

    /** Answers those whose outcome is now known, and forgets those that nobody waits for any more. */
    void settle() {
        if (held.isEmpty()) {
            return;
        }
        held.removeIf(one -> {
            DeclarationOutcome.Builder outcome = judge(one);
            Declaration newest = Budgets.find(site.committed(), one.declaration.getSource());
            boolean mayPredate = newest != null && one.sentFromMs < madeByMs(newest);
            // A follower may have heard the newest only after its answer, and would then doubt a plain caller.
            if (outcome == null || (mayPredate && outcome.getState() == State.SUPERSEDED && !host.isLeading())) {
                return host.nowMs() - one.heardAtMs > HOLD_MS;
            }
            Declaration replaced = site.history().replacedBy(one.declaration.getSource());
            if (replaced != null && one.revision != 0) {
                outcome.setReplaced(replaced);
            }

            if (one.unnumbered && newest != null) {
                outcome.setNewest(newest).setTookEffect(one.revision != 0 || isSameCall(newest, one.declaration));
                outcome.setMayPredateNewest(mayPredate);
            }
            site.describe(outcome, one.revision, LinkSources.linkOf(one.declaration));
            DeclareAnswers.Item.Builder answer = DeclareAnswers.Item.newBuilder()
                    .setCall(one.call)
                    .setPosition(one.position)
                    .setOutcome(outcome);
            one.origin.ifPresent(answer::setOrigin);
            host.answer(one.caller, answer.build());
            return true;
        });
    }

    private DeclarationOutcome.@Nullable Builder judge(Held one) {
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
        if (one.revision == 0) {
            one.revision = site.revision();
            one.committedAtMs = host.nowMs();
            if (isSameCall(committed, one.declaration)) {
                taken.keySet().removeIf(source -> Budgets.find(budget, source) == null);
                taken.merge(
                        committed.getSource(),
                        one,
                        (known, copy) -> isSameCall(known.declaration, committed) ? known : copy);
            }
        }
        if (!isSameCall(committed, one.declaration) && !isProven(one)) {
            return null;
        }
        if (site.isInForce(one.revision)) {
            return outcome(State.IN_FORCE).setNothingToWithdraw(committed.getFoundNothing());
        }
        // Only the leader gives up, since a follower may be the one that is cut off from the site.
        boolean hopeless = !site.canConfirm() || host.nowMs() - one.committedAtMs >= CONFIRM_MS;
        // A site that has not reported may hold something to withdraw that our log lacks.
        boolean foundNothing = committed.getFoundNothing() && !site.isUnreported();
        return host.isLeading() && hopeless ? outcome(State.PENDING).setNothingToWithdraw(foundNothing) : null;
    }

    /**
     * When a committed call came, on this replica's clock. At the leader that is before its answer, so a caller that has waited for the
     * answer is never in doubt. A replica that did not hear it has only the time of day to go by.
     */
    private long madeByMs(Declaration committed) {
        Held heard = taken.get(committed.getSource());
        if (heard != null && isSameCall(heard.declaration, committed)) {
            return heard.firstHeardMs;
        }
        return host.nowMs()
                - Math.max(0, host.node().clock().likeliestMs() - committed.getMadeWallMs())
                - CLOCK_SLACK_MS;
    }

    /** Whether this replica has all that was committed before the call came. If not, a leader sets about showing it. */
    private boolean isProven(Held one) {
        if (!one.proven && !one.awaitsProof && host.isLeading()) {
            one.awaitsProof = true;
            host.afterProof(() -> {
                one.proven = true;
                settle();
            });
        }
        return one.proven;
    }

    /** A call that was hedged to two controllers has its expiry worked out twice, so only its length is compared. */
    private static boolean isSame(Declaration committed, Declaration asked) {
        return committed.getSequence() == asked.getSequence()
                && committed.getBorrowed() == asked.getBorrowed()
                && PlannedBudgets.isOver(committed) == PlannedBudgets.isOver(asked)
                && committed.getLinkReading() == asked.getLinkReading()
                && committed.getMaintenance() == asked.getMaintenance()
                && committed.getNote().equals(asked.getNote())
                && committed.getStart().getWallMs() == asked.getStart().getWallMs()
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
