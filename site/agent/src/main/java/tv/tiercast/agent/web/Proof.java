package tv.tiercast.agent.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import tv.tiercast.agent.viewer.Credential;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ticket.Ticket;

/**
 * What a web player shows: its ticket, or a pass. A pass is the ticket with a signature in place of its secret, and can do
 * little, so a URL that holds one may end up in a log. A redirect's is good for one path and a few minutes. A report pass
 * lasts as long as its ticket, and is good only for reports.
 *
 * @param passUntilS 0 for a ticket
 * @param path that of the call; empty for a ticket or a report pass
 */
record Proof(Ticket ticket, long passUntilS, String path) {
    /** It allows for agents that are cut off, and whose clocks differ. */
    static final long PASS_LASTS_S = 300;

    private static final String REPORT_PREFIX = "report.";

    static Proof of(Ticket ticket) {
        return new Proof(ticket, 0, "");
    }

    /** Reads what {@link #toPass} or {@link #toReportPass} wrote. */
    static Proof ofPass(String text, String path, boolean onlyReports) {
        if (text.startsWith(REPORT_PREFIX)) {
            if (!onlyReports) {
                throw new Rejection(
                        HttpResponseStatus.FORBIDDEN, "this pass can only report; make this call with your ticket");
            }
            return new Proof(PlayerJson.ticket(text.substring(REPORT_PREFIX.length())), Long.MAX_VALUE, "");
        }
        int dot = text.indexOf('.');
        Long untilS = dot < 0 ? null : Longs.tryParse(text.substring(0, dot));
        if (untilS == null || untilS <= 0) {
            throw new Rejection(
                    HttpResponseStatus.UNAUTHORIZED, "the pass is damaged; repeat the call with your ticket");
        }
        return new Proof(PlayerJson.ticket(text.substring(dot + 1)), untilS, path);
    }

    static String toPass(Ticket ticket, long untilS, String path) {
        return untilS + "." + signed(ticket, untilS, path);
    }

    static String toReportPass(Ticket ticket) {
        return REPORT_PREFIX + signed(ticket, Long.MAX_VALUE, "");
    }

    private static String signed(Ticket ticket, long untilS, String path) {
        return new Ticket(ticket.claims(), ticket.claimBytes(), sign(ticket.key(), untilS, path)).toText();
    }

    boolean isPass() {
        return passUntilS != 0;
    }

    boolean onlyReports() {
        return isPass() && path.isEmpty();
    }

    /** Whether only the holder of that credential's secret can have made it. */
    boolean proves(Credential credential) {
        return ticket.key()
                .matches(isPass() ? DatagramKey.of(sign(credential.key(), passUntilS, path)) : credential.key());
    }

    private static ByteString sign(DatagramKey secret, long untilS, String path) {
        byte[] mac = Hashing.hmacSha256(Bytes.concat(Longs.toByteArray(secret.k0()), Longs.toByteArray(secret.k1())))
                .hashString("tiercast pass " + untilS + " " + path, UTF_8)
                .asBytes();
        return ByteString.copyFrom(mac, 0, DatagramKey.BYTES);
    }
}
