/*
 * One shard's succession, start-up rule, pledges and change of members, for the spin model checker.
 * tools/model/check runs it. docs/internals/replication.md says what it shows and what it leaves out.
 *
 * A step is one replica acting, or one message and its answer. A replica that is down, paused or cut off is one that
 * takes no steps. Any voter may stand at any time, which covers whatever the reports of vacancies could decide.
 * All entries ever proposed form a tree, and a log is named by its last entry.
 */

/*
 * Bounds, given with -D: ELECTIONS, PROPOSALS, RESTARTS, PLEDGES, and MOVE (1: replica 3 takes the place of 2).
 * Switches, each of which adds states:
 *   AGAIN     a replica that stays behind its floor asks everyone again
 *   UNDO      the move may be undone
 *   GONE      replicas 2 and 3 may be declared gone; disks are then trusted, so none is old
 *   FLIGHT    one append, and then its acknowledgement, may be on its way for any time
 *   LOADING   a replica builds its state after a start or a snapshot, and meanwhile takes every step but proposing and saving
 *   PROGRESS  from every state, the end of all faults must let a leader be elected
 */
#define N (3 + MOVE)
#define ENTRIES (2 + ELECTIONS + PROPOSALS + 2 * MOVE + 1)
#define LEAVER 2
#define NEWCOMER 3
#define NOBODY 7
#define FOUNDERS 7
#define EVERYONE ((1 << N) - 1)

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

/* Those that take no more steps and are no longer asked: declared gone, or dropped at the end of a move. */
byte out;
#define BYSTANDERS 3
#if defined(BUG_WAITS_FOR_THE_GONE)
#define DECIDE_ALONE(set, voters) false
#elif defined(BUG_ANY_TWO_BESIDE_A_GONE_ONE)
#define DECIDE_ALONE(set, voters) ((voters) == EVERYONE && out != 0 && COUNT(set) >= 2)
#else
#define DECIDE_ALONE(set, voters) (MOVE && (voters) == EVERYONE && out == EVERYONE - BYSTANDERS && ((set) & BYSTANDERS) == BYSTANDERS)
#endif
#define IS_QUORUM(set, voters) (IS_MAJORITY(set, voters) || DECIDE_ALONE(set, voters))

/* Entry 0 stands for an empty disk, and entry 1 for the founders' snapshot. */
typedef Entry {
    byte term;
    byte path; /* the set of it and all before it */
    byte voters;
    byte copies /* those that its leader has counted */
};
Entry entry[ENTRIES];
byte entries = 2;
byte committed = 1;
#define BEHIND(e, f) (entry[e].term < entry[f].term || (entry[e].term == entry[f].term && e < f))
#define LATER(e, f) (BEHIND(e, f) -> f : e)

typedef Pledge {
    byte holder;
    byte giver;
    byte absent;
    byte demanded; /* the giver's last entry or floor, and its term, when it gave the pledge */
    byte term;
    bit wasHeld;
    bit wasStruck  /* and the release may still be on its way */
};
Pledge pledge[2];
byte pledges;

#define STARTING 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3
typedef Replica {
    unsigned role : 2;
    unsigned term : 3;
    unsigned last : 3;
    unsigned synced : 3;
    unsigned floor : 3;
    unsigned heard : 4;      /* those that have answered, or voted for it */
    unsigned asked : 2;      /* sets of pledges */
    unsigned held : 2;
    unsigned given : 2;
    unsigned hearsay : 2;    /* of those, the ones that it has only from a holder that was starting */
    unsigned reminded : 2;   /* while starting: what the answers have said */
    unsigned confirmed : 2;
    unsigned excused : 4;
    unsigned heardAgain : 4; /* while it asks again: who has answered, and the floor that they give */
    unsigned nextFloor : 3;
    bit vouchedAgain;
    bit loading;
    bit hollow;              /* its snapshot was taken from a state that was not built, and so lacks entries */
    bit mayHaveVoted;
    bit vouchedFor;
    bit mayChange            /* it has committed its last change of members, in its own term */
};
Replica r[N];
byte spoiled = NOBODY; /* the one replica that has had a bad disk, and does not yet have all that is committed */
byte elections, won, proposals, restarts;
bit undone;
byte termsLed;
hidden byte i, j, k, votes, electable;

#define UNSENT 0
#define APPENDING 1
#define ACKNOWLEDGING 2
#define DELIVERED 3
typedef Flight {
    unsigned stage : 2;
    unsigned from : 2;
    unsigned to : 2;
    unsigned term : 3;
    unsigned last : 3
};
Flight flight;
#define IS_IN_FLIGHT (flight.stage == APPENDING || flight.stage == ACKNOWLEDGING)

inline endFlight() {
    flight.stage = DELIVERED;
    flight.from = 0;
    flight.to = 0;
    flight.term = 0;
    flight.last = 0
}

#define VOTERS(n) entry[r[n].last].voters
#define SHUNS(set, m) ((HAS(set, 0) && pledge[0].absent == m) || (HAS(set, 1) && pledge[1].absent == m))
#define BEARS_OUT(n) (r[n].given & ~r[n].hearsay)
#define IGNORES(n, m) SHUNS(r[n].asked | r[n].given, m)
#define MAY_VOTE_FOR(n, e) ((r[n].last != 0 || r[n].vouchedFor) && !BEHIND(e, r[n].floor))
#define LISTENS(n, m) (n != m && !HAS(out, n) && r[n].role != STARTING && !IGNORES(n, m))

/* What must always hold: no later leader lacks a committed entry. `lead` adds that no term has two leaders. */
inline check() {
    for (i : 2 .. entries - 1) {
        assert(entry[i].term <= entry[committed].term || HAS(entry[i].path, committed))
    };
    skip /* spin lets no loop end an indivisible step */
}

/* This, like every zeroing of what is no longer read, keeps the number of states down. */
inline forgetCopies(n) {
    for (i : 2 .. entries - 1) {
        entry[i].copies = (r[n].role == LEADER && entry[i].term == r[n].term -> 0 : entry[i].copies)
    }
}

inline stopAsking(n) {
    r[n].heardAgain = 0;
    r[n].nextFloor = 0;
    r[n].vouchedAgain = 0;
    r[n].excused = 0
}

inline follow(n, newTerm) {
    forgetCopies(n);
    r[n].term = newTerm;
    r[n].role = FOLLOWER;
    r[n].heard = 0;
    r[n].mayChange = 0
}

inline propose(n, newVoters) {
    entry[entries].term = r[n].term;
    entry[entries].path = entry[r[n].last].path | BIT(entries);
    entry[entries].voters = newVoters;
    r[n].last = entries;
    entries++;
    check()
}

inline lead(n) {
    assert(!HAS(termsLed, r[n].term));
    termsLed = termsLed | BIT(r[n].term);
    won++;
    r[n].role = LEADER;
    r[n].heard = 0;
    propose(n, VOTERS(n))
}

#ifdef BUG_TWO_OF_FOUR
#define COMMITS(copies, voters) (COUNT((copies) & (voters)) >= 2)
#else
#define COMMITS(copies, voters) IS_QUORUM(copies, voters)
#endif

/* The leader counts one more copy of its log, as far as an entry. */
inline count(who, copy, upTo) {
    for (i : 2 .. entries - 1) {
        if
        :: entry[i].term == r[who].term && i <= upTo ->
            entry[i].copies = entry[i].copies | BIT(copy);
            if
            :: COMMITS(entry[i].copies, VOTERS(who)) ->
                assert(HAS(entry[i].path, committed) || HAS(entry[committed].path, i));
                committed = LATER(committed, i);
                r[who].mayChange = MOVE && (r[who].mayChange || entry[i].voters == VOTERS(who))
            :: else
            fi
        :: else
        fi
    };
    check()
}

inline sync(n) {
    r[n].synced = r[n].last
}

inline noteCaughtUp(n) {
    if
    :: r[n].last != 0 && !BEHIND(r[n].synced, r[n].floor) ->
        spoiled = (spoiled == n && HAS(entry[r[n].synced].path, committed) -> NOBODY : spoiled);
        r[n].floor = 0;
        r[n].vouchedFor = 0;
        stopAsking(n)
    :: else
    fi
}

/* A voter that is being removed gets nothing, and nor does a learner until the leader has committed in its own term. */
#define SENDS(n, m) \
    (r[n].role == LEADER \
        && (HAS(VOTERS(n), m) || (entry[committed].term >= r[n].term && entry[committed].voters == VOTERS(n))))

inline take(n, m) {
    follow(m, r[n].term);
    r[m].last = r[n].last;
    sync(m);
    noteCaughtUp(m);
    if :: !IGNORES(n, m) -> count(n, m, r[n].last) :: else fi
}
#define APPEND(n, m) d_step { SENDS(n, m) && LISTENS(m, n) && r[m].term <= r[n].term -> take(n, m) }

#ifdef LOADING
#define BEGINS_TO_LOAD 1
#else
#define BEGINS_TO_LOAD 0
#endif
#ifdef BUG_SENDS_AN_UNBUILT_STATE
#define MAY_SEND_STATE(n) true
#else
#define MAY_SEND_STATE(n) !r[n].loading
#endif
#ifdef BUG_SAVES_AN_UNBUILT_STATE
#define MAY_SAVE_STATE(n) true
#else
#define MAY_SAVE_STATE(n) !r[n].loading
#endif

/* The leader's state stands in for the entries. The follower acknowledges it once it is on disk, before it is built. */
#define INSTALL(n, m) \
    d_step { SENDS(n, m) && MAY_SEND_STATE(n) && LISTENS(m, n) && r[m].term <= r[n].term && BEHIND(r[m].last, r[n].last) -> \
        r[m].loading = 1; \
        r[m].hollow = r[n].loading; \
        take(n, m) }

#define SEND_SLOWLY(n, m) \
    d_step { flight.stage == UNSENT && n != m && SENDS(n, m) -> \
        flight.stage = APPENDING; \
        flight.from = n; \
        flight.to = m; \
        flight.term = r[n].term; \
        flight.last = r[n].last }

#ifdef BUG_A_LATE_APPEND_TRUNCATES
#define HAS_ALL_IN_FLIGHT(n) false
#else
#define HAS_ALL_IN_FLIGHT(n) HAS(entry[r[n].last].path, flight.last)
#endif
#define ARRIVALS(n) \
    :: d_step { flight.stage == APPENDING && flight.to == n && LISTENS(n, flight.from) && r[n].term <= flight.term -> \
        follow(n, flight.term); \
        r[n].last = (HAS_ALL_IN_FLIGHT(n) -> r[n].last : flight.last); \
        sync(n); \
        noteCaughtUp(n); \
        flight.stage = ACKNOWLEDGING; \
        flight.to = flight.from; \
        flight.from = n } \
    :: d_step { flight.stage == ACKNOWLEDGING && flight.to == n && r[n].role == LEADER && r[n].term == flight.term \
            && !IGNORES(n, flight.from) -> \
        count(n, flight.from, flight.last); \
        endFlight() }

#define STAND(n, newTerm) \
    d_step { elections < ELECTIONS && r[n].role != STARTING && HAS(VOTERS(n), n) && MAY_VOTE_FOR(n, r[n].last) -> \
        elections++; \
        follow(n, newTerm); \
        sync(n); \
        r[n].role = CANDIDATE; \
        r[n].heard = BIT(n) }

#define VOTE(n, m) \
    d_step { r[n].role == CANDIDATE && LISTENS(m, n) && MAY_VOTE_FOR(m, r[n].last) && !BEHIND(r[n].last, r[m].last) \
            && r[m].term < r[n].term -> \
        follow(m, r[n].term); \
        sync(m); \
        if :: !IGNORES(n, m) -> r[n].heard = r[n].heard | BIT(m) :: else fi; \
        if :: IS_QUORUM(r[n].heard, VOTERS(n)) -> lead(n) :: else fi }

/* A leader that is asked no longer counts the asker's copies. */
inline forgetAsker(n, m) {
    for (i : 2 .. entries - 1) {
        entry[i].copies = (r[m].role == LEADER && entry[i].term == r[m].term -> entry[i].copies & ~BIT(n) : entry[i].copies)
    }
}

/* Replica m answers n's start-up question. */
inline answer(n, m) {
    forgetAsker(n, m);
    if
    :: IS_IN_FLIGHT && flight.from == n && flight.to == m -> endFlight()
    :: else
    fi;
    r[n].heard = r[n].heard | BIT(m);
    r[n].term = (r[m].term > r[n].term -> r[m].term : r[n].term);
    r[n].floor = (HAS(VOTERS(m), m) && BEHIND(r[n].last, r[m].last) -> LATER(r[n].floor, r[m].last) : r[n].floor);
    r[n].mayHaveVoted = MOVE && n == NEWCOMER && (r[n].mayHaveVoted || undone || r[m].role == STARTING || VOTERS(m) != FOUNDERS);
    for (i : 0 .. pledges - 1) {
        if
        :: pledge[i].giver == n && pledge[i].holder == m && !HAS(r[m].held, i) ->
            r[m].asked = r[m].asked & ~BIT(i)
        :: pledge[i].giver == n && HAS(r[m].held, i) ->
            r[n].reminded = r[n].reminded | BIT(i);
#ifndef BUG_CONFIRMS_HEARSAY
            r[n].hearsay = (r[m].role != STARTING -> r[n].hearsay & ~BIT(i) : r[n].hearsay | (BIT(i) & ~r[n].given));
#endif
            r[n].vouchedFor = r[n].last == 0 && (r[n].vouchedFor || r[m].role != STARTING);
            if
#ifdef BUG_BELIEVES_A_STARTING_HOLDER
            :: true
#else
            :: HAS(VOTERS(m), m) && (r[m].role != STARTING || HAS(BEARS_OUT(n), i))
#endif
                -> r[n].excused = r[n].excused | BIT(pledge[i].absent)
            :: else
            fi
        :: pledge[i].holder == n && pledge[i].giver == m ->
            r[n].confirmed = r[n].confirmed | (BEARS_OUT(m) & r[n].held & BIT(i));
#ifndef BUG_HEARS_AN_EARLIER_LIFE
            pledge[i].wasStruck = 0 /* nothing that n said before it restarted arrives after its question */
#endif
        :: else
        fi
    };
    skip
}
#define ANSWER(n, m) \
    d_step { r[n].role == STARTING && HAS(SILENT(n), m) -> \
        answer(n, m); \
        if :: SILENT(n) == 0 -> finishStarting(n) :: else fi }

#define SILENT(n) (EVERYONE & ~r[n].heard & ~out)
#ifdef BUG_A_MAJORITY_OF_ANSWERS_IS_ENOUGH
#define MAY_DO_WITHOUT(n) true
#else
#define MAY_DO_WITHOUT(n) \
    ((SILENT(n) & r[n].excused) || (n == NEWCOMER && !r[n].mayHaveVoted))
#endif

inline finishStarting(n) {
#ifndef BUG_FORGETS_ITS_PLEDGE
    r[n].given = r[n].given | r[n].reminded;
#endif
#ifndef BUG_KEEPS_AN_UNCONFIRMED_PLEDGE
    r[n].held = r[n].held & r[n].confirmed;
#endif
    r[n].asked = r[n].held;
    r[n].reminded = 0;
    r[n].confirmed = 0;
    r[n].excused = 0;
    r[n].mayHaveVoted = 0;
    follow(n, r[n].term);
    noteCaughtUp(n)
}

/* The same question from a replica that has started. Only the floor, and whether it is vouched for, change. */
#define STAYS_BEHIND(n) (r[n].role == FOLLOWER && BEHIND(r[n].last, r[n].floor))
#define SILENT_AGAIN(n) (EVERYONE & ~r[n].heardAgain & ~BIT(n) & ~out)
inline answerAgain(n, m) {
    forgetAsker(n, m);
    r[n].heardAgain = r[n].heardAgain | BIT(m);
    r[n].nextFloor = (HAS(VOTERS(m), m) && BEHIND(r[n].last, r[m].last) -> LATER(r[n].nextFloor, r[m].last) : r[n].nextFloor);
    for (i : 0 .. pledges - 1) {
        if
        :: pledge[i].giver == n && pledge[i].holder == m && !HAS(r[m].held, i) ->
            r[m].asked = r[m].asked & ~BIT(i)
        :: pledge[i].giver == n && HAS(r[m].held, i) ->
            r[n].vouchedAgain = r[n].last == 0 && (r[n].vouchedAgain || r[m].role != STARTING);
            r[n].excused = r[n].excused |
                (HAS(VOTERS(m), m) && (r[m].role != STARTING || HAS(BEARS_OUT(n), i)) -> BIT(pledge[i].absent) : 0)
        :: else
        fi
    };
    skip
}

inline takeNewAnswers(n) {
    r[n].floor = r[n].nextFloor;
    r[n].vouchedFor = r[n].vouchedAgain;
    stopAsking(n);
    noteCaughtUp(n)
}

#ifdef BUG_ASKS_AGAIN_OF_ONE
#define HAS_NEW_ANSWERS(n) (r[n].heardAgain != 0)
#else
#define HAS_NEW_ANSWERS(n) (SILENT_AGAIN(n) == 0 || (COUNT(SILENT_AGAIN(n)) == 1 && (SILENT_AGAIN(n) & r[n].excused)))
#endif

/* Replica n asks m to ignore `away`, and m agrees. Either may be wrong to think that it is absent. */
#define GIVE(n, m, away) \
    d_step { pledges < PLEDGES && n != m && n != away && m != away && !HAS(out, m) && r[n].role != STARTING \
            && r[m].role != STARTING && r[m].last != 0 && (r[m].given == 0 || (pledge[0].absent == away && pledge[0].holder != n)) -> \
        pledge[pledges].holder = n; \
        pledge[pledges].giver = m; \
        pledge[pledges].absent = away; \
        pledge[pledges].demanded = LATER(r[m].last, r[m].floor); \
        pledge[pledges].term = r[m].term; \
        r[n].asked = r[n].asked | BIT(pledges); \
        r[m].given = r[m].given | BIT(pledges); \
        sync(m); \
        pledges++ }

#define PLEDGE_STEPS(n, p) \
    :: d_step { r[n].role != STARTING && HAS(r[n].asked & ~r[n].held, p) && r[n].term >= pledge[p].term \
            && !BEHIND(r[n].last, pledge[p].demanded) && !BEHIND(r[n].last, r[n].floor) -> \
        r[n].held = r[n].held | BIT(p); \
        pledge[p].wasHeld = 1; \
        pledge[p].demanded = 0; \
        pledge[p].term = 0; \
        sync(n) } \
    :: d_step { r[n].role != STARTING && HAS(r[n].asked, p) -> /* it may also drop one that it does not hold yet */ \
        r[n].asked = r[n].asked & ~BIT(p); \
        pledge[p].wasStruck = HAS(r[n].held, p); \
        pledge[p].demanded = 0; \
        pledge[p].term = 0; \
        r[n].held = r[n].held & ~BIT(p); \
        sync(n) } \
    :: d_step { r[n].role != STARTING && HAS(r[n].given, p) && (pledge[p].wasStruck || HAS(out, pledge[p].holder) \
            || (r[pledge[p].holder].role != STARTING && !HAS(r[pledge[p].holder].asked, p))) -> \
        r[n].given = r[n].given & ~BIT(p); \
        r[n].hearsay = r[n].hearsay & ~BIT(p); \
        pledge[p].wasStruck = 0; \
        sync(n) }

/* A power loss, and a start. A candidate's term may not have reached its disk. */
inline restart(n) {
    forgetCopies(n);
    restarts++;
    r[n].hearsay = r[n].hearsay & r[n].given;
    stopAsking(n);
    if
    :: IS_IN_FLIGHT && flight.to == n -> endFlight()
    :: else
    fi;
    r[n].term = (r[n].role == CANDIDATE && r[n].heard == BIT(n) -> r[n].term - 1 : r[n].term);
    r[n].role = STARTING;
    r[n].loading = BEGINS_TO_LOAD;
    r[n].last = r[n].synced;
    r[n].floor = 0;
    r[n].heard = BIT(n);
    r[n].asked = r[n].held;
    r[n].reminded = 0;
    r[n].confirmed = 0;
    r[n].mayHaveVoted = 0;
    r[n].vouchedFor = 0;
    r[n].mayChange = 0
}

/* An empty disk, or an old one: the first log, with or without each pledge that it ever held or gave. */
#define EVER_HELD(n) ((pledge[0].wasHeld && pledge[0].holder == n) | (pledge[1].wasHeld && pledge[1].holder == n) << 1)
#define EVER_GIVEN(n) ((pledges > 0 && pledge[0].giver == n) | (pledges > 1 && pledge[1].giver == n) << 1)
#define OLD_DISK(n, e, kept) \
    :: d_step { restarts < RESTARTS && (spoiled == NOBODY || spoiled == n) \
            && (kept & ~(EVER_HELD(n) | EVER_GIVEN(n))) == 0 -> \
        restart(n); \
        spoiled = n; \
        r[n].term = entry[e].term; \
        r[n].last = e; \
        sync(n); \
        r[n].held = EVER_HELD(n) & kept; \
        r[n].asked = r[n].held; \
        r[n].hearsay = 0; \
        r[n].given = EVER_GIVEN(n) & kept }

#ifdef AGAIN
#define ASK_AGAIN(n, m) :: d_step { STAYS_BEHIND(n) && HAS(SILENT_AGAIN(n), m) -> answerAgain(n, m) }
#else
#define ASK_AGAIN(n, m)
#endif
#ifdef FLIGHT
#define SEND_ONE_SLOWLY(n, m) :: SEND_SLOWLY(n, m)
#else
#define SEND_ONE_SLOWLY(n, m)
#endif
#ifdef LOADING
#define SEND_STATE(n, m) :: INSTALL(n, m)
#else
#define SEND_STATE(n, m)
#endif
#define STEPS_WITH(n, m) \
    :: APPEND(n, m) SEND_STATE(n, m) :: VOTE(n, m) :: ANSWER(n, m) \
    :: GIVE(n, m, (MOVE -> LEAVER : 3 - n - m)) ASK_AGAIN(n, m) SEND_ONE_SLOWLY(n, m)

/* The entries that elections and proposals may still need are left for them. */
#define CHANGE(n, when, voters) \
    :: d_step { r[n].mayChange && when && entries + ELECTIONS - won + PROPOSALS - proposals < ENTRIES -> \
        r[n].mayChange = 0; \
        propose(n, voters) }

/* The directory drops a replica once a leader has committed its removal. */
#define HAS_REMOVED(n, m) (r[n].mayChange && entries > 2 && VOTERS(n) == EVERYONE - BIT(m) && !HAS(out, m))

#ifdef PROGRESS
bit calm;
#define GOES_ON (!calm)
#else
/* Once no election is left, only a candidate or a leader that has been superseded can still do harm. */
#define IS_A_RISK(n) (r[n].role == CANDIDATE || (r[n].role == LEADER && r[n].term < entry[entries - 1].term))
#define GOES_ON (elections < ELECTIONS || IS_A_RISK(0) || IS_A_RISK(1) || IS_A_RISK(2) || IS_A_RISK(N - 1))
#endif

proctype replica(byte n) provided (GOES_ON) {
end:
    do
    :: STAND(n, r[n].term + 1)
    :: STAND(n, elections + 1)
    :: d_step { r[n].role == LEADER && !r[n].loading && proposals < PROPOSALS -> proposals++; propose(n, VOTERS(n)) }
    :: d_step { r[n].role == LEADER && !HAS(entry[r[n].last].copies, n) -> sync(n); count(n, n, r[n].last) }
    :: d_step { restarts < RESTARTS -> restart(n) }
    :: d_step { r[n].role == STARTING && (SILENT(n) == 0 || (COUNT(SILENT(n)) == 1 && MAY_DO_WITHOUT(n))) -> finishStarting(n) }
    STEPS_WITH(n, 0) STEPS_WITH(n, 1) STEPS_WITH(n, 2)
#if MOVE
    STEPS_WITH(n, 3)
    CHANGE(n, VOTERS(n) == FOUNDERS && r[NEWCOMER].last != 0 && !HAS(out, NEWCOMER), EVERYONE)
    CHANGE(n, VOTERS(n) == EVERYONE && n != LEAVER, EVERYONE - BIT(LEAVER))
#endif
#ifdef UNDO
    /* A leader may not have heard of it yet, so the changes above remain possible. */
    :: d_step { n == 0 && !undone && out == 0 -> undone = 1 }
    CHANGE(n, undone && VOTERS(n) == EVERYONE && n != NEWCOMER, FOUNDERS)
    CHANGE(n, undone && VOTERS(n) == EVERYONE - BIT(LEAVER) && !HAS(out, LEAVER), EVERYONE)
    :: d_step { !undone && HAS_REMOVED(n, LEAVER) -> out = out | BIT(LEAVER) }
#endif
#ifdef GONE
    :: d_step { n == LEAVER || n == NEWCOMER -> out = out | BIT(n) }
#else
    OLD_DISK(n, 0, 0) OLD_DISK(n, 1, 0) OLD_DISK(n, 1, 1) OLD_DISK(n, 1, 2) OLD_DISK(n, 1, 3)
#endif
#ifdef AGAIN
    :: d_step { STAYS_BEHIND(n) && HAS_NEW_ANSWERS(n) -> takeNewAnswers(n) }
#endif
#ifdef LOADING
    :: d_step { r[n].loading -> assert(!r[n].hollow || committed == 1); r[n].loading = 0 }
    :: d_step { MAY_SAVE_STATE(n) && r[n].hollow != r[n].loading -> r[n].hollow = r[n].loading }
#endif
#ifdef FLIGHT
    ARRIVALS(n)
#endif
    PLEDGE_STEPS(n, 0) PLEDGE_STEPS(n, 1)
    od unless { HAS(out, n) }
}

#ifdef PROGRESS
/*
 * The faults end, at any moment. Every replica that is not out finishes starting, pledges are released since nobody is
 * absent, and those that stay behind ask again. Even if the leader has resigned, some voter must then be able to win.
 */
active proctype faultsEnd() {
    d_step {
        termsLed != 0;
        calm = 1;
        for (j : 0 .. N - 1) {
            if
            :: r[j].role == STARTING && !HAS(out, j) ->
                for (k : 0 .. N - 1) {
                    if
                    :: HAS(SILENT(j), k) -> answer(j, k)
                    :: else
                    fi
                };
                finishStarting(j)
            :: else
            fi
        };
        for (j : 0 .. N - 1) {
            r[j].asked = 0;
            r[j].held = 0;
            r[j].given = 0
        };
#ifdef AGAIN
        for (j : 0 .. N - 1) {
            if
            :: STAYS_BEHIND(j) && !HAS(out, j) ->
                stopAsking(j);
                for (k : 0 .. N - 1) {
                    if
                    :: HAS(SILENT_AGAIN(j), k) -> answerAgain(j, k)
                    :: else
                    fi
                };
                takeNewAnswers(j)
            :: else
            fi
        };
#endif
        electable = 0;
        for (j : 0 .. N - 1) {
            votes = 0;
            for (k : 0 .. N - 1) {
                votes = votes | (!HAS(out, k) && MAY_VOTE_FOR(k, r[j].last) && !BEHIND(r[j].last, r[k].last) -> BIT(k) : 0)
            };
            electable = electable || (HAS(votes & VOTERS(j), j) && IS_QUORUM(votes, VOTERS(j)))
        };
        assert(electable)
    }
}
#endif

/* The founders are running, and the first, or in a move any, leads in term 1. A newcomer starts with an empty disk. */
init {
    byte first;
    atomic {
        entry[1].term = 1;
        entry[1].path = BIT(1);
        entry[1].voters = FOUNDERS;
        for (first : 0 .. 2) {
            r[first].role = FOLLOWER;
            r[first].term = 1;
            r[first].last = 1;
            sync(first)
        }
        if
        :: first = 0
        :: MOVE -> first = LEAVER
        fi;
        entry[1].copies = FOUNDERS;
        r[first].role = LEADER;
        r[first].mayChange = MOVE;
        termsLed = BIT(1);
#if MOVE
        r[NEWCOMER].heard = BIT(NEWCOMER);
        run replica(NEWCOMER);
#endif
        run replica(0);
        run replica(1);
        run replica(2)
    }
}
