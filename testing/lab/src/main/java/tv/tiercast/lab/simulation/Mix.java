package tv.tiercast.lab.simulation;

/** The kind of plot that a seed draws. */
public enum Mix {
    /** A little of everything. */
    DEFAULT,
    /** Budgets always bind, and requests come in crowds behind slow commits. */
    TIGHT,
    /** The cluster is restored or recovered, often from an old state, while a forwarder or a site is away. */
    RESTORE,
    /** Some viewers sleep for longer than the session expiry, while agents take over from each other. */
    LONG,
    /** Links are cut with a fault timed against the fallback that follows. */
    FALLBACK,
    /** Three screens share each line, which is often too narrow for them. */
    LINES,
    /** Such homes change channel at sites so short that the high priorities wait. Nothing fails. */
    HOMES,
    /** A site is cut off just after it falls back, and a deeper cut begins and ends before it returns. */
    UNHEARD,
    /** Budgets are ample, and what agents and controllers send each other stalls again and again. */
    STALLS,
    /** Reports and the way to the controllers are steadily slow, and links' readings wobble. Nothing fails. */
    SLOW,
    /** After the faults and a flapping link, nothing changes for the longest hold, but for a wobble of the readings. */
    STEADY,
    /** Tiers come in two codecs, and devices differ in what they play. */
    CODECS,
    /** Viewers renew their tickets, often just before or after a fault. */
    RENEWALS,
    /** Basic viewers' tickets allow only two channels, and the operator stops some viewers. */
    PACKAGES,
    /** Cuts are planned ahead, and are fitted, start and end among the faults. One controller's clock may be far out. */
    PLANNED,
    /** Encoders stop and start again, or send more than their tiers declare. */
    TIERS,
    /** Channels get least priorities and reserved tiers, in regions and for a time, under budgets that often bind. */
    CHANNELS,
    /** Uplinks shrink with no reading, and feeds lose packets, so that forwarders must infer what gets through. */
    CONGESTION,
    /** Viewers change channel in a shortage, while stores take seconds and agents and viewers stall. The checker is not told. */
    STARVED,
    /** Sites of homes change their agents, which stall and are slow. */
    TAKEOVERS,
    /** A crowd arrives at such sites and regroups their channels, while stores take seconds too. */
    ARRIVALS,
    /** A plot of another mix, at sites with trees of links that bind and are cut. */
    TREE
}
