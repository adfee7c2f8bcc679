package tv.tiercast.controller.operator;

import com.google.protobuf.UnknownFieldSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.figures.ServiceTally;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.figures.AudienceFigures;
import tv.tiercast.protocol.figures.ServiceCounts;
import tv.tiercast.protocol.figures.SiteFigures;

/** What sites have reported to this controller for the metrics. Any thread may use it. */
public final class FleetFigures {
    private final Map<Integer, AudienceFigures> audiences = new HashMap<>();
    private final ServiceTally tally = new ServiceTally();

    public synchronized void take(int site, SiteFigures figures) {
        AudienceFigures audience = figures.getAudience();
        int groups = audience.getChannelCount();
        if (groups <= Ledger.MAX_VIEWERS && audience.getKbpsCount() == groups && audience.getMembersCount() == groups) {
            audiences.put(
                    site,
                    audience.toBuilder()
                            .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                            .build());
        }
        tally.add(figures.getCounts());
    }

    /** As last heard; null if the site has never reported. */
    public synchronized @Nullable AudienceFigures audienceOf(int site) {
        return audiences.get(site);
    }

    /** Since this controller started. */
    public synchronized ServiceCounts counts() {
        return tally.toMessage();
    }
}
