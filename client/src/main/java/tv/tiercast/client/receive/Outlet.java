package tv.tiercast.client.receive;

import tv.tiercast.protocol.ts.TsPackets;

/** Where a {@link Muxer}'s units become packets: at once for a player that buffers, or paced for a line. */
interface Outlet {
    void write(OutputUnit unit);

    /** A reading of the sender's clock, on the output's time line. */
    void writeClock(int pid, long ticks);

    /** The sender took from one of these readings to the other to send what is written next. */
    default void setSpan(long fromTicks, long untilTicks) {}

    /**
     * The first reading of the output's clock at which a key frame that began to arrive at this time can be sent.
     * {@code NO_TIME} unless the outlet has a clock of its own running.
     */
    default long earliestTicks(long beganMs) {
        return TsPackets.NO_TIME;
    }

    /** What is written from here on cannot be restamped, and began at this reading. The clock jumps to it, if it must. */
    void keepSendersTime(long beganTicks, long beganMs);

    /** The stream's tables name this PID for the clock. */
    default void setClockPid(int pid) {}
}
