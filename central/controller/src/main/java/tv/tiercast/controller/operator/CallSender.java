package tv.tiercast.controller.operator;

/** What is known of whoever made a call, which tells whether they may have made a later one. Any thread may ask. */
public interface CallSender {
    /** One in this very process, which waits for its answer. */
    CallSender AT_HAND = () -> false;

    boolean gaveUp();

    /** The call was sent no longer ago than this. 0: it was not on any network. */
    default long ageMs() {
        return 0;
    }
}
