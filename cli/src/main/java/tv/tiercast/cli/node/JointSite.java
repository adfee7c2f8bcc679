package tv.tiercast.cli.node;

import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import java.util.List;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Platform;
import java.util.function.Supplier;

import tv.tiercast.runtime.BurstSender;

/** A trial: lets an agent reach a forwarder in its own process without sockets or TLS. Others still dial the real port. */
final class JointSite {
    private record Callee(Address address, Identity identity, Supplier<Loop> loops, LinkHandler handler) {}

    private volatile @Nullable Callee callee;

    Platform platformOf(Platform real, Identity own) {
        Network network = new Shortcut(real.network(), own);
        return (Platform) java.lang.reflect.Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (proxy, method, arguments) ->
                        method.getName().equals("network") ? network : method.invoke(real, arguments));
    }

    private final class Shortcut implements Network {
        private final Network real;
        private final Identity own;

        Shortcut(Network real, Identity own) {
            this.real = real;
            this.own = own;
        }

        @Override
        public Listener listen(Address address, Supplier<Loop> loops, LinkHandler handler) {
            callee = new Callee(address, own, loops, handler);
            return real.listen(address, loops, handler);
        }

        @Override
        public void dial(Address address, Loop loop, LinkHandler handler) {
            Callee known = callee;
            if (known == null || !known.address.equals(address)) {
                real.dial(address, loop, handler);
                return;
            }
            MemoryLink near = new MemoryLink(loop, handler, known.identity);
            MemoryLink far = new MemoryLink(known.loops.get(), known.handler, own);
            near.other = far;
            far.other = near;
            List.of(far, near).forEach(end -> end.loop.execute(() -> end.handler.onOpen(end)));
        }

        @Override
        public DatagramPort bind(Address address, Loop loop, DatagramHandler handler) {
            return real.bind(address, loop, handler);
        }

        @Override
        public BurstSender bursts() {
            return real.bursts();
        }

        @Override
        public LinkGuard guard() {
            return real.guard();
        }
    }

    private static final class MemoryLink implements Link {
        private final Loop loop;
        private final LinkHandler handler;
        private final Identity peer;
        private MemoryLink other = this;

        MemoryLink(Loop loop, LinkHandler handler, Identity peer) {
            this.loop = loop;
            this.handler = handler;
            this.peer = peer;
        }

        @Override
        public void send(byte[] frame) {
            other.loop.execute(() -> other.handler.onFrame(other, frame));
        }

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public Identity peer() {
            return peer;
        }

        @Override
        public Loop loop() {
            return loop;
        }

        @Override
        public void close() {
            List.of(this, other).forEach(end -> end.loop.execute(() -> end.handler.onClose(end)));
        }
    }
}
