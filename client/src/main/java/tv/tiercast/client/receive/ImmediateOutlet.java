package tv.tiercast.client.receive;

import java.util.function.Consumer;
import tv.tiercast.protocol.ts.TsPackets;

/** Gives the sink each unit's packets as soon as it has them, to keep. */
final class ImmediateOutlet implements Outlet {
    private final Packetizer packetizer = new Packetizer();
    private final Consumer<byte[]> sink;
    private long clock = TsPackets.NO_TIME;
    private boolean jumps;

    ImmediateOutlet(Consumer<byte[]> sink) {
        this.sink = sink;
    }

    @Override
    public void write(OutputUnit unit) {
        sink.accept(packetizer.packetsOf(unit));
    }

    @Override
    public void writeClock(int pid, long ticks) {
        byte[] packet = new byte[TsPackets.BYTES];
        packetizer.writeClock(pid, ticks, jumps, packet, 0);
        clock = ticks;
        jumps = false;
        sink.accept(packet);
    }

    @Override
    public void keepSendersTime(long beganTicks, long beganMs) {
        jumps |= TimeLine.isJump(clock, beganTicks);
    }
}
