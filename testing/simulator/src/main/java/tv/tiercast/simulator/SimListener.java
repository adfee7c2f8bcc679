package tv.tiercast.simulator;

import java.util.function.Supplier;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** A listening socket. */
final class SimListener extends SimSocket implements Network.Listener {
    private final Supplier<Loop> loops;
    private final LinkHandler handler;

    SimListener(SimProcess process, Address address, Supplier<Loop> loops, LinkHandler handler) {
        super(process, address);
        this.loops = loops;
        this.handler = handler;
    }

    SimLink.End accept() {
        return new SimLink.End(process(), (SimLoop) loops.get(), handler);
    }
}
