package tv.tiercast.core.chain;

import java.util.SplittableRandom;

/** The kinds of trouble that {@link FuzzedChain} plays. Each has some of everything, and much of one thing. */
enum ChainMix {
    DEFAULT(2, Trouble.values()),
    /** One agent, which must refill and cut by itself. */
    LONE(1, Trouble.FORWARDER_RESTARTS, Trouble.NO_QUORUM, Trouble.AGENT_DIES),
    /** Three agents that replace each other, while the replaced go on. */
    RIVALS(3, Trouble.FALSE_SUSPICION, Trouble.AGENT_PAUSED, Trouble.CUT_OFF, Trouble.FORWARDER_RESTARTS),
    DISKS(2, Trouble.FORWARDER_RESTARTS, Trouble.DISK_FAILS, Trouble.AGENT_DIES, Trouble.DISK_STALLS),
    SLOW(2, Trouble.SLOW_PATH, Trouble.OLD_REPORTS, Trouble.FORWARDER_LAGS, Trouble.LOSSY_PATH),
    /** Two branches below the uplink, with readings and declarations of their own. */
    TREE(2, Trouble.values());

    /** Each ends by itself. */
    enum Trouble {
        AGENT_DIES,
        AGENT_PAUSED,
        FALSE_SUSPICION,
        CUT_OFF,
        NO_QUORUM,
        LOSSY_PATH,
        SLOW_PATH,
        OLD_REPORTS,
        FORWARDER_RESTARTS,
        FORWARDER_LAGS,
        LINK_CLOSES,
        DISK_FAILS,
        DISK_STALLS,
        NEW_CATALOG
    }

    final int agents;

    @SuppressWarnings("ImmutableEnumChecker") // nothing writes to it
    private final Trouble[] frequent;

    ChainMix(int agents, Trouble... frequent) {
        this.agents = agents;
        this.frequent = frequent;
    }

    Trouble draw(SplittableRandom random) {
        Trouble[] among = random.nextInt(3) == 0 ? Trouble.values() : frequent;
        return among[random.nextInt(among.length)];
    }
}
