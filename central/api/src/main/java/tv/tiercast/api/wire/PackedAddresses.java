package tv.tiercast.api.wire;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.BadInputException;

/** Nobody can read a group's address in the integer that messages carry, so JSON gives it as text too. */
public final class PackedAddresses {
    /** Follows each packed {@code address}. It is read-only: a reader takes no address from it. */
    public static final String TEXT_FIELD = "address_text";

    private static final String FIELD = "address";

    private PackedAddresses() {}

    public static boolean isOne(FieldDescriptor field) {
        return field.getType() == FieldDescriptor.Type.UINT64 && field.getName().equals(FIELD);
    }

    static boolean isTextOfOne(Message.Builder message, String name) {
        FieldDescriptor packed =
                name.equals(TEXT_FIELD) ? message.getDescriptorForType().findFieldByName(FIELD) : null;
        return packed != null && isOne(packed);
    }

    /** One of the two has been edited, and there is no telling which. */
    static void requireSame(long address, String shown, String path) {
        if (!shown.equals(text(address))) {
            throw new BadInputException("'" + path + "' has the address '" + text(address) + "' and the address_text '"
                    + Scalars.shorten(shown)
                    + "'. To change it, write it as text in 'address', or leave 'address_text' out");
        }
    }

    /** {@code value} is one address, or a column of them. */
    static void writeText(JsonGenerator out, Object value) throws IOException {
        out.writeFieldName(TEXT_FIELD);
        if (value instanceof List<?> column) {
            out.writeStartArray();
            for (Object address : column) {
                out.writeString(text((Long) address));
            }
            out.writeEndArray();
        } else {
            out.writeString(text((Long) value));
        }
    }

    private static String text(long address) {
        return address == 0 ? "" : GroupAddress.format(address);
    }
}
