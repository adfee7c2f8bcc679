package tv.tiercast.agent.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the memory that all of a process's web connections hold in messages that have not wholly arrived. Past the
 * bound it closes those that began first. The lanes draw their buffers from the same memory, and stand still without it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
final class UnfinishedMessages {
    /** The rest of a larger body is thrown away as it comes. */
    private static final int MOST_HELD_BYTES = 4 * WebGateway.MAX_CMCD_BYTES;

    private final long limitBytes;
    private final Object2IntLinkedOpenHashMap<Channel> oldestFirst = new Object2IntLinkedOpenHashMap<>();
    private long heldBytes;

    UnfinishedMessages(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** For the head of a pipeline. It counts whole buffers, since a slice of one keeps all of it. */
    ChannelHandler counter() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                charge(context.channel(), ((ByteBuf) bytes).capacity()).forEach(Channel::close);
                context.fireChannelRead(bytes);
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                release(context.channel());
                context.fireChannelInactive();
            }
        };
    }

    /** For the place in the same pipeline where messages are whole. */
    ChannelHandler releaser() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                release(context.channel());
                context.fireChannelRead(message);
            }
        };
    }

    /** Returns the connections that must make room. */
    private synchronized List<Channel> charge(Channel channel, int bytes) {
        int added = Math.min(bytes, MOST_HELD_BYTES - oldestFirst.getInt(channel));
        oldestFirst.addTo(channel, added);
        heldBytes += added;
        List<Channel> evicted = new ArrayList<>(0);
        while (heldBytes > limitBytes) {
            evicted.add(oldestFirst.firstKey());
            heldBytes -= oldestFirst.removeFirstInt();
        }
        return evicted;
    }

    private synchronized void release(Channel channel) {
        heldBytes -= oldestFirst.removeInt(channel);
    }
}
