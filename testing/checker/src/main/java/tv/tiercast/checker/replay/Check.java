package tv.tiercast.checker.replay;

import java.util.Locale;

/** One thing that a rule judges. Cases are counted for each, since a check that has met none proves nothing. */
public enum Check {
    NUMBERING(Promise.DURABLE),
    TELLING(Promise.DURABLE),
    FINAL_LEDGER(Promise.DURABLE),
    LOST_TABLE(Promise.DURABLE),
    FALLBACK(Promise.DURABLE),
    EARLY_CUT(Promise.DURABLE),
    EARLY_CUT_STORED(Promise.DURABLE),
    STORED_FIRST(Promise.DURABLE),
    SAMPLED_LEDGER(Promise.DURABLE),
    PARENT(Promise.DURABLE),
    VOID(Promise.DURABLE),
    RENUMBERING(Promise.DURABLE),

    LOAD(Promise.BUDGET),
    CHARGED_LOAD(Promise.BUDGET),
    COUNTERS(Promise.BUDGET),
    SAVED_BUDGET(Promise.BUDGET),
    SETTLED_BUDGET(Promise.BUDGET),
    RETURNED_BUDGET(Promise.BUDGET),
    PENDING_DECLARATION(Promise.BUDGET),
    RISE_UNDER_A_READING(Promise.BUDGET),

    LOAD_OF_A_BRANCH(Promise.BUDGET),
    HANDOFF(Promise.HANDOFF),
    HANDOFF_ON_A_BRANCH(Promise.HANDOFF),

    ADMISSION(Promise.NEVER_DROPPED),

    ENTITLEMENT(Promise.NEVER_DROPPED),
    STOP(Promise.DURABLE),
    UNAVAILABLE_TIER(Promise.NEVER_DROPPED),
    ENCODERS(Promise.NEVER_DROPPED),
    PARKING_WITHOUT_A_CUT(Promise.NEVER_DROPPED),
    LOWERING(Promise.PRIORITY),
    LOWERING_BY_FALLBACK(Promise.PRIORITY),
    LOWERING_BY_CUT(Promise.PRIORITY),
    LOWERING_ON_A_BRANCH(Promise.PRIORITY),
    OPENING(Promise.PRIORITY),
    ENDED_CUT(Promise.PRIORITY),
    REFUSAL(Promise.PRIORITY),
    ROOM_OF_THE_REFUSED(Promise.PRIORITY),
    ROOM_OF_THE_WAITING(Promise.PRIORITY),
    ORDER_OF_REQUESTS(Promise.PRIORITY),
    WAIT(Promise.PRIORITY),
    STEADY_STATE(Promise.PRIORITY),
    FAVOURED_CHANNELS(Promise.PRIORITY),
    OWED_RESERVE(Promise.PRIORITY),

    PLANNED_MOVE(Promise.FRESH),
    DELIVERED_MOVE(Promise.FRESH),
    RAISE_ON_A_LINE(Promise.FRESH),
    LOAD_OF_A_PORT(Promise.BUDGET),
    REFILL(Promise.FRESH),
    UNMEASURED_OPENING(Promise.FRESH),
    INFERRED_READING(Promise.FRESH),

    STANDSTILL(Promise.CUT_OFF),
    ANSWER_WHILE_CUT_OFF(Promise.CUT_OFF),
    LEASE(Promise.CUT_OFF);

    private final Promise promise;

    Check(Promise promise) {
        this.promise = promise;
    }

    public Promise promise() {
        return promise;
    }

    /** Such as {@code priority.refusal}. */
    public String key() {
        return promise.key() + "." + name().toLowerCase(Locale.ROOT);
    }
}
