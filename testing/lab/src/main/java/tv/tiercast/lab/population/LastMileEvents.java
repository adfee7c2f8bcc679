package tv.tiercast.lab.population;

import java.util.List;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;

/** What a scenario's {@code last_mile} and {@code delay_reports} events do to the links of one device at one site, at one moment. */
public record LastMileEvents(double scale, int addedLossPpm, int reportDelayMs) {
    public static final LastMileEvents NONE = new LastMileEvents(1, 0, 0);

    /** Scales multiply and losses add. It reads all the events, so keep the result until one starts or ends. */
    public static LastMileEvents at(List<Event> events, int site, String device, double nowS) {
        double scale = 1;
        double lossPercent = 0;
        double delayS = 0;
        for (Event event : events) {
            if (event.action() instanceof Action.LastMile change
                    && event.isActive(nowS)
                    && change.sites().contains(site)
                    && hits(change.devices(), device)) {
                scale *= change.scale();
                lossPercent += change.lossPercent();
            } else if (event.action() instanceof Action.DelayReports delay
                    && event.isActive(nowS)
                    && delay.sites().contains(site)
                    && hits(delay.devices(), device)) {
                delayS = Math.max(delayS, delay.byS());
            }
        }
        return new LastMileEvents(
                scale, (int) Math.min(1_000_000, lossPercent * 10_000), (int) Math.round(delayS * 1_000));
    }

    private static boolean hits(List<String> devices, String device) {
        return devices.isEmpty() || devices.contains(device);
    }

    public int bandwidthKbps(int ownKbps) {
        return (int) (ownKbps * scale);
    }

    public int lossPpm(int ownPpm) {
        return Math.min(1_000_000, ownPpm + addedLossPpm);
    }
}
