package tv.tiercast.forwarder;

import com.google.common.base.Ascii;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Link;

/** The alarm for a site whose link was monitored, and no longer is. */
final class MonitorWatch {
    /** Time for a monitor to restart. */
    private static final long GRACE_US = 10_000_000;
    /** A monitor that withdraws its reading, and ends within this time, has been taken off the site on purpose. */
    private static final long SIGN_OFF_US = 3_000_000;

    private record Report(boolean hasReading, String doubt, List<String> refusedFiles, String version, long sinceUs) {}

    private final Map<Link, Report> monitors = new LinkedHashMap<>(0);
    private final Set<Link> quiet = new HashSet<>(0);
    private final String subject;
    private boolean expected;
    private long watchedUs;

    /** @param expected whether the saved table holds a reading */
    MonitorWatch(String subject, boolean expected, long nowUs) {
        this.subject = subject;
        this.expected = expected;
        this.watchedUs = nowUs;
    }

    void onReading(Link monitor, LinkCapacity reading, long nowUs) {
        Report last = monitors.get(monitor);
        long sinceUs = last != null && last.hasReading == reading.hasKbps() ? last.sinceUs : nowUs;
        monitors.put(
                monitor,
                new Report(
                        reading.hasKbps(),
                        reading.getDoubt(),
                        reading.getRefusedFilesList(),
                        reading.getVersion(),
                        sinceUs));
        expected = true;
    }

    /** The link is open, but has stopped bringing frames, or has begun again. */
    void onQuiet(Link link, boolean isQuiet) {
        if (isQuiet && monitors.containsKey(link)) {
            quiet.add(link);
        } else {
            quiet.remove(link);
        }
    }

    void onClose(Link link, long nowUs) {
        quiet.remove(link);
        Report last = monitors.remove(link);
        if (last != null && !last.hasReading && nowUs - last.sinceUs <= SIGN_OFF_US) {
            expected = !monitors.isEmpty();
        }
    }

    List<NodeVitals> releases() {
        return monitors.values().stream()
                .map(monitor -> Readouts.attached("monitor", monitor.version))
                .distinct()
                .toList();
    }

    /** Under a name of its own, since the alarm says nothing against a restart of the forwarder. */
    List<Concern> refusedKeys() {
        return monitors.entrySet().stream()
                .flatMap(monitor -> monitor.getValue().refusedFiles.stream()
                        .map(why -> Concern.newBuilder()
                                .setName("monitor_keys_refused")
                                .setDetail(monitor.getKey().peer().name() + " says that " + why)
                                .build()))
                .toList();
    }

    /** Call it every second, with the monitors that are not heard and whose readings stand. */
    List<Concern> review(List<String> unheard, long nowUs) {
        List<String> doubts = monitors.entrySet().stream()
                .filter(monitor -> !quiet.contains(monitor.getKey()))
                .map(monitor -> monitor.getValue().doubt)
                .toList();
        String doubt =
                doubts.stream().filter(each -> !each.isEmpty()).findFirst().orElse("");
        String cause = "no link monitor is heard";
        if (!doubt.isEmpty()) {
            cause = "its link monitor cannot read the link (" + Ascii.truncate(doubt, 200, "...") + ")";
        } else if (!doubts.isEmpty() && !unheard.isEmpty()) {
            cause = "its link monitor " + unheard.get(0) + " is not heard";
        } else if (!doubts.isEmpty()) {
            watchedUs = nowUs;
        }
        if ((!expected && unheard.isEmpty()) || nowUs - watchedUs < GRACE_US) {
            return List.of();
        }
        return List.of(Concern.newBuilder()
                .setName(Concerns.MONITOR_SILENT)
                .setDetail(cause + ", so for " + (nowUs - watchedUs) / 1_000_000 + " s a cut of " + subject
                        + " would have gone unseen")
                .build());
    }
}
