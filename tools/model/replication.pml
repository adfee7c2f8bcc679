/*
 * One shard's succession, start-up rule, pledges and change of members, for the spin model checker.
 * tools/model/check runs it. docs/replication.md says what it shows and what it leaves out.
 *
 * A step is one replica acting, or one message and its answer. A replica that is down, paused or cut off is one that
 * takes no steps. Any voter may stand at any time, which covers whatever the reports of vacancies could decide.
 * All entries ever proposed form a tree, and a log is named by its last entry.
 */

/* Bounds, given with -D: ELECTIONS, PROPOSALS, RESTARTS, PLEDGES, and MOVE (1: replica 3 takes the place of 2). */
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
    unsigned reminded : 2;   /* while starting: what the answers have said */
    unsigned confirmed : 2;
    unsigned excused : 4;
    bit mayHaveVoted;
    bit vouchedFor;
    bit mayChange            /* it has committed its last change of members, in its own term */
};
Replica r[N];
byte spoiled = NOBODY; /* the one replica that has had a bad disk and has not yet caught up */
byte elections, proposals, restarts;
byte termsLed;
hidden byte i;

#define VOTERS(n) entry[r[n].last].voters
#define SHUNS(set, m) ((HAS(set, 0) && pledge[0].absent == m) || (HAS(set, 1) && pledge[1].absent == m))
#define IGNORES(n, m) SHUNS(r[n].asked | r[n].given, m)
#define MAY_VOTE_FOR(n, e) ((r[n].last != 0 || r[n].vouchedFor) && !BEHIND(e, r[n].floor))
#define LISTENS(n, m) (n != m && r[n].role != STARTING && !IGNORES(n, m))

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
    r[n].role = LEADER;
    r[n].heard = 0;
    propose(n, VOTERS(n))
}

#ifdef BUG_TWO_OF_FOUR
#define COMMITS(copies, voters) (COUNT((copies) & (voters)) >= 2)
#else
#define COMMITS(copies, voters) IS_MAJORITY(copies, voters)
#endif

/* The leader counts one more copy of its log. */
inline count(who, copy) {
    for (i : 2 .. entries - 1) {
        if
        :: entry[i].term == r[who].term ->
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
        spoiled = (spoiled == n -> NOBODY : spoiled);
        r[n].floor = 0;
        r[n].vouchedFor = 0
    :: else
    fi
}

#define APPEND(n, m) \
    d_step { r[n].role == LEADER && LISTENS(m, n) && r[m].term <= r[n].term -> \
        follow(m, r[n].term); \
        r[m].last = r[n].last; \
        sync(m); \
        noteCaughtUp(m); \
        if :: !IGNORES(n, m) -> count(n, m) :: else fi }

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
        if :: IS_MAJORITY(r[n].heard, VOTERS(n)) -> lead(n) :: else fi }

/* Replica m answers n's start-up question. */
inline answer(n, m) {
    r[n].heard = r[n].heard | BIT(m);
    r[n].term = (r[m].term > r[n].term -> r[m].term : r[n].term);
    r[n].floor = (HAS(VOTERS(m), m) && BEHIND(r[n].last, r[m].last) -> LATER(r[n].floor, r[m].last) : r[n].floor);
    r[n].mayHaveVoted = MOVE && n == NEWCOMER && (r[n].mayHaveVoted || r[m].role == STARTING || VOTERS(m) != FOUNDERS);
    for (i : 0 .. pledges - 1) {
        if
        :: pledge[i].giver == n && pledge[i].holder == m && !HAS(r[m].held, i) ->
            r[m].asked = r[m].asked & ~BIT(i)
        :: pledge[i].giver == n && HAS(r[m].held, i) ->
            r[n].reminded = r[n].reminded | BIT(i);
            r[n].vouchedFor = r[n].last == 0 && (r[n].vouchedFor || r[m].role != STARTING);
            if
#ifdef BUG_BELIEVES_A_STARTING_HOLDER
            :: true
#else
            :: HAS(VOTERS(m), m) && (r[m].role != STARTING || HAS(r[n].given, i))
#endif
                -> r[n].excused = r[n].excused | BIT(pledge[i].absent)
            :: else
            fi
        :: pledge[i].holder == n && pledge[i].giver == m ->
            r[n].confirmed = r[n].confirmed | (r[m].given & r[n].held & BIT(i));
#ifndef BUG_HEARS_AN_EARLIER_LIFE
            pledge[i].wasStruck = 0 /* nothing that n said before it restarted arrives after its question */
#endif
        :: else
        fi
    };
    skip
}
#define ANSWER(n, m) \
    d_step { r[n].role == STARTING && !HAS(r[n].heard, m) -> \
        answer(n, m); \
        if :: SILENT(n) == 0 -> finishStarting(n) :: else fi }

#define SILENT(n) (EVERYONE & ~r[n].heard)
#ifdef BUG_A_MAJORITY_OF_ANSWERS_IS_ENOUGH
#define MAY_DO_WITHOUT(n) true
#else
#define MAY_DO_WITHOUT(n) \
    ((SILENT(n) & r[n].excused) || (n == NEWCOMER && SILENT(n) == BIT(LEAVER) && !r[n].mayHaveVoted))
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

/* Replica n asks m to ignore `out`, and m agrees. Either may be wrong to think that it is absent. */
#define GIVE(n, m, out) \
    d_step { pledges < PLEDGES && n != m && n != out && m != out && r[n].role != STARTING \
            && r[m].role != STARTING && r[m].last != 0 && (r[m].given == 0 || (pledge[0].absent == out && pledge[0].holder != n)) -> \
        pledge[pledges].holder = n; \
        pledge[pledges].giver = m; \
        pledge[pledges].absent = out; \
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
    :: d_step { r[n].role != STARTING && HAS(r[n].held, p) -> \
        r[n].asked = r[n].asked & ~BIT(p); \
        r[n].held = r[n].held & ~BIT(p); \
        pledge[p].wasStruck = 1; \
        sync(n) } \
    :: d_step { r[n].role != STARTING && HAS(r[n].given, p) && (pledge[p].wasStruck \
            || (r[pledge[p].holder].role != STARTING && !HAS(r[pledge[p].holder].asked, p))) -> \
        r[n].given = r[n].given & ~BIT(p); \
        pledge[p].wasStruck = 0; \
        sync(n) }

/* A power loss, and a start. A candidate's term may not have reached its disk. */
inline restart(n) {
    forgetCopies(n);
    restarts++;
    r[n].term = (r[n].role == CANDIDATE && r[n].heard == BIT(n) -> r[n].term - 1 : r[n].term);
    r[n].role = STARTING;
    r[n].last = r[n].synced;
    r[n].floor = 0;
    r[n].heard = BIT(n);
    r[n].asked = r[n].held;
    r[n].reminded = 0;
    r[n].confirmed = 0;
    r[n].excused = 0;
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
        r[n].given = EVER_GIVEN(n) & kept }

#define STEPS_WITH(n, m) \
    :: APPEND(n, m) :: VOTE(n, m) :: ANSWER(n, m) \
    :: GIVE(n, m, (MOVE -> LEAVER : 3 - n - m))

/* Once no election is left, only a candidate or a leader that has been superseded can still do harm. */
#define IS_A_RISK(n) (r[n].role == CANDIDATE || (r[n].role == LEADER && r[n].term < entry[entries - 1].term))
#define HARM_IS_POSSIBLE (elections < ELECTIONS || IS_A_RISK(0) || IS_A_RISK(1) || IS_A_RISK(2) || IS_A_RISK(N - 1))

proctype replica(byte n) provided (HARM_IS_POSSIBLE) {
end:
    do
    :: STAND(n, r[n].term + 1)
    :: STAND(n, elections + 1)
    :: d_step { r[n].role == LEADER && proposals < PROPOSALS -> proposals++; propose(n, VOTERS(n)) }
    :: d_step { r[n].role == LEADER && !HAS(entry[r[n].last].copies, n) -> sync(n); count(n, n) }
    :: d_step { r[n].mayChange && VOTERS(n) == FOUNDERS && entries < 8 && entries < ENTRIES ->
        r[n].mayChange = 0;
        propose(n, EVERYONE) }
    :: d_step { r[n].mayChange && VOTERS(n) == EVERYONE && n != LEAVER && entries < 8 && entries < ENTRIES ->
        r[n].mayChange = 0;
        propose(n, EVERYONE & ~BIT(LEAVER)) }
    :: d_step { restarts < RESTARTS -> restart(n) }
    :: d_step { r[n].role == STARTING && COUNT(SILENT(n)) == 1 && MAY_DO_WITHOUT(n) -> finishStarting(n) }
    STEPS_WITH(n, 0) STEPS_WITH(n, 1) STEPS_WITH(n, 2)
#if MOVE
    STEPS_WITH(n, 3)
#endif
    PLEDGE_STEPS(n, 0) PLEDGE_STEPS(n, 1)
    OLD_DISK(n, 0, 0) OLD_DISK(n, 1, 0) OLD_DISK(n, 1, 1) OLD_DISK(n, 1, 2) OLD_DISK(n, 1, 3)
    od
}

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
