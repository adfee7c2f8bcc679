package tv.tiercast.controller.link;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.controller.wire.EncodedFrame;
import tv.tiercast.protocol.site.ToSite;

/** Gathers what one turn of a loop has for agents into one frame for each link. */
public final class AgentOutbox {
    private static final int FLUSH_BYTES = 256 << 10;

    private final Map<AgentLink, EncodedFrame.Builder> frames = new LinkedHashMap<>();
    private int bytes;

    public void add(AgentLink link, ToSite.Builder message) {
        add(link, message.build().toByteString());
    }

    /** Adds an encoded {@link ToSite}. */
    public void add(AgentLink link, ByteString message) {
        frames.computeIfAbsent(link, unused -> EncodedFrame.newBuilder()).addMessages(message);
        bytes += message.size();
        if (bytes >= FLUSH_BYTES) {
            flush();
        }
    }

    public void flush() {
        if (!frames.isEmpty()) {
            frames.forEach((link, frame) -> link.send(frame.build().toByteArray()));
            frames.clear();
            bytes = 0;
        }
    }
}
