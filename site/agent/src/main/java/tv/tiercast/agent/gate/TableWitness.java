package tv.tiercast.agent.gate;

import java.util.List;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.FollowedTable;

/** Follows what an agent has seen of a site's table, and so how far that table can be trusted. */
final class TableWitness {
    /** Longer than another agent takes to dial a forwarder that has come back. */
    private static final long STANDBYS_TURN_MS = 400;

    private static final long NEVER = Long.MAX_VALUE;

    /** How a table that has been read compares with the one that the agent had. */
    enum Reading {
        /** It is not ahead, or only by installs without a budget, of which a standby hears late. */
        KNOWN,
        /** It bears this agent's own grant. */
        OWN,
        NEWS
    }

    private TableTrust trust = TableTrust.DISK_ONLY;
    private long unconfirmedVersion;
    private long standbysTurnEndsMs = NEVER;
    private long closedMs = NEVER;
    private long closedForMs;
    private boolean toldBudgets;
    private boolean followedBudgets;
    private boolean followedItself;
    private int mostAgents;
    private boolean reloadedSinceInstall;
    private boolean ownerMayHaveMissedFallback;
    private List<FollowedTable> followedByOthers = List.of();

    TableTrust trust() {
        return trust == TableTrust.WITNESSED && unconfirmedVersion != 0 ? TableTrust.UNCONFIRMED : trust;
    }

    /** Even the owner may have missed one that a standby made just before the forwarder restarted. */
    boolean mayHaveMissedFallback() {
        return !trust().isFirstHand() || (reloadedSinceInstall && mostAgents > 1) || ownerMayHaveMissedFallback;
    }

    /** The link to the forwarder has opened or closed. */
    void onLink(boolean up, long installedVersion, long sentVersion) {
        closedMs = up ? closedMs : NEVER;
        unconfirmedVersion = Math.max(unconfirmedVersion, sentVersion > installedVersion ? sentVersion : 0);
        standbysTurnEndsMs = NEVER;
    }

    void onTable(Table table, Reading reading, long installedVersion) {
        // The only standby, if it has run all along, knows of every fallback that the owner can have missed.
        boolean ranAllAlong = trust == TableTrust.WITNESSED || (trust == TableTrust.FOLLOWED && followedItself);
        ownerMayHaveMissedFallback |= table.getMayLackFallback() && !(ranAllAlong && mostAgents == 2);
        if (!table.getReloaded() || reading == Reading.OWN) {
            witness(installedVersion);
            reloadedSinceInstall |= table.getReloaded();
        } else if (reading == Reading.NEWS || trust.restsOnDisk()) {
            trust = TableTrust.AWAITING_STANDBY;
        } else if (trust == TableTrust.WITNESSED) {
            trust = TableTrust.FOLLOWED;
            followedBudgets = toldBudgets;
            followedItself = true;
        }
        toldBudgets = table.getTellsBudgets();
    }

    /** The forwarder has confirmed an install, or passed on another agent's. */
    void onInstalled(long version) {
        witness(version);
        reloadedSinceInstall = false;
        ownerMayHaveMissedFallback = false;
    }

    private void witness(long version) {
        trust = TableTrust.WITNESSED;
        unconfirmedVersion = version >= unconfirmedVersion ? 0 : unconfirmedVersion;
    }

    void onRoster(AgentRoster roster) {
        mostAgents = Math.max(mostAgents, roster.getEntriesCount());
        followedByOthers = roster.getEntriesList().stream()
                .map(entry -> entry.getAttendance().getFollowed())
                .filter(followed -> followed.getVersion() != 0)
                .toList();
    }

    void advance(long installedVersion, long nowMs) {
        closedMs = Math.min(closedMs, nowMs);
        closedForMs = nowMs - closedMs;
        standbysTurnEndsMs = Math.min(standbysTurnEndsMs, nowMs + STANDBYS_TURN_MS);
        if (trust == TableTrust.AWAITING_STANDBY && nowMs >= standbysTurnEndsMs) {
            trust = TableTrust.DISK_ONLY;
        }
        for (int i = 0; trust == TableTrust.DISK_ONLY && i < followedByOthers.size(); i++) {
            if (followedByOthers.get(i).getVersion() == installedVersion) {
                trust = TableTrust.FOLLOWED;
                followedBudgets = followedByOthers.get(i).getWithBudgets();
                followedItself = false;
            }
        }
    }

    /** What this agent can tell the site's others of its table; version 0 if it is of no use to them. */
    FollowedTable followed(long installedVersion) {
        return trust != TableTrust.FOLLOWED
                ? FollowedTable.getDefaultInstance()
                : FollowedTable.newBuilder()
                        .setVersion(installedVersion)
                        .setWithBudgets(followedBudgets)
                        .build();
    }

    void describeIn(Mend.Builder question) {
        question.setWitnessed(trust.isFirstHand())
                .setFollowed(!trust.restsOnDisk())
                .setFollowedBudgets(trust == TableTrust.FOLLOWED && followedBudgets)
                .setFollowedAgoMs(trust == TableTrust.FOLLOWED && followedItself ? closedForMs : 0)
                .setUnconfirmedVersion(unconfirmedVersion);
    }
}
