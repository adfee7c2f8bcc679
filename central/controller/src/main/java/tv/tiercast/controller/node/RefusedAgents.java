package tv.tiercast.controller.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.vitals.Concern;

/** The agents whose sites this controller has lately refused for what they hold. Any thread may call it. */
public final class RefusedAgents {
    private static final Logger LOG = LoggerFactory.getLogger(RefusedAgents.class);

    /** A refused agent dials again after 10 s. */
    private static final long REMEMBERED_MS = 25_000;

    private record Refused(String agent, String cause, long atMs) {}

    private final LongSupplier nowMs;
    private final Map<String, Refused> byAgent = new TreeMap<>();

    public RefusedAgents(LongSupplier nowMs) {
        this.nowMs = nowMs;
    }

    public synchronized void add(String agent, String cause) {
        if (byAgent.put(agent, new Refused(agent, cause, nowMs.getAsLong())) == null) {
            LOG.error("Refusing {}: {}", agent, cause);
        }
    }

    /** One for each cause. */
    public synchronized List<Concern> concerns() {
        long sinceMs = nowMs.getAsLong() - REMEMBERED_MS;
        byAgent.values().removeIf(refused -> refused.atMs < sinceMs);
        return byAgent.values().stream()
                .collect(Collectors.groupingBy(
                        Refused::cause, TreeMap::new, Collectors.mapping(Refused::agent, Collectors.toList())))
                .entrySet()
                .stream()
                .map(alike -> Concern.newBuilder()
                        .setName("agent_refused")
                        .setCritical(true)
                        .setDetail(Concerns.few(alike.getValue()) + ": " + alike.getKey())
                        .build())
                .toList();
    }
}
