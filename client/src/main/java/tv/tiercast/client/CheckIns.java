package tv.tiercast.client;

import tv.tiercast.protocol.viewer.Standby;

/**
 * When a viewer checks in with the site's standby agent. That tells the standby where the viewer is, and keeps a NAT open
 * for the day when the standby must reach it.
 */
final class CheckIns {
    /** With a random third more, it leaves time for retries within the 30 s after which many NATs forget. */
    private static final long PERIOD_US = 15_000_000;
    /** A check-in goes with a measurement, so this is the next one. */
    private static final long FIRST_RETRY_US = 500_000;

    private static final int LONGEST_DOUBLING = 3;

    private long standbyId;
    private long nonce;
    private long dueUs = Long.MIN_VALUE;
    private int unanswered;

    boolean isDue(long nowUs) {
        return nowUs >= dueUs;
    }

    /** Returns whether the announced standby is news. */
    boolean onAnnounced(Standby standby) {
        if (standby.getId() == standbyId) {
            return false;
        }
        restart();
        standbyId = standby.getId();
        return true;
    }

    /** The standby's address may have changed. */
    void restart() {
        standbyId = 0;
        unanswered = 0;
        dueUs = Long.MIN_VALUE;
    }

    /** Returns the nonce to send. Retries share one. */
    long onSending(SessionHost host, long nowUs) {
        nonce = unanswered == 0 ? host.nonce() | 1 : nonce;
        dueUs = nowUs + (FIRST_RETRY_US << unanswered);
        unanswered = Math.min(LONGEST_DOUBLING, unanswered + 1);
        return nonce;
    }

    /** Returns whether it answers the open check-in, and so is no recording. */
    boolean onAnswer(Standby answer, long nowUs) {
        if (unanswered == 0 || answer.getNonce() != nonce) {
            return false;
        }
        unanswered = 0;
        dueUs = nowUs + PERIOD_US + Math.floorMod(nonce, PERIOD_US / 3);
        return true;
    }
}
