package tv.tiercast.runtime;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a handler a {@link PacedLink} for each of its links, and puts the pieces that come on them together. */
public final class PacedLinks implements LinkHandler {
    /** The largest frame that an accepted link takes in pieces. */
    public static final int MAX_FRAME_BYTES = 10 << 20;

    /** The largest that it takes whole. */
    static final int MAX_WHOLE_BYTES = 256 << 10;

    /** The most that the unfinished frames on all the accepted links of one peer may hold. */
    static final int MAX_UNFINISHED_BYTES = 32 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(PacedLinks.class);
    private static final int LAST_KIND = PacedLink.FIRST_PIECE + 2 * Link.Precedence.values().length - 1;

    private final LinkHandler handler;
    private final Map<Link, Reader> readers = new ConcurrentHashMap<>();

    /** Bytes, by the name in a peer's certificate. */
    private final Multiset<String> unfinishedBytes = ConcurrentHashMultiset.create();

    public PacedLinks(LinkHandler handler) {
        this.handler = handler;
    }

    @Override
    public void onOpen(Link carrier) {
        Reader reader = new Reader(new PacedLink(carrier));
        if (reader.accepted) {
            carrier.limitFrames(MAX_WHOLE_BYTES);
        }
        readers.put(carrier, reader);
        handler.onOpen(reader.link);
    }

    @Override
    public void onFrame(Link carrier, byte[] frame) {
        Reader reader = readers.get(carrier);
        if (reader != null && !reader.refused) {
            reader.read(frame);
        }
    }

    @Override
    public void onClose(Link carrier) {
        Reader reader = readers.remove(carrier);
        if (reader != null) {
            reader.dropUnfinished();
            reader.link.onClosed();
            handler.onClose(reader.link);
        }
    }

    @Override
    public void onDialFailed(String cause) {
        handler.onDialFailed(cause);
    }

    private final class Reader {
        final PacedLink link;
        final boolean accepted;
        boolean refused;

        /** By precedence. */
        private final Map<Integer, ByteArrayOutputStream> unfinished = new HashMap<>(0);

        private boolean heard;

        Reader(PacedLink link) {
            this.link = link;
            this.accepted = link.dialled() == null;
        }

        void read(byte[] frame) {
            int kind = PacedLink.kindOf(frame);
            if (!heard) {
                heard = true;
                link.onFirstFrame(kind == PacedLink.GREETING);
            }
            switch (kind) {
                case PacedLink.WHOLE -> handler.onFrame(link, frame);
                case PacedLink.GREETING -> {}
                case PacedLink.QUESTION -> link.onQuestion();
                case PacedLink.ACKNOWLEDGEMENT -> {
                    if (!link.onAcknowledgement()) {
                        refuse("it has acknowledged what it was not sent");
                    }
                }
                default -> readPiece(kind, frame);
            }
        }

        private void readPiece(int kind, byte[] piece) {
            int rank = (kind - PacedLink.FIRST_PIECE) / 2;
            int bytes = piece.length - PacedLink.HEADER_BYTES;
            ByteArrayOutputStream frame = unfinished.computeIfAbsent(rank, unused -> new ByteArrayOutputStream());
            frame.write(piece, PacedLink.HEADER_BYTES, bytes);
            int peersBytes = unfinishedBytes.add(link.peer().name(), bytes) + bytes;
            if (kind > LAST_KIND) {
                refuse("it has sent a piece of an unknown kind");
            } else if (frame.size() > (accepted ? MAX_FRAME_BYTES : Network.MAX_FRAME_BYTES)) {
                refuse("it has sent " + frame.size() + " bytes of one frame, which is over the limit");
            } else if (accepted && peersBytes > MAX_UNFINISHED_BYTES) {
                refuse("its unfinished frames have over " + MAX_UNFINISHED_BYTES + " bytes");
            } else if ((kind - PacedLink.FIRST_PIECE) % 2 == 1) {
                unfinished.remove(rank);
                unfinishedBytes.remove(link.peer().name(), frame.size());
                handler.onFrame(link, frame.toByteArray());
            }
        }

        void dropUnfinished() {
            unfinished
                    .values()
                    .forEach(frame -> unfinishedBytes.remove(link.peer().name(), frame.size()));
            unfinished.clear();
        }

        private void refuse(String cause) {
            LOG.warn("Closing the link with {}: {}", link.peer().name(), cause);
            refused = true;
            dropUnfinished();
            link.close();
        }
    }
}
