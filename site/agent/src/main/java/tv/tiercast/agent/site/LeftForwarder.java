package tv.tiercast.agent.site;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import tv.tiercast.protocol.site.MoveMark;

/** Remembers that the site has moved to another forwarder. It is in the note at ours, until an owner replaces that. */
final class LeftForwarder {
    private MoveMark mark = MoveMark.getDefaultInstance();

    /** The agent that was taken to be elsewhere knows better, if it is here. */
    boolean isLeftFor(String ownAddress) {
        return mark.hasOwner() && mark.getOwner() != ownAddress.hashCode();
    }

    void onMovedTo(String ownersAddress) {
        mark = MoveMark.newBuilder().setOwner(ownersAddress.hashCode()).build();
    }

    void clear() {
        mark = MoveMark.getDefaultInstance();
    }

    void onNote(ByteString note) {
        try {
            mark = DiscardUnknownFieldsParser.wrap(MoveMark.parser()).parseFrom(note);
        } catch (InvalidProtocolBufferException e) {
            clear(); // the keyring warns of it
        }
    }

    ByteString marked(ByteString note) {
        return note.isEmpty() || !mark.hasOwner() ? note : note.concat(mark.toByteString());
    }
}
