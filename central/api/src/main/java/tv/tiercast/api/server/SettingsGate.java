package tv.tiercast.api.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.service.ApiException;
import tv.tiercast.api.service.Backend;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.keys.Revocation;

/**
 * Every call passes here, so that no answer rests on settings that may be old. A controller's copy counts once the leading
 * keeper has confirmed it, after the call came.
 */
final class SettingsGate {
    /** What a call needs of the settings. */
    enum Need {
        /** Confirmed settings, or it is answered 503. */
        CONFIRMED,
        /** It waits briefly for confirmed ones, and is otherwise marked stale. A refusal needs them. */
        PREFERRED,
        /** It waits for nothing, but a refusal needs confirmed ones. */
        FOR_REFUSALS,
        /** As {@link #PREFERRED}, but its refusals stand too: it is the way out of a lost quorum. */
        RESCUE,
        /** It tells only of this controller. */
        NOTHING
    }

    private static final long PATIENCE_MS = 5_000;
    private static final long BRIEF_MS = 1_000;

    /** Strangers share their confirmations, so that a flood of wrong tokens costs few commits. */
    private static final long STRANGERS_MS = 20;

    private final Backend backend;
    private final Supplier<Identity> own;
    private volatile boolean revoked;

    SettingsGate(Backend backend, Supplier<Identity> own) {
        this.backend = backend;
        this.own = own;
    }

    /** The call may be made twice, if the first time it was refused and so changed nothing. */
    <A extends Message> A answer(Need need, Supplier<A> call) {
        if (need == Need.CONFIRMED) {
            requireConfirmed("");
        }
        if (need == Need.CONFIRMED
                || need == Need.NOTHING
                || (need != Need.FOR_REFUSALS && backend.confirm(BRIEF_MS))) {
            return call.get();
        }
        long configVersion = backend.configVersion();
        A answer;
        try {
            answer = call.get();
        } catch (ApiException | BadInputException e) {
            if (need == Need.RESCUE || (e instanceof ApiException failure && failure.status() >= 500)) {
                throw e;
            }
            requireConfirmed(". By its own copy, " + e.getMessage());
            return call.get();
        }
        if (answer instanceof BudgetAnswer budgets
                && budgets.getSitesList().stream().anyMatch(SettingsGate::isRefused)) {
            if (budgets.getSitesList().stream().allMatch(SettingsGate::isRefused)) {
                requireConfirmed(". By its own copy, " + budgets.getSites(0).getError());
                return backend.configVersion() == configVersion ? answer : call.get();
            }
            if (!backend.confirm(PATIENCE_MS) || backend.configVersion() != configVersion) {
                answer = Endpoint.build(answer, withoutRefusals(budgets));
            }
        }
        return need == Need.FOR_REFUSALS ? answer : Staleness.marked(answer);
    }

    /** A token that is not known here may just be new. */
    void confirmForStranger() {
        long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        Uninterruptibles.sleepUninterruptibly(STRANGERS_MS - Math.floorMod(nowMs, STRANGERS_MS), TimeUnit.MILLISECONDS);
        requireConfirmed(". Its own copy lacks this token");
    }

    /** A controller that the others have shut out hears of no later change, so it must not go on with the tokens it has. */
    void requireOwnCertificate() {
        if (revoked && lookForRevocation()) {
            throw ApiException.unanswerable("the certificate of controller " + backend.id()
                    + " is revoked; give it one from 'tiercast keys renew'");
        }
    }

    /** Call it every few seconds. */
    boolean lookForRevocation() {
        Identity certificate = own.get();
        revoked = backend.enforcedRevocations().stream()
                .map(Revocation::parse)
                .anyMatch(revocation -> revocation.covers(certificate));
        return revoked;
    }

    private void requireConfirmed(String more) {
        if (!backend.confirm(PATIENCE_MS)) {
            throw ApiException.unanswerable("controller " + backend.id()
                    + " has no quorum to confirm the cluster's settings, so nothing was changed" + more);
        }
    }

    private static boolean isRefused(BudgetOutcome site) {
        return site.hasSite() && site.getState() == BudgetOutcome.State.REFUSED;
    }

    /** The other sites' cuts have been made, so the call is not made again here. Its caller may repeat it. */
    private static BudgetAnswer.Builder withoutRefusals(BudgetAnswer answer) {
        BudgetAnswer.Builder doubted = answer.toBuilder();
        doubted.getSitesBuilderList().stream()
                .filter(site -> isRefused(site.build()))
                .forEach(site -> site.setState(BudgetOutcome.State.UNKNOWN)
                        .setError("by settings that may be old, " + site.getError()));
        return doubted;
    }
}
