package tv.tiercast.agent.viewer;

import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.ToViewer;

/** Writes a standby's answers to routine check-ins. Those of a lane have the same body but for its last field, the nonce. */
final class CheckInAnswer {
    final byte[] datagram = new byte[Datagrams.MAX_BYTES];

    private int bodyEnd;

    /** Returns the datagram's length. */
    int write(ViewerMessageHandler reception, int site, SessionRow to, long nonce) {
        if (bodyEnd == 0) {
            byte[] body = ToViewer.newBuilder()
                    .setStandby(reception.self().setNonce(1))
                    .build()
                    .toByteArray();
            System.arraycopy(body, 0, datagram, Datagrams.HEADER_BYTES, body.length);
            bodyEnd = Datagrams.HEADER_BYTES + body.length;
        }
        Datagrams.writeHeader(datagram, Datagrams.TO_VIEWER, site, to.viewer());
        for (int i = 0; i < Long.BYTES; i++) {
            datagram[bodyEnd - Long.BYTES + i] = (byte) (nonce >>> (i * Byte.SIZE));
        }
        return to.seal(datagram, bodyEnd);
    }
}
