package tv.tiercast.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one link to an address open. It dials again after a failure or a close, and closes a link on
 * which nothing has arrived for too long. After a renewal it opens the next link before it closes the last, so that
 * the peer does not take this node for dead. Create it anywhere; use it on its loop.
 */
public final class Redialer {
    private static final Logger LOG = LoggerFactory.getLogger(Redialer.class);
    private static final long FIRST_RETRY_MS = 20;
    private static final long LONGEST_PATIENCE_MS = 8 * LinkHandler.HANDSHAKE_MS;
    /** Time for the peer to learn that the new link has taken the old one's place. */
    private static final long OVERLAP_MS = 2_000;

    /** The waits after a link has closed and a quick first dial has failed. Each is shortened by up to {@code jitter} of it. */
    public record BackOff(long firstMs, long longestMs, double jitter) {}

    /** What a caller knows of its peer. */
    public interface Advice {
        /** A peer that has thousands of callers needs longer waits. */
        default BackOff backOff() {
            return FOR_FEW_CALLERS;
        }

        /** Whether another link shows it to be in reach. Silence then means that it is behind, which a new link makes worse. */
        default boolean isInReach() {
            return false;
        }
    }

    /** A link to a peer that is in reach may be silent so many times as long. */
    private static final int SILENCES_IN_REACH = 5;

    private static final BackOff FOR_FEW_CALLERS = new BackOff(2 * FIRST_RETRY_MS, 250, 0);

    private final Network network;
    private final Address address;
    private final Loop loop;
    private final LinkHandler handler;
    private final Advice advice;
    private final Loop.Timer silenceTimer;
    private @Nullable Link link;

    /** The one before it, from which the handler is moving over. */
    private @Nullable Link outgoing;

    private final RecentLines failures = new RecentLines();
    private long retryMs = FIRST_RETRY_MS;
    private long patienceMs = LinkHandler.HANDSHAKE_MS;
    private int silentChecks;
    private boolean dialling = true;
    private boolean closed;

    public Redialer(Network network, Address address, Loop loop, long silenceMs, LinkHandler handler) {
        this(network, address, loop, silenceMs, new Advice() {}, handler);
    }

    public Redialer(Network network, Address address, Loop loop, long silenceMs, Advice advice, LinkHandler handler) {
        this.advice = advice;
        this.network = network;
        this.address = address;
        this.loop = loop;
        this.handler = handler;
        // Silence is counted in checks, not by the clock, so that our own pause closes no link.
        int checks = 4;
        this.silenceTimer = loop.every(Math.max(1, silenceMs / checks), MILLISECONDS, () -> {
            if (link != null && ++silentChecks > (advice.isInReach() ? SILENCES_IN_REACH * checks : checks)) {
                link.abort();
            }
        });
        loop.execute(this::dial);
    }

    /** The open link, if there is one. */
    public @Nullable Link link() {
        return link;
    }

    public void close() {
        closed = true;
        silenceTimer.cancel();
        if (link != null) {
            link.close();
        }
    }

    private void dial() {
        if (!closed) {
            network.dial(address, loop, new Attempt());
        }
    }

    private void renew() {
        if (!dialling) {
            dialling = true;
            dial();
        }
    }

    private void retry() {
        dialling = true;
        BackOff waits = advice.backOff();
        retryMs = Math.min(waits.longestMs, retryMs);
        loop.schedule(Jitter.shorten(retryMs, waits.jitter, loop.nowNanos()), MILLISECONDS, this::dial);
        retryMs = Math.max(waits.firstMs, 2 * retryMs);
    }

    private final class Attempt implements LinkHandler {
        private final long beganMs = loop.nowMs();

        @Override
        public long dialPatienceMs() {
            return patienceMs;
        }

        @Override
        public void onOpen(Link opened) {
            dialling = false;
            patienceMs = HANDSHAKE_MS;
            Link replaced = link;
            boolean movesOver = replaced != null && outgoing == null && handler.onRenewed(opened);
            if (replaced != null) {
                link = null;
                loop.schedule(OVERLAP_MS, MILLISECONDS, replaced::close);
                if (movesOver) {
                    outgoing = replaced;
                } else {
                    handler.onClose(replaced);
                }
            }
            link = opened;
            network.guard().onRenewal(opened, () -> loop.execute(Redialer.this::renew));
            silentChecks = 0;
            if (!movesOver) {
                handler.onOpen(opened);
            }
            if (closed) {
                opened.close();
            }
        }

        @Override
        public void onFrame(Link from, byte[] frame) {
            if (from.equals(link)) {
                silentChecks = 0;
                retryMs = FIRST_RETRY_MS;
                failures.forget();
            }
            if (from.equals(link) || from.equals(outgoing)) {
                handler.onFrame(from, frame);
            }
        }

        @Override
        public void onClose(Link gone) {
            if (gone.equals(outgoing)) {
                outgoing = null;
                handler.onClose(gone);
            } else if (gone.equals(link)) {
                link = null;
                handler.onClose(gone);
                if (!dialling) {
                    retry();
                }
            }
        }

        @Override
        public void onDialFailed(String cause) {
            // A peer that takes the call and says nothing has a queue of callers, and each new call starts at its end.
            if (loop.nowMs() - beganMs >= patienceMs) {
                patienceMs = Math.min(LONGEST_PATIENCE_MS, 2 * patienceMs);
            }
            if (failures.admit(cause, loop.nowMs())) {
                LOG.info("Cannot reach {}: {}", address, cause);
            }
            if (link == null) {
                handler.onDialFailed(cause);
            }
            retry();
        }
    }
}
