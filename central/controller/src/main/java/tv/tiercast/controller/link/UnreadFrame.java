package tv.tiercast.controller.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;

/**
 * An {@link AgentFrame} that is only cut apart, so that each site's limits apply before its messages are parsed.
 *
 * @param messages encoded {@link FromSite}s
 * @param rest the frame without them
 */
record UnreadFrame(List<ByteString> messages, ByteString rest) {
    private static final int MAX_FIELDS = 1 << 16;
    private static final int MESSAGE_TAG = AgentFrame.MESSAGES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int SITE_TAG = FromSite.SITE_FIELD_NUMBER << 3;

    static UnreadFrame of(byte[] frame) throws IOException {
        ByteString whole = UnsafeByteOperations.unsafeWrap(frame);
        CodedInputStream input = whole.newCodedInput();
        input.enableAliasing(true);
        List<ByteString> messages = new ArrayList<>();
        List<ByteString> rest = new ArrayList<>();
        while (!input.isAtEnd()) {
            int start = input.getTotalBytesRead();
            int tag = input.readTag();
            if (messages.size() + rest.size() == MAX_FIELDS
                    || WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
                throw new InvalidProtocolBufferException("it has a group, or over " + MAX_FIELDS + " fields");
            }
            if (tag == MESSAGE_TAG) {
                messages.add(input.readBytes());
            } else {
                input.skipField(tag);
                rest.add(whole.substring(start, input.getTotalBytesRead()));
            }
        }
        return new UnreadFrame(messages, ByteString.copyFrom(rest));
    }

    /** It is a message's first field, and is left out for site 0. */
    static int siteOf(ByteString message) throws IOException {
        CodedInputStream input = message.newCodedInput();
        return input.readTag() == SITE_TAG ? input.readUInt32() : 0;
    }

    static FromSite parse(ByteString message) throws IOException {
        FromSite parsed = FromSite.parseFrom(message);
        if (parsed.getSite() != siteOf(message)) {
            throw new InvalidProtocolBufferException("a message does not begin with its site");
        }
        return parsed;
    }
}
