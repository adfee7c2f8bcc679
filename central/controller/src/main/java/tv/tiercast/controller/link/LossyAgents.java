package tv.tiercast.controller.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.function.Predicate;
import tv.tiercast.runtime.Loop;

/**
 * The agents that have lately lost answers. Their questions back off, and the next revision may be the very cut that would
 * end their loss, so it is repeated to them unasked.
 */
final class LossyAgents {
    private static final long REPEAT_MS = 40;

    /** Several times the longest gap between an agent's questions. */
    private static final long REMEMBERED_MS = 5_000;

    /** All agents lose answers if this controller's own network is full, which repeats must not fill further. */
    private static final int MOST_AT_A_TIME = 100;

    private final Loop loop;
    private final Predicate<AgentLink> repeatTo;

    /** When each last said so, the longest ago first. */
    private final Object2LongLinkedOpenHashMap<AgentLink> missedMs = new Object2LongLinkedOpenHashMap<>();

    /** @param repeatTo sends an agent the revisions that it has not confirmed, and returns whether there are any */
    LossyAgents(Loop loop, Predicate<AgentLink> repeatTo) {
        this.loop = loop;
        this.repeatTo = repeatTo;
    }

    void add(AgentLink agent) {
        if (missedMs.isEmpty()) {
            loop.schedule(REPEAT_MS, MILLISECONDS, this::repeat);
        }
        missedMs.putAndMoveToLast(agent, loop.nowMs());
    }

    private void repeat() {
        while (!missedMs.isEmpty() && loop.nowMs() - missedMs.getLong(missedMs.firstKey()) > REMEMBERED_MS) {
            missedMs.removeFirstLong();
        }
        int repeated = 0;
        for (AgentLink agent : missedMs.keySet()) {
            if (repeatTo.test(agent) && ++repeated == MOST_AT_A_TIME) {
                break;
            }
        }
        if (!missedMs.isEmpty()) {
            loop.schedule(REPEAT_MS, MILLISECONDS, this::repeat);
        }
    }
}
