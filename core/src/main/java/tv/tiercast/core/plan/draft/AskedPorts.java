package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/** The ports at which a request has been planned since the last survey, whose ceilings therefore no longer fit them. */
final class AskedPorts {
    private record Port(LineLimit limit, long version) {}

    /** A port may have both a declared limit and a reported one. */
    private record Name(String port, boolean reported) {}

    private final Map<Name, Port> byName = new LinkedHashMap<>(0);

    void add(SiteRequest request, long version) {
        request.getLinesList()
                .forEach(limit -> byName.put(new Name(limit.getPort(), limit.getReported()), new Port(limit, version)));
    }

    void onSurvey(long surveyedVersion) {
        byName.values().removeIf(port -> port.version <= surveyedVersion);
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** Those of the requests in one record. */
    List<LineLimit> in(long version) {
        return byName.values().stream()
                .filter(port -> port.version == version)
                .map(Port::limit)
                .toList();
    }

    /** Those that have one of these viewers. */
    List<LineLimit> of(LongSet viewers) {
        return viewers.isEmpty()
                ? List.of()
                : byName.values().stream()
                        .map(Port::limit)
                        .filter(limit ->
                                limit.getViewerList().stream().anyMatch(viewer -> viewers.contains(viewer.longValue())))
                        .toList();
    }
}
