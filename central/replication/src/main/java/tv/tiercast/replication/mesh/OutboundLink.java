package tv.tiercast.replication.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Redialer;

/** One link that this node keeps open to another controller. Any thread may send on it. */
final class OutboundLink implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long SILENCE_MS = 2_000;
    private static final long ANSWER_MS = 250;
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private final Address address;
    private final Loop loop;
    private final Supplier<Hello> hello;
    private final Runnable onOpened;
    private final BiConsumer<Link, Notice> onNotice;
    private @Nullable Redialer redialer;
    private volatile @Nullable Link open;
    private String lastProblem = "";

    OutboundLink(
            Address address, Loop loop, Supplier<Hello> hello, Runnable onOpened, BiConsumer<Link, Notice> onNotice) {
        this.address = address;
        this.loop = loop;
        this.hello = hello;
        this.onOpened = onOpened;
        this.onNotice = onNotice;
    }

    OutboundLink start(Network network, BooleanSupplier hasPulse) {
        Redialer.Advice advice = new Redialer.Advice() {
            @Override
            public boolean isInReach() {
                return hasPulse.getAsBoolean();
            }
        };
        loop.execute(() -> redialer = new Redialer(network, address, loop, SILENCE_MS, advice, this));
        return this;
    }

    void stop() {
        loop.execute(() -> {
            if (redialer != null) {
                redialer.close();
            }
        });
    }

    /** A greeting that a power loss has swallowed draws no reset, so the link would have to fall silent first. */
    void onPeerStarted() {
        loop.execute(() -> {
            Link greeted = redialer == null || open != null ? null : redialer.link();
            if (greeted != null) {
                loop.schedule(ANSWER_MS, MILLISECONDS, () -> {
                    if (open == null) {
                        greeted.abort();
                    }
                });
            }
        });
    }

    Address address() {
        return address;
    }

    /** Drops the frame if there is no link, or the peer has stopped reading. */
    void send(byte[] frame) {
        Link link = open;
        if (link != null && link.queuedBytes() < MAX_QUEUED_BYTES) {
            link.send(frame);
        }
    }

    long queuedBytes() {
        Link link = open;
        return link == null ? 0 : link.queuedBytes();
    }

    @Override
    public void onOpen(Link link) {
        if (link.peer().role() != Identity.Role.CONTROLLER) {
            giveUp(link, link.peer().name() + " is not a controller");
            return;
        }
        link.send(hello.get().toByteArray());
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        if (link.peer().role() != Identity.Role.CONTROLLER) {
            return;
        }
        try {
            Notice notice = Notice.parseFrom(frame);
            if (notice.getRefusal().isEmpty()) {
                if (open == null) {
                    open = link; // not before the answer, for the peer moves the link to another loop
                    onOpened.run();
                }
                onNotice.accept(link, notice);
            } else {
                giveUp(link, notice.getRefusal());
            }
        } catch (InvalidProtocolBufferException e) {
            giveUp(link, "it sent a malformed frame");
        }
    }

    @Override
    public void onClose(Link link) {
        open = null;
    }

    private void giveUp(Link link, String problem) {
        if (!problem.equals(lastProblem) && hello.get().getLane() == Mesh.CONTROL_LANE) {
            LOG.error("Cannot work with the controller at {}: {}", address, problem);
            lastProblem = problem;
        }
        open = null;
        link.close();
    }
}
