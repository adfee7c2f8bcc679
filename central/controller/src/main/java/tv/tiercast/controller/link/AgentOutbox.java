package tv.tiercast.controller.link;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.wire.EncodedFrame;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.SealedChannel;

/** Gathers what one turn of a loop has for agents into one frame for each link. A shard dates its frames, so that they spare a question. */
public final class AgentOutbox {
    private static final int FLUSH_BYTES = 256 << 10;

    /** It leaves room for what a frame has beside its messages. */
    private static final int FULL_POST_BYTES = SealedChannel.MAX_FRAME_BYTES - 160;

    private final Map<AgentLink, EncodedFrame.Builder> frames = new LinkedHashMap<>();
    private final Map<AgentLink, EncodedFrame.Builder> posts = new LinkedHashMap<>();
    private final @Nullable Supplier<ShardPresence> shard;
    private int bytes;

    public AgentOutbox(@Nullable Supplier<ShardPresence> shard) {
        this.shard = shard;
    }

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

    /** For a message that may be lost, repeated or overtaken. See {@link AgentLink#post}. */
    public void post(AgentLink link, ToSite.Builder message) {
        ByteString encoded = message.build().toByteString();
        EncodedFrame.Builder frame = posts.computeIfAbsent(link, unused -> EncodedFrame.newBuilder());
        if (frame.getMessagesCount() > 0 && frame.build().getSerializedSize() + encoded.size() > FULL_POST_BYTES) {
            post(link, frame);
            frame.clear();
        }
        frame.addMessages(encoded);
    }

    private void post(AgentLink link, EncodedFrame.Builder frame) {
        link.post(dated(link, frame));
    }

    private byte[] dated(AgentLink link, EncodedFrame.Builder frame) {
        if (shard != null) {
            frame.setEcho(link.echo().setShard(shard.get()));
        }
        return frame.build().toByteArray();
    }

    public void flush() {
        if (!posts.isEmpty()) {
            posts.forEach(this::post);
            posts.clear();
        }
        if (!frames.isEmpty()) {
            frames.forEach((link, frame) -> link.send(dated(link, frame)));
            frames.clear();
            bytes = 0;
        }
    }
}
