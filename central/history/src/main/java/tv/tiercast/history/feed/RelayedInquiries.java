package tv.tiercast.history.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import tv.tiercast.history.ask.InquiryExchange;
import tv.tiercast.history.feed.wire.RelayedMessage;
import tv.tiercast.history.row.ChroniclerMessage;

/** The inquiries that a recorder has been passed and has not answered. If it ends, their askers are told at once. */
final class RelayedInquiries {
    private static final int MAX_OPEN = 256;

    private record Call(int controller, long id) {}

    private final Set<Call> open = ConcurrentHashMap.newKeySet();
    private final BiConsumer<Integer, ByteString> sender;

    RelayedInquiries(BiConsumer<Integer, ByteString> sender) {
        this.sender = sender;
    }

    /** Returns whether there was room for it. */
    boolean add(int from, long call) {
        open.add(new Call(from, call));
        return open.size() <= MAX_OPEN;
    }

    /** Sends on an answer of the recorder's, or an inquiry of its own. */
    void passOn(RelayedMessage relayed) {
        try {
            ChroniclerMessage message = ChroniclerMessage.parseFrom(relayed.getMessage());
            if (!message.hasInquiry()) {
                open.remove(new Call(relayed.getController(), message.getCall()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a malformed message for another controller", e);
        }
        sender.accept(relayed.getController(), relayed.getMessage());
    }

    void fail(int from, long call, String cause) {
        if (open.remove(new Call(from, call))) {
            sender.accept(from, InquiryExchange.reply(call, InquiryExchange.failure(cause)));
        }
    }

    void failAll(String cause) {
        open.forEach(call -> fail(call.controller, call.id, cause));
    }
}
