package tv.tiercast.relay.play;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.relay.RequestNote;

/**
 * The requests by which a relay may have placed a viewer that has other players too: the last that was admitted, and those
 * since that have had no answer. Any other place is another player's.
 */
final class OwnRequests {
    private final List<RequestNote> made = new ArrayList<>();

    void add(long key, int channel) {
        made.add(RequestNote.newBuilder().setKey(key).setChannel(channel).build());
    }

    void onSettled(long key, boolean admitted) {
        made.removeIf(each -> admitted ? each.getKey() != key : each.getKey() == key);
    }

    void onMovedFrom(int channel) {
        made.replaceAll(each ->
                each.getChannel() == channel ? each.toBuilder().clearChannel().build() : each);
    }

    void clear() {
        made.clear();
    }

    boolean isEmpty() {
        return made.isEmpty();
    }

    boolean mayHaveMovedTo(int channel) {
        return made.stream().anyMatch(each -> each.getChannel() == channel);
    }

    List<RequestNote> notes() {
        return List.copyOf(made);
    }

    /** 0 if there is none. */
    long lastKey() {
        return made.isEmpty() ? 0 : made.get(made.size() - 1).getKey();
    }
}
