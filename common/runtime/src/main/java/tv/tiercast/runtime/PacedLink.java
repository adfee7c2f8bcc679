package tv.tiercast.runtime;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a link on which a large frame keeps no urgent one waiting. Frames go in pieces, and only as fast as the
 * other end acknowledges them, so that a backlog stays here, where it can be overtaken. {@link PacedLinks} is the other half.
 */
final class PacedLink implements Link {
    static final int PIECE_BYTES = 4 << 10;

    /** Its own frames begin with these and a kind. To a peer that does not pace, the greeting is an unknown protobuf field. */
    private static final byte[] MARK = {(byte) 0xFA, 0x7F};

    static final int HEADER_BYTES = MARK.length + 1;

    // The kinds. Each precedence has two from FIRST_PIECE on, of which the second ends a frame.
    static final int WHOLE = -1;
    static final int GREETING = 0;
    static final int QUESTION = 1;
    static final int ACKNOWLEDGEMENT = 2;
    static final int FIRST_PIECE = 3;

    private enum Peer {
        UNHEARD,
        PACES,
        /** An earlier release, which must still be able to read why it is refused. */
        TAKES_WHOLE_FRAMES
    }

    private static final class Waiting {
        final byte[] frame;
        final List<Runnable> afterwards = new ArrayList<>(0);
        int sentBytes;

        Waiting(byte[] frame) {
            this.frame = frame;
        }
    }

    private final Link carrier;
    private final SendWindow window = new SendWindow();
    private final List<ArrayDeque<Waiting>> queues = Stream.of(Precedence.values())
            .map(unused -> new ArrayDeque<Waiting>(1))
            .toList();
    private Peer other = Peer.UNHEARD;
    private long waitingBytes;
    private boolean closed;

    PacedLink(Link carrier) {
        this.carrier = carrier;
        carrier.send(marked(GREETING, 0));
    }

    static int kindOf(byte[] frame) {
        boolean marked = frame.length >= HEADER_BYTES && frame[0] == MARK[0] && frame[1] == MARK[1];
        return marked ? Byte.toUnsignedInt(frame[MARK.length]) : WHOLE;
    }

    synchronized void onFirstFrame(boolean greeting) {
        other = greeting ? Peer.PACES : Peer.TAKES_WHOLE_FRAMES;
        sendWhatMayGo();
    }

    void onQuestion() {
        carrier.send(marked(ACKNOWLEDGEMENT, 0));
    }

    /** Returns false if none was asked for. */
    synchronized boolean onAcknowledgement() {
        boolean asked = window.onAcknowledged(loop().nowMs());
        sendWhatMayGo();
        return asked;
    }

    synchronized void onClosed() {
        closed = true;
        queues.forEach(ArrayDeque::clear);
        waitingBytes = 0;
    }

    @Override
    public void send(byte[] frame) {
        send(frame, Precedence.IN_TURN);
    }

    @Override
    public synchronized void send(byte[] frame, Precedence precedence) {
        if (waitingBytes + frame.length > MAX_QUEUED_BYTES) {
            onClosed();
            carrier.close();
        } else if (!closed) {
            queueOf(precedence).add(new Waiting(frame));
            waitingBytes += frame.length;
            sendWhatMayGo();
        }
    }

    @Override
    public synchronized boolean hasBacklog() {
        return !queueOf(Precedence.IN_TURN).isEmpty();
    }

    @Override
    public synchronized void afterWriting(Runnable task) {
        if (hasBacklog()) {
            queueOf(Precedence.IN_TURN).getLast().afterwards.add(task);
        } else if (!closed) {
            carrier.afterWriting(task);
        }
    }

    @Override
    public synchronized long queuedBytes() {
        return waitingBytes + carrier.queuedBytes();
    }

    private void sendWhatMayGo() {
        long nowMs = loop().nowMs();
        for (int rank = 0; rank < queues.size(); rank++) {
            ArrayDeque<Waiting> queue = queues.get(rank);
            boolean paced = rank > 0 && other != Peer.TAKES_WHOLE_FRAMES;
            boolean behind = rank == queues.size() - 1;
            while (!queue.isEmpty()) {
                Waiting next = queue.element();
                if (other == Peer.UNHEARD ? paced || !goesWhole(next.frame) : paced && !window.hasRoom(behind, nowMs)) {
                    return;
                }
                int bytes = sendPiece(next, rank);
                if (paced && window.onSent(bytes, nowMs)) {
                    carrier.send(marked(QUESTION, 0));
                }
                if (next.sentBytes == next.frame.length) {
                    queue.remove().afterwards.forEach(carrier::afterWriting);
                }
            }
        }
    }

    private int sendPiece(Waiting next, int rank) {
        int bytes = next.frame.length - next.sentBytes;
        if (goesWhole(next.frame)) {
            carrier.send(next.frame);
        } else {
            int kind = FIRST_PIECE + 2 * rank + (bytes <= PIECE_BYTES ? 1 : 0);
            bytes = Math.min(bytes, PIECE_BYTES);
            byte[] piece = marked(kind, bytes);
            System.arraycopy(next.frame, next.sentBytes, piece, HEADER_BYTES, bytes);
            carrier.send(piece);
        }
        next.sentBytes += bytes;
        waitingBytes -= bytes;
        return bytes;
    }

    private boolean goesWhole(byte[] frame) {
        return other == Peer.TAKES_WHOLE_FRAMES || (frame.length <= PIECE_BYTES && kindOf(frame) == WHOLE);
    }

    private ArrayDeque<Waiting> queueOf(Precedence precedence) {
        return queues.get(
                switch (precedence) {
                    case AHEAD -> 0;
                    case IN_TURN -> 1;
                    case BEHIND -> 2;
                });
    }

    private static byte[] marked(int kind, int bytes) {
        byte[] frame = Arrays.copyOf(MARK, HEADER_BYTES + bytes);
        frame[MARK.length] = (byte) kind;
        return frame;
    }

    @Override
    public Link carrier() {
        return carrier;
    }

    @Override
    public void flush() {
        carrier.flush();
    }

    @Override
    public Identity peer() {
        return carrier.peer();
    }

    @Override
    public @Nullable InetSocketAddress dialled() {
        return carrier.dialled();
    }

    @Override
    public Loop loop() {
        return carrier.loop();
    }

    @Override
    public void close() {
        carrier.close();
    }

    @Override
    public void abort() {
        carrier.abort();
    }
}
