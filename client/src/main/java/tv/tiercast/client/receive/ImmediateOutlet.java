package tv.tiercast.client.receive;

import java.util.function.Consumer;
import tv.tiercast.protocol.ts.TsPackets;

/** Gives the sink each unit's packets as soon as it has them, to keep. */
final class ImmediateOutlet implements Outlet {
    private final Packetizer packetizer = new Packetizer();
    private final Consumer<byte[]> sink;

    ImmediateOutlet(Consumer<byte[]> sink) {
        this.sink = sink;
    }

    @Override
    public void write(OutputUnit unit) {
        byte[] packets = new byte[unit.packets() * TsPackets.BYTES];
        for (int index = 0; index < unit.packets(); index++) {
            packetizer.write(unit, index, packets, index * TsPackets.BYTES);
        }
        sink.accept(packets);
    }

    @Override
    public void writeClock(int pid, long ticks) {
        byte[] packet = new byte[TsPackets.BYTES];
        packetizer.writeClock(pid, ticks, false, packet, 0);
        sink.accept(packet);
    }
}
