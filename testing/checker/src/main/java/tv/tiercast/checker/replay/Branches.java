package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tv.tiercast.protocol.config.LinkConfig;

/** The shape of a site's tree, from the network's file alone. Links are numbered in its order, after the uplink. */
public final class Branches {
    public static final int UPLINK = 0;

    static final List<Integer> ONLY_THE_UPLINK = List.of(UPLINK);

    private final List<String> names = new ArrayList<>(List.of(""));
    private final Map<String, List<Integer>> waysByPort = new HashMap<>();

    Branches(List<LinkConfig> links) {
        for (LinkConfig link : links) {
            List<Integer> above = link.getUnder().isEmpty()
                    ? ONLY_THE_UPLINK
                    : Objects.requireNonNull(waysByPort.get(link.getUnder()));
            List<Integer> way =
                    Stream.concat(Stream.of(names.size()), above.stream()).toList();
            names.add(link.getName());
            waysByPort.put(link.getName(), way);
            link.getPortsList().forEach(port -> waysByPort.put(port, way));
        }
    }

    /** The uplink's is empty. */
    List<String> names() {
        return names;
    }

    /** The links that a port is behind, from its own up to the uplink. */
    List<Integer> wayOf(String port) {
        for (int end = port.length(); end > 0; end = port.lastIndexOf('/', end - 1)) {
            List<Integer> way = waysByPort.get(port.substring(0, end));
            if (way != null) {
                return way;
            }
        }
        return ONLY_THE_UPLINK;
    }

    /** The links above one, up to the uplink. */
    List<Integer> above(int link) {
        List<Integer> way = wayOf(names.get(link));
        return way.subList(1, way.size());
    }

    /** What a forwarder says that each link may carry. One that it does not name may carry nothing. */
    ByLink budgets(long uplinkKbps, Map<String, Long> linksKbps) {
        return ByLink.of(
                names.size(), link -> link == UPLINK ? uplinkKbps : linksKbps.getOrDefault(names.get(link), 0L));
    }
}
