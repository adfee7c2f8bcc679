package tv.tiercast.client.receive;

import java.util.Deque;

/** A group's pieces, as one {@link Splicer} gets them. */
interface PieceSource {
    /** In the order that they ended. The caller takes them, and changes none. */
    Deque<StreamPiece> pieces();

    /** When the group's last datagram came. */
    long heardMs();

    /** Call when nothing more will come. */
    void flush();
}
