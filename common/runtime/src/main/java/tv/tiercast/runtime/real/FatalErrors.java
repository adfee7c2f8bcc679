package tv.tiercast.runtime.real;

/** An {@link Error}, such as exhausted memory, stops the node. One that ran on without a thread or a socket would hang unseen. */
public final class FatalErrors {
    private FatalErrors() {}

    /** For code that outlives a failure, and for tasks whose library would swallow one. */
    public static void passOn(Throwable failure) {
        if (failure instanceof Error) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
        }
    }
}
