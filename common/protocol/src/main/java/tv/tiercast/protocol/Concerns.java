package tv.tiercast.protocol;

import java.util.List;
import java.util.stream.Collectors;
import tv.tiercast.protocol.vitals.Concern;

/** The names of the sites' alarms that the controllers read too, and wording that alarms share. */
public final class Concerns {
    public static final String CHANNEL_DEAD = "channel_dead";
    public static final String FILE_REFUSED = "file_refused";
    public static final String MONITOR_SILENT = "monitor_silent";
    public static final String NO_PORT = "no_port";
    public static final String NO_STANDBY = "no_standby";
    public static final String OVER_RATE = "over_rate";
    public static final String PICTURES_DAMAGED = "pictures_damaged";
    public static final String TIER_DEAD = "tier_dead";
    public static final String UPLINK_CONGESTED = "uplink_congested";
    public static final String UPLINK_SILENT = "uplink_silent";
    public static final String SHARED_LOSS = "shared_loss";

    /** How many viewers one concern may list as dark. */
    public static final int MOST_DARK = 4_096;

    private static final int NAMED = 3;

    private Concerns() {}

    /** None, or one for all of a node's files that it cannot use. */
    public static List<Concern> ofRefusedFiles(List<String> refusals) {
        return refusals.isEmpty()
                ? List.of()
                : List.of(Concern.newBuilder()
                        .setName(FILE_REFUSED)
                        .setDetail(String.join("; ", refusals))
                        .build());
    }

    /** The first few, and how many more there are. */
    public static String few(List<?> culprits) {
        return culprits.stream().limit(NAMED).map(String::valueOf).collect(Collectors.joining(", "))
                + (culprits.size() > NAMED ? " and " + (culprits.size() - NAMED) + " more" : "");
    }
}
