package tv.tiercast.relay.phone;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.ticket.Ticket;

/**
 * One well-formed HTTP request, whose ticket has not been checked.
 *
 * @param channel 0 for a list
 * @param origin the scheme and host by which the phone has reached us
 */
public record PhoneCall(
        Kind kind, int channel, long segment, Ticket ticket, String device, String origin, PhoneConnection connection) {
    public static final String USUAL_DEVICE = "phone";

    public enum Kind {
        LIST_OF_TS("audio/x-mpegurl; charset=utf-8"),
        LIST_OF_HLS(LIST_OF_TS.type),
        TS("video/mp2t"),
        /** The master playlist, which a player asks for once, when its viewer picks the channel. */
        HLS_START("application/vnd.apple.mpegurl"),
        HLS_PLAYLIST(HLS_START.type),
        HLS_SEGMENT(TS.type);

        /** The media type of the answer. */
        public final String type;

        Kind(String type) {
            this.type = type;
        }
    }

    /** By its ticket's packages. The agent decides; this only foretells it. */
    boolean mayWatch(ChannelGuide.Entry entry) {
        List<String> own = ticket.claims().getPackagesList();
        return own.isEmpty() || !Collections.disjoint(own, entry.getPackagesList());
    }

    void answer(ByteString body) {
        connection.answer(kind.type, body);
    }

    void answer(CharSequence text) {
        answer(ByteString.copyFromUtf8(text.toString()));
    }

    void refuse(int status, String why) {
        connection.refuse(status, why);
    }
}
