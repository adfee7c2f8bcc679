package tv.tiercast.protocol;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity;

/**
 * The alarm for a site's certificates. The forwarder raises it, as every agent, standby and monitor shows it theirs. Its
 * word travels through an agent, so the controllers raise it too for those that have expired.
 */
public final class ExpiryConcern {
    private static final int NAMED = 3;
    private static final Duration CRITICAL_WITHIN = Duration.ofDays(3);

    private ExpiryConcern() {}

    /** None, or one that names the first few. */
    public static List<Concern> of(List<Identity> expiring, Instant now) {
        if (expiring.isEmpty()) {
            return List.of();
        }
        String named = expiring.stream()
                .limit(NAMED)
                .map(each -> each.certificate()
                        + (now.isAfter(each.expires()) ? " expired at " : " expires at ")
                        + each.expires())
                .collect(Collectors.joining(", "));
        return List.of(Concern.newBuilder()
                .setName("certificate")
                .setCritical(now.plus(CRITICAL_WITHIN).isAfter(expiring.get(0).expires()))
                .setDetail(named
                        + (expiring.size() > NAMED ? ", and " + (expiring.size() - NAMED) + " more soon after" : ""))
                .build());
    }
}
