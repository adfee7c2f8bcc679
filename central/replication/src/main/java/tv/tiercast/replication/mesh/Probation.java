package tv.tiercast.replication.mesh;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Release;

/**
 * Holds back the links of a controller that names no release, until it is known not to run 0.1.0. That one sends only empty
 * pulses, whereas 0.2.0 sends a probe within 100 ms.
 */
final class Probation {
    private static final Logger LOG = LoggerFactory.getLogger(Probation.class);
    private static final int REFUSE_EVERY_PULSES = 1_000 / FailureDetector.TICK_MS;

    private final BiConsumer<Link, Hello> admit;
    private final Map<Link, Hello> waiting = new LinkedHashMap<>();
    private final Map<Link, Integer> emptyPulses = new HashMap<>();
    private final Map<Integer, Long> passedIncarnations = new HashMap<>();

    Probation(BiConsumer<Link, Hello> admit) {
        this.admit = admit;
    }

    /** A controller with an empty folder only fetches the directory, and is judged when it dials again. */
    void onHello(Link link, Hello caller) {
        boolean passed = Long.valueOf(caller.getIncarnation()).equals(passedIncarnations.get(caller.getFrom()));
        if (passed || !caller.getRelease().isEmpty() || caller.getCluster() == 0) {
            admit.accept(link, caller);
            return;
        }
        waiting.put(link, caller);
        if (caller.getLane() == Mesh.PULSE_LANE) {
            link.send(Notice.getDefaultInstance().toByteArray());
        }
    }

    /** Returns false if the link is not held back. */
    boolean onFrame(Link link, byte[] frame) {
        Hello caller = waiting.get(link);
        if (caller == null) {
            return false;
        }
        if (frame.length > 0) {
            passedIncarnations.put(caller.getFrom(), caller.getIncarnation());
            linksOf(caller).forEach(held -> admit.accept(held, requireNonNull(waiting.remove(held))));
            return true;
        }
        int pulses = emptyPulses.merge(link, 1, Integer::sum);
        if (pulses == REFUSE_EVERY_PULSES) {
            LOG.error("Refusing controller {}: {}", caller.getFrom(), Release.TOO_OLD);
        }
        if (pulses % REFUSE_EVERY_PULSES == 0) {
            linksOf(caller).stream().filter(held -> !held.equals(link)).forEach(held -> {
                waiting.remove(held);
                InboundLinks.refuse(held, Release.TOO_OLD);
            });
        } else if (pulses % (REFUSE_EVERY_PULSES / 2) == 0) {
            link.send(Notice.getDefaultInstance().toByteArray()); // or it would dial, and be logged, again and again
        }
        return true;
    }

    void onClose(Link link) {
        waiting.remove(link);
        emptyPulses.remove(link);
    }

    private List<Link> linksOf(Hello caller) {
        return waiting.entrySet().stream()
                .filter(held -> held.getValue().getIncarnation() == caller.getIncarnation())
                .map(Map.Entry::getKey)
                .toList();
    }
}
