package tv.tiercast.relay.observe;

import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.relay.observe.Observation.Fate;
import tv.tiercast.relay.play.ProxyViewer;

/** A row of the ports table. It asks the agent for whatever a real box on its line has joined, and shows nothing. */
final class ShadowScreen {
    final ProxyViewer viewer;

    /** 0 if it is not known. */
    int lineKbps;

    private @Nullable Feed joined;

    ShadowScreen(ProxyViewer viewer) {
        this.viewer = viewer;
        viewer.recall();
    }

    String port() {
        return viewer.ticket().claims().getPort();
    }

    @Nullable
    Feed joined() {
        return joined;
    }

    void follow(@Nullable Feed next) {
        if (next != null) {
            viewer.want(next.channel(), this::measure);
        } else if (joined != null) {
            viewer.wantNothing();
        }
        joined = next;
    }

    Fate fateOn(Feed real) {
        Assignment place = viewer.assignment();
        if (place.getChannel() != real.channel()) {
            return viewer.refusal() == null ? Fate.UNANSWERED : Fate.REFUSED;
        }
        return place.getKbps() == 0
                ? Fate.PARKED
                : place.getKbps() < real.kbps()
                        ? Fate.LOWER_TIER
                        : place.getKbps() > real.kbps() ? Fate.HIGHER_TIER : Fate.SAME_TIER;
    }

    /** What a relay would report of a line that loses nothing. */
    private Measurement measure() {
        int kbps = viewer.assignment().getKbps();
        return new Measurement(
                lineKbps == 0 ? Measurement.UNKNOWN : lineKbps, kbps == 0 ? Measurement.UNKNOWN : kbps, 0, 0);
    }
}
