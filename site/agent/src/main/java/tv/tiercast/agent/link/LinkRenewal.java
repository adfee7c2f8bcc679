package tv.tiercast.agent.link;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.runtime.Link;

/**
 * When a lane may move to a new link to its forwarder with nothing lost, so that no site need be opened again. The old link must
 * speak after the new one has opened, which shows that the forwarder has not restarted. Calls are then held until it has
 * answered all the earlier ones.
 */
final class LinkRenewal {
    /** Within the time for which the old link stays open, since the forwarder forgets an agent when its link closes. */
    static final long LONGEST_MS = 1_000;

    /** A site for each call. */
    private final Multiset<Integer> unanswered = HashMultiset.create();

    private final List<ForwarderCall> held = new ArrayList<>(0);
    private @Nullable Link next;
    private boolean holding;

    void begin(Link opened) {
        next = opened;
    }

    /** Null unless a renewal is under way. */
    @Nullable
    Link next() {
        return next;
    }

    /** Returns those that may go now. */
    List<ForwarderCall> pass(List<ForwarderCall> calls) {
        if (holding) {
            held.addAll(calls);
            return List.of();
        }
        for (ForwarderCall call : calls) {
            if (call.hasInstall() || call.hasOpen()) {
                unanswered.add(call.getSite());
            }
        }
        return calls;
    }

    void onEvent(ForwarderEvent event) {
        if (event.hasInstalled() || event.hasTable() || event.hasRejected()) {
            unanswered.remove(event.getSite());
        }
    }

    /** Call it when a frame of the old link has been read. */
    boolean isDueAfterFrame() {
        holding = next != null;
        return holding && unanswered.isEmpty();
    }

    /** The old link is done with. Returns the calls that were held. */
    List<ForwarderCall> end() {
        List<ForwarderCall> calls = List.copyOf(held);
        held.clear();
        unanswered.clear();
        next = null;
        holding = false;
        return calls;
    }
}
