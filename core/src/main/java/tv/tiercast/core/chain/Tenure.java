package tv.tiercast.core.chain;

import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Rejected;

/** An agent's time under one epoch, on one link to its forwarder. It first opens the site, and then writes its records. */
sealed interface Tenure permits SiteOpener, ChainWriter {
    /** What follows. */
    enum Outcome {
        GOES_ON,
        OPEN_AGAIN,
        REPLACED;

        /** For a rejected install that no void can mend. */
        static Outcome after(ForwarderEvent rejection) {
            return rejection.getRejected().getCause() == Rejected.Cause.OLD_EPOCH ? REPLACED : OPEN_AGAIN;
        }
    }

    Appender appender();

    /** The site time at which it may have work without any news, apart from its appender's. */
    long dueAtMs();

    /** Does all that is due, but leaves the appender to be flushed. */
    Outcome advance();
}
