package tv.tiercast.core.plan.draft;

import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/** The parts of a request that rest on measurements, and so grow stale. A port's declared rate does not. */
public final class RequestReports {
    private RequestReports() {}

    /** A line that only reports had measured then limits no request, and has no room for a raise. */
    public static SiteRequest leftOutOf(SiteRequest request) {
        SiteRequest.Builder bare = request.toBuilder().clearLink().clearOldestMeasurementMs();
        bare.getLinesBuilderList().stream()
                .filter(LineLimit.Builder::getReported)
                .forEach(line -> line.clearKbps().clearMostKbps());
        return bare.build();
    }

    static boolean limitALineOf(SiteRequest request) {
        return request.getLinesList().stream().anyMatch(line -> line.getReported() && line.getMostKbps() > 0);
    }
}
