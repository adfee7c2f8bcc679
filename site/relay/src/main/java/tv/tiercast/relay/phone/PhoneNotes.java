package tv.tiercast.relay.phone;

import java.util.concurrent.CompletionStage;
import tv.tiercast.protocol.relay.PhoneNote;

/** Where a relay leaves what the next must know of a phone, ahead of its regular notes. */
public interface PhoneNotes {
    /** The forwarder has it even if this process dies at once. */
    void note(PhoneNote note);

    /** The same, and then tells whether its lasting part would outlive the machine too. */
    CompletionStage<Boolean> save(PhoneNote note);
}
