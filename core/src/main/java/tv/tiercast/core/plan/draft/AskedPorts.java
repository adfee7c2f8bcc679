package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/** The ports at which a request has been planned, or a screen looked at again, since the last survey, whose ceilings therefore no longer fit them. */
final class AskedPorts {
    private record Port(LineLimit limit, long version) {}

    /** A port may have both a declared limit and a reported one. */
    private record Name(String port, boolean reported) {}

    private final Map<Name, Port> byName = new LinkedHashMap<>(0);
    private Map<Name, LineLimit> newest = new LinkedHashMap<>(0);
    private long newestVersion;

    void add(SiteRequest request, long version) {
        if (version != newestVersion) {
            newestVersion = version;
            newest = new LinkedHashMap<>(2);
        }
        for (LineLimit limit : request.getLinesList()) {
            add(limit, version);
            newest.put(nameOf(limit), limit);
        }
    }

    void add(LineLimit limit, long version) {
        byName.put(nameOf(limit), new Port(limit, version));
    }

    private static Name nameOf(LineLimit limit) {
        return new Name(limit.getPort(), limit.getReported());
    }

    void onSurvey(long surveyedVersion) {
        byName.values().removeIf(port -> port.version <= surveyedVersion);
        newestVersion = newestVersion <= surveyedVersion ? 0 : newestVersion;
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** Those of the requests in the record being planned. */
    List<LineLimit> in(long version) {
        return version == newestVersion ? List.copyOf(newest.values()) : List.of();
    }

    /** Those that have one of these viewers. */
    List<LineLimit> of(LongSet viewers) {
        return viewers.isEmpty()
                ? List.of()
                : byName.values().stream()
                        .map(Port::limit)
                        .filter(limit -> LineLimits.hasAny(limit, viewers::contains))
                        .toList();
    }
}
