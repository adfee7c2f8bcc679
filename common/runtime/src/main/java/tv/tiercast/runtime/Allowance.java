package tv.tiercast.runtime;

/** So much a second. It may run up to one burst ahead of its rate, and any one draw may be of any size. */
public final class Allowance {
    private final long perSecond;
    private final long burstUs;
    private long spentUntilUs;

    public Allowance(long perSecond, long burstMs) {
        this.perSecond = perSecond;
        this.burstUs = burstMs * 1_000;
    }

    public boolean draw(long amount, long nowMs) {
        long nowUs = nowMs * 1_000;
        if (spentUntilUs > nowUs + burstUs) {
            return false;
        }
        spentUntilUs = Math.max(spentUntilUs, nowUs) + amount * 1_000_000 / perSecond;
        return true;
    }

    /** Takes back so much of what was drawn. */
    public void refund(long amount) {
        spentUntilUs -= amount * 1_000_000 / perSecond;
    }
}
