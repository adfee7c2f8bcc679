/*
 * A site's chain of records, for the spin model checker. tools/model/check runs it, and docs/internals/chain.md has the rules.
 *
 * One viewer watches on tier 0 to 2, and another has asked to join, which costs 1. The controllers are one log that forgets
 * nothing; replication.pml is about that. A step that was once sent may reach them at any time, or never. An agent that is dead,
 * paused or cut off is one that takes no steps, so a replaced owner goes on for as long as it likes. A link's cut may come at any
 * time, and the operator may once declare a budget of 1. An owner plans one record ahead, besides voids.
 * An early cut may go out behind one install that is under way, and any install may expire on its way.
 * Longer tails, priorities and clocks are left to the fuzzer.
 *
 * RECORDS, CLAIMS, RESTARTS, FALLBACKS and DECLARES bound how often those happen.
 */
#define AGENTS 2
#define STEPS (RECORDS + CLAIMS + FALLBACKS)
#define WINDOW 2
#ifdef BUG_DOES_NOT_LEAP
#define LEAP 1
#else
#define LEAP (WINDOW + 2)
#endif

/* A ledger is one number. The watcher has a tier and an assignment number, and the request has an outcome. */
#define JOINED 1
#define REFUSED 2
#define LEDGER(version, epoch, tier, number, outcome, revision) \
    ((version) << 14 | (epoch) << 11 | (tier) << 9 | (number) << 3 | (outcome) << 1 | (revision))
#define VERSION(l) ((l) >> 14)
#define EPOCH(l) ((l) >> 11 & 7)
#define TIER(l) ((l) >> 9 & 3)
#define NUMBER(l) ((l) >> 3 & 63)
#define OUTCOME(l) ((l) >> 1 & 3)
#define REVISION(l) ((l) & 1)
#define LOAD(l) (TIER(l) + (OUTCOME(l) == JOINED))
#define LIMIT(revision) (3 - 2 * (revision))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FIRST LEDGER(1, 1, 1, 1, 0, 0)

/* Every step that was sent. An opening has no parent. */
int step[STEPS];
byte parent[STEPS];
byte source[STEPS]; /* the newest version that went into it */
bit early[STEPS];
bit inTail[STEPS];
byte steps;

/* The controllers. */
int base = FIRST;
int logsEnd = FIRST;
byte endsSource = 1;
byte granted = 1;
byte firstVersion = 1;
bit declared;
bit inForce;
bit raiseWasStored;

/* The forwarder, and one disk that it has had. */
int table = FIRST;
int fallback;
byte fence = 1;
bit doubted;
bit wasJoined; /* it has delivered the request at some time */
bit lost; /* since the last opening, it has lost something that it had delivered */
int oldTable;
int oldFallback;
byte oldFence;

/* The agents. `sent` is on its way to the forwarder, and `behind` follows it. So many of them are `applied` but not confirmed. */
#define STANDING_BY 0
#define GRANTED 1
#define FENCED 2
#define OPENING 3
#define OWNING 4
byte role[AGENTS];
byte epoch[AGENTS];
byte next[AGENTS];
byte stored[AGENTS];
bit revision[AGENTS];
int delivered[AGENTS];
int planned[AGENTS];
int sent[AGENTS];
int behind[AGENTS];
byte applied[AGENTS];
bit broken[AGENTS]; /* an install was rejected, so only a void may follow */
bit own[AGENTS]; /* it delivered its copy itself, and has sent the forwarder nothing later */
int logBase[AGENTS];
int logEnd[AGENTS];
byte logSource[AGENTS];

/* What the viewers have heard. */
byte heardNumber = 1;
byte heardTier = 1;
byte answer;

byte records, claims, restarts, fallbacks;
hidden int i, sure, newest, uncut, tier, result, fate, fellBack, origin;
hidden byte unique, keepsHeard, keepsAnswer, keepsRefusal, followed, unraised, obeys;

#define SHOWN (fallback -> fallback : table)

inline propose(a, ledger, after, isEarly) {
    for (i : 0 .. steps - 1) {
        unique = VERSION(step[i]) != VERSION(ledger); assert(unique)
    }
    step[steps] = ledger; source[steps] = VERSION(ledger); parent[steps] = after; early[steps] = isEarly; steps++;
    planned[a] = ledger;
    next[a] = VERSION(ledger) + 1
}

#ifdef BUG_USES_A_VERSION_AGAIN
#define NEXT(a, on) (VERSION(on) + 1)
#else
#define NEXT(a, on) next[a]
#endif

/* Puts the watcher on `tier`. */
inline write(a, on, outcome, isEarly) {
    result = LEDGER(NEXT(a, on), epoch[a], tier, (tier == TIER(on) -> NUMBER(on) : NEXT(a, on)), outcome, revision[a]);
    records++; broken[a] = 0;
    propose(a, result, VERSION(on), isEarly)
}

inline hear(ledger) {
    if
    :: NUMBER(ledger) > heardNumber -> heardNumber = NUMBER(ledger); heardTier = TIER(ledger)
    :: else
    fi
}

/* A tenure ends with the forwarder's link, or when the agent learns that it has been replaced. */
inline standDown(a) {
#ifdef BUG_DROPS_WHAT_IT_SENT
    own[a] = own[a] || role[a] == OWNING;
#else
    own[a] = (own[a] || role[a] == OWNING) && !sent[a];
#endif
    role[a] = STANDING_BY; sent[a] = 0; behind[a] = 0; applied[a] = 0; broken[a] = 0; planned[a] = 0;
    logBase[a] = 0; logEnd[a] = 0; logSource[a] = 0; next[a] = 0; stored[a] = 0
}

#define IS_NEWEST(ledger) (EPOCH(ledger) == granted)

inline deliver(ledger, opens) {
    keepsAnswer = answer != JOINED || OUTCOME(ledger) == JOINED;
    keepsRefusal = answer != REFUSED || OUTCOME(ledger) != JOINED;
    followed = TIER(ledger) == heardTier || NUMBER(ledger) > heardNumber;
    unraised = TIER(ledger) <= TIER(SHOWN) || lost || !(opens || fallback) || (doubted && !fallback && raiseWasStored);
    obeys = !inForce || LOAD(ledger) <= LIMIT(1);
    assert(keepsAnswer); assert(keepsRefusal); assert(unraised); assert(obeys);
    assert(followed || !IS_NEWEST(ledger));
    lost = lost && !opens; wasJoined = wasJoined || OUTCOME(ledger) == JOINED;
    table = ledger; fallback = 0; fence = EPOCH(ledger); doubted = 0
}

inline tell(outcome) {
    keepsRefusal = outcome != REFUSED || !wasJoined; assert(keepsRefusal);
    answer = outcome
}

inline open(a) {
    /* The copy is the table if the forwarder has less. */
    if
    :: VERSION(delivered[a]) > VERSION(table) -> sure = delivered[a]; result = own[a]; i = VERSION(sure)
    :: else -> sure = SHOWN; result = !doubted || (own[a] && table == delivered[a]); i = VERSION(table)
    fi;
    newest = sure;
#if defined(BUG_TRUSTS_THE_TABLE)
    result = 1;
#elif !defined(BUG_IGNORES_THE_LOGS_EPOCH)
    result = result && EPOCH(sure) == EPOCH(logEnd[a]);
#endif
    fellBack = VERSION(sure) > i;
#ifdef BUG_DROPS_THE_TAIL_UNDER_A_FALLBACK
    result = result || (fellBack && EPOCH(sure) == EPOCH(logEnd[a]));
#elif defined(BUG_ROLLS_OVER_A_FALLBACK)
    fellBack = 0;
#endif
    newest = (!result && VERSION(logEnd[a]) > i -> logEnd[a] : sure);
    tier = TIER(newest);
#if defined(BUG_TAKES_A_RAISE_BACK)
    tier = MIN(tier, TIER(sure));
#elif defined(BUG_ROLLS_AN_OPENING_OVER_A_CUT)
    tier = (fellBack && EPOCH(sure) == EPOCH(newest) -> MIN(tier, TIER(sure)) : tier);
#else
    tier = (VERSION(logBase[a]) <= i && (fellBack || i > logSource[a]) -> MIN(tier, TIER(sure)) : tier);
#endif
    keepsHeard = (heardNumber != NUMBER(logEnd[a]) && (heardNumber != logSource[a] || tier == TIER(logEnd[a]))) ||
        MAX(VERSION(sure), VERSION(logBase[a])) > heardNumber || tier >= heardTier;
    assert(keepsHeard);
    fate = OUTCOME(newest);
    tier = MIN(tier, LIMIT(revision[a]) - (fate == JOINED));
#ifdef BUG_KEEPS_OLD_NUMBERS
    result = LEDGER(next[a], epoch[a], tier, (tier == TIER(SHOWN) -> NUMBER(SHOWN) : next[a]), fate, revision[a]);
#else
    result = LEDGER(next[a], epoch[a], tier, next[a], fate, revision[a]);
#endif
    origin = MAX(i, (newest == logEnd[a] -> logSource[a] : 0));
    propose(a, result, 0, 0);
#ifdef BUG_FORGETS_THE_SOURCE
    source[steps - 1] = 0;
#else
    source[steps - 1] = origin;
#endif
    role[a] = OPENING
}

#define MAY_WRITE(a) (role[a] == OWNING && records < RECORDS && next[a] - stored[a] <= WINDOW)
#define FITS(a, ledger) (LOAD(ledger) <= LIMIT(revision[a]))
#define FITTED(a, ledger) MIN(TIER(ledger), LIMIT(revision[a]) - (OUTCOME(ledger) == JOINED))
#define IS_IDLE(a) (!sent[a])
#define HAS_TAIL(a) (planned[a] != delivered[a])
#ifdef BUG_VOIDS_WHAT_WAS_SENT
#define LAST_SENT(a) delivered[a]
#else
#define LAST_SENT(a) (behind[a] -> behind[a] : (sent[a] -> sent[a] : delivered[a]))
#endif
#ifdef BUG_CUTS_THE_TAIL
#define CUT_FROM(a) planned[a]
#else
#define CUT_FROM(a) LAST_SENT(a)
#endif
#ifdef BUG_OPENS_UNSTORED
#define IS_STORED(a) (role[a] == OPENING || stored[a] >= VERSION(planned[a]))
#else
#define IS_STORED(a) (stored[a] >= VERSION(planned[a]))
#endif
#ifdef BUG_READS_BEFORE_THE_FENCE
#define FENCE(a) skip
#else
#define FENCE(a) fence = epoch[a]
#endif
#ifdef BUG_FALLS_BACK_UNDER_ANY_FENCE
#define MAY_FALL_BACK(a) 1
#else
#define MAY_FALL_BACK(a) (fence <= EPOCH(table) || (role[a] != STANDING_BY && role[a] != GRANTED && fence == epoch[a]))
#endif
/* After a restart, every agent must first have handed back all that it may have told. */
#define IS_TRUSTED (!doubted || (MAX(MAX(VERSION(delivered[0]), VERSION(delivered[1])), heardNumber) <= VERSION(table)))
#ifdef BUG_INSTALLS_OVER_A_FALLBACK
#define FOLLOWS(a) (table == delivered[a] && VERSION(sent[a]) > VERSION(fallback) && NUMBER(sent[a]) > VERSION(fallback))
#else
#define FOLLOWS(a) 0
#endif
#ifdef BUG_REFILLS_WITH_ITS_TAIL
#define REFILL(a) (planned[a] -> planned[a] : delivered[a])
#else
#define REFILL(a) delivered[a]
#endif

#define AGENT(a) \
    /* Claiming and opening. */ \
    :: d_step { role[a] == STANDING_BY && claims < CLAIMS -> claims++; granted++; epoch[a] = granted; \
            firstVersion = MAX(MAX(VERSION(logsEnd), firstVersion), MAX(VERSION(SHOWN), VERSION(delivered[a]))) + LEAP; \
            next[a] = firstVersion; logBase[a] = base; logEnd[a] = logsEnd; logSource[a] = endsSource; \
            revision[a] = declared; role[a] = GRANTED } \
    :: d_step { role[a] == GRANTED && epoch[a] >= fence -> FENCE(a); open(a) } \
    :: d_step { role[a] == FENCED -> open(a) } \
    /* Planning: the request, a raise, a void and an early cut. */ \
    :: d_step { MAY_WRITE(a) && !HAS_TAIL(a) && !answer && !OUTCOME(planned[a]) && LOAD(planned[a]) < LIMIT(revision[a]) -> \
            tier = TIER(planned[a]); write(a, planned[a], JOINED, 0) } \
    :: d_step { MAY_WRITE(a) && !HAS_TAIL(a) && !answer && !OUTCOME(planned[a]) && FITS(a, planned[a]) -> \
            tier = TIER(planned[a]); write(a, planned[a], REFUSED, 0) } \
    :: d_step { MAY_WRITE(a) && !HAS_TAIL(a) && TIER(planned[a]) < 2 && LOAD(planned[a]) < LIMIT(revision[a]) -> \
            tier = TIER(planned[a]) + 1; write(a, planned[a], OUTCOME(planned[a]), 0) } \
    :: d_step { MAY_WRITE(a) && (planned[a] != LAST_SENT(a) || revision[a] > REVISION(LAST_SENT(a))) -> \
            uncut = LAST_SENT(a); tier = FITTED(a, uncut); write(a, uncut, OUTCOME(uncut), 0) } \
    :: d_step { MAY_WRITE(a) && !behind[a] && TIER(CUT_FROM(a)) > 0 -> \
            uncut = CUT_FROM(a); tier = MIN(TIER(uncut) - 1, FITTED(a, uncut)); write(a, uncut, OUTCOME(uncut), 1); \
            behind[a] = (sent[a] -> planned[a] : 0); sent[a] = (sent[a] -> sent[a] : planned[a]) } \
    /* What the controllers say. */ \
    :: d_step { role[a] >= OPENING && epoch[a] == granted && EPOCH(logsEnd) == granted && stored[a] < VERSION(logsEnd) -> \
            stored[a] = VERSION(logsEnd) } \
    :: d_step { revision[a] < declared -> revision[a] = 1 } \
    :: d_step { role[a] == OWNING && epoch[a] == granted && VERSION(delivered[a]) > VERSION(base) -> \
            for (i : 0 .. steps - 1) { \
                if \
                :: inTail[i] && VERSION(step[i]) == VERSION(delivered[a]) -> \
                    unique = step[i] == delivered[a]; assert(unique); base = step[i]; inForce = REVISION(base) \
                :: else \
                fi \
            } \
            for (i : 0 .. steps - 1) { inTail[i] = inTail[i] && VERSION(step[i]) > VERSION(base) }; skip } \
    /* Installing. */ \
    :: d_step { role[a] >= OPENING && IS_IDLE(a) && !broken[a] && HAS_TAIL(a) && IS_STORED(a) && FITS(a, planned[a]) -> sent[a] = planned[a] } \
    :: d_step { sent[a] && !applied[a] && epoch[a] >= fence && VERSION(sent[a]) > VERSION(SHOWN) \
            && (role[a] == OPENING || (table == delivered[a] && !fallback) || FOLLOWS(a)) -> \
            deliver(sent[a], (role[a] == OPENING)); applied[a] = 1 } \
    :: d_step { behind[a] && applied[a] == 1 && epoch[a] >= fence && table == sent[a] && !fallback -> \
            deliver(behind[a], 0); applied[a] = 2 } \
    :: d_step { role[a] == OWNING && sent[a] && !applied[a] -> sent[a] = 0; behind[a] = 0; broken[a] = 1 } \
    :: d_step { applied[a] -> delivered[a] = sent[a]; sent[a] = behind[a]; behind[a] = 0; applied[a]--; role[a] = OWNING; own[a] = 0; \
            logBase[a] = 0; logEnd[a] = 0; logSource[a] = 0 } \
    :: d_step { role[a] != STANDING_BY -> standDown(a) } \
    /* Telling. A successor may also refuse what its opening does not hold. */ \
    :: d_step { role[a] == OWNING && NUMBER(delivered[a]) > heardNumber -> hear(delivered[a]) } \
    :: d_step { role[a] == OWNING && !answer && OUTCOME(delivered[a]) -> tell(OUTCOME(delivered[a])) } \
    :: d_step { MAY_REFUSE(a) && !answer && !OUTCOME(delivered[a]) -> tell(REFUSED) } \
    /* Without owning the site: following, refilling and falling back. */ \
    :: d_step { role[a] <= GRANTED && VERSION(table) > VERSION(delivered[a]) -> delivered[a] = table; own[a] = 0 } \
    :: d_step { role[a] <= GRANTED && VERSION(REFILL(a)) > VERSION(table) && fence <= EPOCH(delivered[a]) -> \
            keepsRefusal = answer != REFUSED || OUTCOME(REFILL(a)) != JOINED; assert(keepsRefusal); \
            table = REFILL(a); fallback = 0; fence = EPOCH(table); doubted = REFILL_IS_DOUBTED(a) } \
    :: d_step { role[a] != OWNING && IS_IDLE(a) && fallbacks < FALLBACKS && IS_TRUSTED && !fallback && TIER(table) > 0 \
            && MAY_FALL_BACK(a) -> fallbacks++; \
            fallback = LEDGER(VERSION(table) + 1, EPOCH(table), 0, VERSION(table) + 1, OUTCOME(table), REVISION(table)); \
            hear(fallback); role[a] = (role[a] == OPENING -> FENCED : role[a]) }

/* The request is the newest owner's, and has not been in a record of its own. */
#define UNPLANNED(a) (next[a] == VERSION(delivered[a]) + 1 && VERSION(delivered[a]) == firstVersion)
#ifdef BUG_REFUSES_A_VOIDED_REQUEST
#define MAY_REFUSE(a) (role[a] == OWNING && epoch[a] == granted && !OUTCOME(planned[a]))
#else
#define MAY_REFUSE(a) (role[a] == OWNING && epoch[a] == granted && UNPLANNED(a))
#endif
#ifdef BUG_IGNORES_THE_LOGS_EPOCH
#define REFILL_IS_DOUBTED(a) (!own[a])
#else
#define REFILL_IS_DOUBTED(a) 1
#endif

#ifdef BUG_STORES_ABOVE_THE_DECLARED
#define WITHIN(n) 1
#else
#define WITHIN(n) (early[n] || LOAD(step[n]) <= LIMIT(declared))
#endif

inline store(n) {
    result = parent[n] == 0 || parent[n] == VERSION(base);
    for (i : 0 .. steps - 1) { result = result || (inTail[i] && VERSION(step[i]) == parent[n]) }
    if
    :: result ->
        obeys = early[n] || LOAD(step[n]) <= LIMIT(declared); assert(obeys);
        raiseWasStored = raiseWasStored || (parent[n] && TIER(step[n]) > TIER(logsEnd));
        /* The append of an owner's record also says that its opening was delivered. */
        for (i : 0 .. steps - 1) {
            base = (inTail[i] && parent[n] && !parent[i] -> step[i] : base);
            inTail[i] = inTail[i] && parent[i] && VERSION(step[i]) <= parent[n]
        }
        inTail[n] = 1; logsEnd = step[n]; endsSource = source[n]
    :: else
    fi
}

#define STORE(n) \
    :: d_step { n < steps && EPOCH(step[n % STEPS]) == granted && VERSION(step[n % STEPS]) > VERSION(logsEnd) && WITHIN(n % STEPS) -> \
            store(n % STEPS) }

inline restart(newTable, newFallback, newFence) {
    restarts++;
    lost = lost || newTable != table || newFallback != fallback;
    table = newTable; fallback = newFallback; fence = newFence; doubted = 1;
#ifdef BUG_REFILLS_WITH_ITS_TAIL
    role[0] = STANDING_BY; sent[0] = 0; behind[0] = 0; applied[0] = 0;
#else
    standDown(0);
#endif
    standDown(1)
}

init {
    d_step {
        role[0] = OWNING; epoch[0] = 1; next[0] = 2; stored[0] = 1;
        delivered[0] = FIRST; planned[0] = FIRST
    }
end:
    do
    AGENT(0)
    AGENT(1)
    STORE(0) STORE(1) STORE(2) STORE(3) STORE(4) STORE(5)
    :: d_step { declared < DECLARES -> declared = 1 }
    /* The old disk is empty until it is copied. */
    :: d_step { restarts < RESTARTS && !oldTable -> oldTable = table; oldFallback = fallback; oldFence = fence }
    :: d_step { restarts < RESTARTS -> restart(oldTable, oldFallback, oldFence) }
    od
}
