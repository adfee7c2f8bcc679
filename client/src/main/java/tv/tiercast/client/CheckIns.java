package tv.tiercast.client;

import com.google.common.primitives.Longs;
import tv.tiercast.protocol.viewer.Standby;

/**
 * When a viewer checks in with the site's standby agents. That tells them where the viewer is, and keeps a NAT open
 * for the day when one of them must reach it.
 */
final class CheckIns {
    /** With up to a sixth more, it leaves time for retries within the 30 s after which many NATs forget. */
    private static final long PERIOD_US = 22_000_000;
    /** A measurement books each check-in, so a viewer that has fallen silent stops checking in. */
    private static final long FIRST_RETRY_US = 500_000;

    private static final int LONGEST_DOUBLING = 5;

    /** A site's viewers share these moments of site time, so that the standby wakes once for many of them. */
    private static final long SLOT_US = 50_000;

    /** After so many check-ins in vain, the agents that it knew before are tried as well. */
    private static final int TRY_ALL_AFTER = 3;

    private static final long[] NOBODY = {};

    private long standbyId;
    private int named = 1;
    private long[] answeredBy = NOBODY;
    private long nonce;
    private long dueUs = Long.MIN_VALUE;
    private long slotUs = Long.MAX_VALUE;
    private int unanswered;

    boolean isDue(long nowUs) {
        return nowUs >= dueUs;
    }

    /** Books the first slot in which a check-in is due, and returns when that is. */
    long bookSlot(long nowUs, long siteUs) {
        long waitUs = Math.max(dueUs, nowUs) - nowUs;
        slotUs = nowUs + waitUs + SLOT_US - Math.floorMod(siteUs + waitUs, SLOT_US);
        return slotUs;
    }

    boolean slotHasCome(long nowUs) {
        return nowUs >= slotUs;
    }

    /** Returns whether the announced standby is news. */
    boolean onAnnounced(Standby standby) {
        if (standby.getId() == standbyId) {
            return false;
        }
        restart();
        standbyId = standby.getId();
        named = Math.min(KnownAgents.MAX_OTHERS, 1 + standby.getOthersCount());
        return true;
    }

    /** The standby's address may have changed. */
    void restart() {
        standbyId = 0;
        named = 1;
        unanswered = 0;
        dueUs = Long.MIN_VALUE;
    }

    /** Returns the nonce to send. Retries share one. */
    long onSending(SessionHost host, long nowUs) {
        slotUs = Long.MAX_VALUE;
        if (unanswered == 0) {
            nonce = host.nonce() | 1;
            answeredBy = NOBODY;
        }
        dueUs = nowUs + (FIRST_RETRY_US << unanswered);
        unanswered = Math.min(LONGEST_DOUBLING, unanswered + 1);
        return nonce;
    }

    /** How many agents the open check-in goes to. */
    int recipients() {
        return unanswered > TRY_ALL_AFTER ? KnownAgents.MAX_OTHERS : named;
    }

    /** Returns whether it answers the open check-in, and so is no recording. */
    boolean onAnswer(Standby answer, long nowUs) {
        if (unanswered == 0 || answer.getNonce() != nonce) {
            return false;
        }
        if (Longs.contains(answeredBy, answer.getId())) {
            return true;
        }
        if (answeredBy.length + 1 < named) {
            answeredBy = Longs.concat(answeredBy, new long[] {answer.getId()});
        } else {
            unanswered = 0;
            dueUs = nowUs + PERIOD_US + Math.floorMod(nonce, PERIOD_US / 6);
        }
        return true;
    }
}
