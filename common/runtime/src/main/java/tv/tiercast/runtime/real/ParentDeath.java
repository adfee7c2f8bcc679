package tv.tiercast.runtime.real;

/** Ties a child process's life to its parent's. */
public final class ParentDeath {
    private static final int PR_SET_PDEATHSIG = 1;
    private static final long SIGKILL = 9;

    private ParentDeath() {}

    /** Has Linux kill this process when the thread that started it ends. Elsewhere it does nothing. */
    public static void killsThisProcess() {
        if (NativeCalls.tryToBind(ParentDeath.class)) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
        }
    }

    private static native int prctl(int option, long signal);
}
