package tv.tiercast.controller.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;

/** What an encoded message would cost to parse. Its length does not tell, since two bytes can make an object of a hundred. */
final class WireWeight {
    /** About the length of a record's row, so that a sound message weighs about as much as it is long. */
    private static final int BYTES_PER_OBJECT = 16;

    private static final int MAX_DEPTH = 16;

    /** The steps of a shorter message cannot cost much more than the message itself is charged. */
    private static final int SHORT_BYTES = 512;

    private static final FieldDescriptor STEPS =
            SiteAppend.getDescriptor().findFieldByNumber(SiteAppend.STEPS_FIELD_NUMBER);

    private final CodedInputStream input;
    private final boolean weighsSteps;
    private final int mostObjects;
    private int objects;

    private WireWeight(ByteString message, int limit) {
        input = message.newCodedInput();
        weighsSteps = message.size() > SHORT_BYTES;
        mostObjects = limit / BYTES_PER_OBJECT;
    }

    /** In bytes' worth. It builds nothing, and stops reading once the weight is above the limit. */
    static int of(ByteString message, Descriptor type, int limit) throws IOException {
        WireWeight scan = new WireWeight(message, limit);
        if (message.size() <= limit) {
            scan.count(type, 0);
        }
        return Math.max(message.size(), scan.objects * BYTES_PER_OBJECT);
    }

    /** Steps are stored unread, but a rebuild will parse them. */
    private @Nullable Descriptor typeIn(FieldDescriptor field) {
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            return field.getMessageType();
        }
        return weighsSteps && field.equals(STEPS) ? ChainStep.getDescriptor() : null;
    }

    private void count(Descriptor type, int depth) throws IOException {
        while (objects <= mostObjects && !input.isAtEnd()) {
            int tag = input.readTag();
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            if (depth > MAX_DEPTH || wireType == WireFormat.WIRETYPE_START_GROUP) {
                throw new InvalidProtocolBufferException("it nests as no message does");
            }
            boolean known = field != null && field.getLiteType().getWireType() == wireType;
            objects += known && wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED ? 0 : 1;
            Descriptor nested = field != null && known ? typeIn(field) : null;
            if (nested != null) {
                int outer = input.pushLimit(input.readRawVarint32());
                count(nested, depth + 1);
                input.popLimit(outer);
            } else {
                input.skipField(tag);
            }
        }
    }
}
