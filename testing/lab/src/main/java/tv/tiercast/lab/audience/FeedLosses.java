package tv.tiercast.lab.audience;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.forwarder.MeasuredLoss;

/** What a scenario's {@code upstream_loss} events take from one site's channels, at one moment. Losses add. */
record FeedLosses(Map<Integer, Double> percentByChannel) {
    static final FeedLosses NONE = new FeedLosses(Map.of());

    static FeedLosses at(List<Event> events, int site, double nowS) {
        Map<Integer, Double> percents = new TreeMap<>();
        for (Event event : events) {
            if (event.action() instanceof Action.UpstreamLoss loss
                    && event.isActive(nowS)
                    && loss.sites().contains(site)) {
                percents.merge(loss.channel(), loss.lossPercent(), Double::sum);
            }
        }
        return percents.isEmpty() ? NONE : new FeedLosses(percents);
    }

    double share(int channel) {
        if (percentByChannel.isEmpty()) {
            return 0;
        }
        double ofAll = percentByChannel.getOrDefault(Action.ANY_CHANNEL, 0.0);
        double own = channel == Action.ANY_CHANNEL ? 0 : percentByChannel.getOrDefault(channel, 0.0);
        return Math.min(1, (ofAll + own) / 100);
    }

    /** What a forwarder that saw the packets would count, if the uplink drops this share of the rest. */
    MeasuredLoss asMeasured(double dropped) {
        Set<Integer> channels = new TreeSet<>(percentByChannel.keySet());
        channels.add(Action.ANY_CHANNEL);
        MeasuredLoss.Builder loss = MeasuredLoss.newBuilder();
        for (int channel : channels) {
            int ppm = (int) Math.round(1e6 * (1 - (1 - share(channel)) * (1 - dropped)));
            if (ppm > 0) {
                loss.addGroupsBuilder().setChannel(channel).setLossPpm(ppm);
            }
        }
        return loss.build();
    }
}
