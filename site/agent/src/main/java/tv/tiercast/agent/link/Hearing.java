package tv.tiercast.agent.link;

/**
 * How well one site's agent hears its controllers and its forwarder. An agent takes another's silence for a failure only
 * while its own hearing is steady, since otherwise the fault may be common to both.
 */
public final class Hearing {
    /** The forwarder speaks every 200 ms. */
    private static final long FORWARDER_GAP_MS = 600;

    /** Two ticks and a half. */
    private static final long LONGEST_STEP_MS = 25;

    private long lookedMs;
    private boolean silent;

    private long servedSinceMs;
    private long forwarderSinceMs;
    private long connectedSinceMs;
    private long heardSinceMs;
    private long stallEndedMs;
    private boolean cutOff;
    private boolean surelyCutOff;
    private boolean unheard;
    private boolean missesForwarder;

    /** Call it every few milliseconds. */
    public void look(ShardRoute shard, ForwarderLink forwarder, long nowMs) {
        ShardContact contact = shard.contact();
        // After our own delay, the answers may be waiting in our sockets.
        silent = contact.isSilent(nowMs) && (silent || nowMs - lookedMs <= LONGEST_STEP_MS);
        stallEndedMs = contact.stallEndedMs();
        cutOff = shard.cutOff(nowMs);
        unheard = contact.isUnheard(forwarder.clock.runningSinceMs(nowMs), nowMs);
        heardSinceMs = isCutOff() || lookedMs == 0 ? nowMs : heardSinceMs;
        surelyCutOff =
                cutOff && (surelyCutOff || !(forwarder.clock.catchingUp(nowMs) || contact.awaitsFirstAnswer(nowMs)));
        connectedSinceMs = cutOff || lookedMs == 0 ? nowMs : connectedSinceMs;

        if (lookedMs == 0 || contact.isInDoubt(nowMs)) {
            servedSinceMs = nowMs;
        }
        if (nowMs - Math.min(lookedMs, forwarder.heardMs()) >= FORWARDER_GAP_MS) {
            forwarderSinceMs = nowMs;
        }
        missesForwarder = nowMs - forwarder.heardMs() >= FORWARDER_GAP_MS && !forwarder.clock.catchingUp(nowMs);
        lookedMs = nowMs;
    }

    /** Whether a controller has answered in time, and the site is not cut off. The lane's own stall counts for neither. */
    public boolean inTouch() {
        return !silent && !surelyCutOff;
    }

    /** Whether the last look found everybody speaking as often as usual. */
    public boolean isSteady() {
        return inTouch() && servedSinceMs < lookedMs && forwarderSinceMs < lookedMs;
    }

    /** In either direction. */
    public boolean isCutOff() {
        return cutOff || unheard;
    }

    /** For how long the site has not been cut off. */
    public long connectedForMs() {
        return lookedMs - connectedSinceMs;
    }

    public boolean isUnheard() {
        return unheard;
    }

    /** For how long it has been cut off in neither direction. */
    public long heardForMs() {
        return lookedMs - heardSinceMs;
    }

    /** For how long no link to a controller has shown a sign of loss. */
    public long unstalledForMs() {
        return lookedMs - stallEndedMs;
    }

    /** For how long controllers have said, without a gap, that the site's shard is served. */
    public long servedForMs() {
        return lookedMs - servedSinceMs;
    }

    /** Whether the last look found the forwarder silent for too long. */
    public boolean missesForwarder() {
        return missesForwarder;
    }

    /** Since when the forwarder has spoken without a gap. */
    public long forwarderSinceMs() {
        return forwarderSinceMs;
    }
}
