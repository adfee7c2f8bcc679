/*
 * A founder that restarts with an old directory, for the spin model checker. tools/model/check runs it.
 *
 * replication.pml starts from three replicas that know of each other. This model covers the way there, on which the founder
 * holds the only copy and its start-up rule has nobody to ask. Directories form one history, and a version names one:
 * 1 lists the founder, 2 and 3 add controllers 1 and 2, and 4 gives one of them a copy. Any controller may lag.
 * The founder's --peer names both others. A controller that is down or cut off is one that takes no steps.
 */
#define FOUNDER 0
#define SHARED 4
#define LISTS(version, n) ((version) > (n))

byte known[3];
byte newest = 1;
bit compared[3];
bit serving = 1; /* the founder decides alone */
bit restarted;

#if defined(BUG_TRUSTS_ITS_DIRECTORY)
#define AWAITS(n) (LISTS(known[FOUNDER], n) && !compared[n])
#elif defined(BUG_ONE_PEER_IS_ENOUGH)
#define AWAITS(n) (!compared[1] && !compared[2])
#else
#define AWAITS(n) (!compared[n])
#endif

/* Either end of a link can have the other's directory. A controller with an empty folder answers nobody. */
#define MEET(n, m) \
    :: d_step { known[m] > known[n] && LISTS(known[m], n) -> known[n] = known[m] } \
    :: d_step { n == FOUNDER && known[m] != 0 && known[m] <= known[n] -> compared[m] = 1 }

/* Another controller acts as a replica only once its own directory says so. */
#define ANOTHER_HAS_COMMITTED (known[1] == SHARED || known[2] == SHARED)

init {
    known[FOUNDER] = 1;
end:
    do
    :: d_step { serving && !restarted && newest < SHARED -> newest++; known[FOUNDER] = newest; serving = newest < SHARED }
    MEET(0, 1) MEET(0, 2) MEET(1, 0) MEET(1, 2) MEET(2, 0) MEET(2, 1)
    :: atomic { !restarted && ANOTHER_HAS_COMMITTED ->
        if :: known[FOUNDER] = 1 :: known[FOUNDER] = 2 :: known[FOUNDER] = 3 :: skip fi;
        restarted = 1;
        serving = 0;
        compared[1] = 0;
        compared[2] = 0 }
    :: d_step { restarted && !serving && known[FOUNDER] < SHARED && !AWAITS(1) && !AWAITS(2) ->
        serving = 1;
        bit committedElsewhere = ANOTHER_HAS_COMMITTED;
        assert(!committedElsewhere) }
    od
}
