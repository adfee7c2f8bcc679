package tv.tiercast.relay.play;

import java.util.ArrayList;
import java.util.List;

/**
 * The requests by which a relay may have placed a viewer that has other players too: the last that was admitted, and those
 * since that have had no answer. Any other place is another player's.
 */
final class OwnRequests {
    /** @param channel 0 once the viewer has had it and moved on */
    private record Made(long key, int channel) {}

    private final List<Made> made = new ArrayList<>();

    void add(long key, int channel) {
        made.add(new Made(key, channel));
    }

    void onSettled(long key, boolean admitted) {
        made.removeIf(each -> admitted ? each.key != key : each.key == key);
    }

    void onMovedFrom(int channel) {
        made.replaceAll(each -> each.channel == channel ? new Made(each.key, 0) : each);
    }

    void clear() {
        made.clear();
    }

    boolean isEmpty() {
        return made.isEmpty();
    }

    boolean mayHaveMovedTo(int channel) {
        return made.stream().anyMatch(each -> each.channel == channel);
    }

    List<Long> keys() {
        return made.stream().map(Made::key).toList();
    }

    /** 0 if there is none. */
    long lastKey() {
        return made.isEmpty() ? 0 : made.get(made.size() - 1).key;
    }

    int lastChannel() {
        return made.isEmpty() ? 0 : made.get(made.size() - 1).channel;
    }
}
