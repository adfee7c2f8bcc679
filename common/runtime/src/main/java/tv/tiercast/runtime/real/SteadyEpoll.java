package tv.tiercast.runtime.real;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in epoll while it waits for nothing. Netty 4.2.21 takes it out and cannot put it back, so a peer that
 * has closed its sending side would lose whatever does not fit the socket at once. {@code PhonePortTest} shows that.
 */
record SteadyEpoll(IoHandler epoll) implements IoHandler {
    private static final class Registration implements IoRegistration {
        private final IoRegistration kept;
        private boolean added;

        Registration(IoRegistration kept) {
            this.kept = kept;
        }

        @Override
        public long submit(IoOps ops) {
            added |= !EpollIoOps.NONE.equals(ops);
            return kept.submit(added && EpollIoOps.NONE.equals(ops) ? EpollIoOps.EPOLLET : ops);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // the interface has it so
        public <T> T attachment() {
            return kept.attachment();
        }

        @Override
        public boolean isValid() {
            return kept.isValid();
        }

        @Override
        public boolean cancel() {
            return kept.cancel();
        }
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(epoll.register(handle));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return epoll.run(context);
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return epoll.isCompatible(type);
    }
}
