package tv.tiercast.client.receive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's last few seconds, taken apart once for any number of {@link PacedPlayer}s. One thread gives it datagrams,
 * and players may be on others.
 */
public final class TierCache {
    /** No player starts from an older key frame. */
    public static final long KEEP_MS = OutputClock.MOST_DELAY_MS;

    /** By then a key frame is old enough to start from, and no move is still looking for the sound that came ahead of it. */
    private static final long KEY_AGE_MS = 500;
    /** Each piece is work for every player. A rich program has 500 a second. */
    private static final int MOST_PIECES_PER_S = 2_000;

    private static final class Link {
        final @Nullable StreamPiece piece;
        final long number;
        volatile @Nullable Link next;

        Link(@Nullable StreamPiece piece, long number) {
            this.number = number;
            this.piece = piece;
        }
    }

    private final Demuxer demuxer;
    private final Deque<Link> beforeKeys = new ArrayDeque<>();

    /** The link before the first piece that is kept. */
    private volatile Link oldest = new Link(null, 0);

    private volatile Link newest = oldest;
    private volatile @Nullable MediaFrame newestLead;
    private volatile long heardMs;
    private volatile boolean hasHadKeyFrame;
    private long countedSecond;
    private int piecesInSecond;

    public TierCache(long nowMs) {
        demuxer = new Demuxer(nowMs);
        heardMs = nowMs;
    }

    /** Takes a datagram, and forgets what is older than {@code keepMs}, which is at most {@link #KEEP_MS}. */
    public synchronized void onDatagram(byte[] data, int length, long nowMs, long keepMs) {
        if (heardMs != nowMs) {
            heardMs = nowMs;
        }
        take(data, length, nowMs, keepMs);
    }

    /** The same for one that is given late. Their times must not go back. */
    public synchronized void onEarlierDatagram(byte[] data, long arrivedMs, long nowMs) {
        heardMs = nowMs;
        take(data, data.length, arrivedMs, KEEP_MS);
    }

    private void take(byte[] data, int length, long nowMs, long keepMs) {
        demuxer.onDatagram(data, length, nowMs);
        if (!demuxer.pieces.isEmpty()) {
            publish();
            for (Link next = oldest.next;
                    next != null && nowMs - requireNonNull(next.piece).arrivedMs() > keepMs;
                    next = next.next) {
                oldest = next;
            }
            forgetUpToKeyFrame(nowMs);
        }
    }

    public long heardMs() {
        return heardMs;
    }

    /** Why it gives no picture, supposing that it gives none: such as "it has no key frames". */
    public synchronized String obstacle() {
        return demuxer.obstacle();
    }

    /** How many malformed packets it has dropped since the last call. */
    public synchronized int takeMalformed() {
        return demuxer.takeMalformed();
    }

    /** Null until its tables have been read. */
    public @Nullable TsProgram program() {
        StreamPiece last = newest.piece;
        return last == null ? null : last.program();
    }

    public boolean hasHadKeyFrame() {
        return hasHadKeyFrame;
    }

    public boolean isScrambled() {
        MediaFrame lead = newestLead;
        return lead != null && lead.scrambled;
    }

    @Nullable
    MediaFrame newestLead() {
        return newestLead;
    }

    /** Reads from the newest picture that passes the test. Null if none does. */
    @Nullable
    Cursor readFrom(Predicate<MediaFrame> test) {
        Link found = null;
        Link before = oldest;
        for (Link link = before.next; link != null; before = link, link = link.next) {
            if (link.piece instanceof MediaFrame frame && frame.leads() && test.test(frame)) {
                found = before;
            }
        }
        return found == null ? null : new Cursor(found, piece -> true);
    }

    /** Reads all the pieces that pass the test, when their turn comes. */
    Cursor readAll(Predicate<StreamPiece> test) {
        return new Cursor(oldest, test);
    }

    /** A player starts from the newest key frame that is old enough. Only one of a scrambled tier may go on from further back. */
    private void forgetUpToKeyFrame(long nowMs) {
        while (!beforeKeys.isEmpty() && nowMs - pieceAfter(beforeKeys.element()).arrivedMs() >= KEY_AGE_MS) {
            Link before = beforeKeys.remove();
            if (!isScrambled() && before.number > oldest.number) {
                oldest = before;
            }
        }
    }

    private static StreamPiece pieceAfter(Link link) {
        return requireNonNull(requireNonNull(link.next).piece);
    }

    private void publish() {
        if (demuxer.heardMs() / 1_000 != countedSecond) {
            countedSecond = demuxer.heardMs() / 1_000;
            piecesInSecond = 0;
        }
        for (StreamPiece piece = demuxer.pieces.poll(); piece != null; piece = demuxer.pieces.poll()) {
            // Half is kept for frames, so that a flood of tables leaves the picture alone.
            if (piecesInSecond < (piece instanceof MediaFrame ? MOST_PIECES_PER_S : MOST_PIECES_PER_S / 2)) {
                piecesInSecond++;
                Link link = new Link(piece, newest.number + 1);
                newest.next = link;
                if (piece instanceof MediaFrame frame && frame.leads()) {
                    newestLead = frame;
                    if (frame.key) {
                        beforeKeys.add(newest);
                        hasHadKeyFrame = true;
                    }
                }
                newest = link;
            }
        }
    }

    private synchronized void flush() {
        demuxer.flush();
        publish();
    }

    /** One player's place in the group. */
    final class Cursor implements PieceSource {
        private final Deque<StreamPiece> pieces = new ArrayDeque<>();
        private final Predicate<StreamPiece> test;
        private Link last;

        private Cursor(Link before, Predicate<StreamPiece> test) {
            this.last = before;
            this.test = test;
        }

        TierCache tier() {
            return TierCache.this;
        }

        @Override
        public Deque<StreamPiece> pieces() {
            for (Link next = last.next; next != null; next = next.next) {
                last = next;
                if (test.test(requireNonNull(next.piece))) {
                    pieces.add(next.piece);
                }
            }
            return pieces;
        }

        @Override
        public long heardMs() {
            return heardMs;
        }

        @Override
        public void flush() {
            TierCache.this.flush();
        }
    }
}
