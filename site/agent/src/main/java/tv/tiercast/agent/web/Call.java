package tv.tiercast.agent.web;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.viewer.TierInUse;
import tv.tiercast.protocol.viewer.Report;

/** What a web player wants, whether it came by HTTP, WebSocket or CMCD. With neither part it is a sign of life. */
record Call(@Nullable Wish wish, @Nullable Reading reading, boolean checksIn, Cmcd.@Nullable Unmeasured unmeasured) {
    static final Call PING = new Call(null, null);
    /** At a standby: the player waits there to hear of a takeover. */
    static final Call CHECK_IN = new Call(null, null, true, null);

    Call(@Nullable Wish wish, @Nullable Reading reading) {
        this(wish, reading, false, null);
    }

    boolean leaves() {
        return wish != null && wish.channel() == 0;
    }

    static Call of(Cmcd.Finding finding) {
        return finding instanceof Throughput measured
                ? new Call(null, new Reading(measured::reportOn, 0, measured.ageMs()))
                : new Call(null, null, false, (Cmcd.Unmeasured) finding);
    }

    /**
     * A join, channel change or leave.
     *
     * @param id null to have the agent name the request
     */
    record Wish(int channel, String device, @Nullable RequestId id) {}

    /**
     * A measurement.
     *
     * @param reportOnTier given the tier that the viewer holds
     * @param clockId the clock of the report's own date; 0 to date it {@code ageMs} before its arrival
     */
    record Reading(Function<TierInUse, Report> reportOnTier, long clockId, long ageMs) {
        Reading(Report report, long clockId, long ageMs) {
            this(tier -> report, clockId, ageMs);
        }
    }
}
