package tv.tiercast.api.wire;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import tv.tiercast.api.model.AuditTrail;

/** The mark on an answer that rests on settings which its controller could not confirm. */
public final class Staleness {
    private static final String FIELD = "settings_stale";

    private Staleness() {}

    public static <A extends Message> A marked(A answer) {
        if (answer instanceof AuditTrail trail) {
            return Endpoint.build(answer, trail.toBuilder().setIncomplete(true));
        }
        FieldDescriptor field = answer.getDescriptorForType().findFieldByName(FIELD);
        return field == null
                ? answer
                : Endpoint.build(answer, answer.toBuilder().setField(field, true));
    }

    public static boolean isMarked(Message answer) {
        FieldDescriptor field = answer.getDescriptorForType().findFieldByName(FIELD);
        return field != null && answer.hasField(field);
    }
}
