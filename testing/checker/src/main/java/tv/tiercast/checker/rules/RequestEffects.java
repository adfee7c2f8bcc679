package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;
import tv.tiercast.checker.replay.Request;

/** Matches what happened to a viewer with what it asked for. */
final class RequestEffects {
    private RequestEffects() {}

    /**
     * The joins, channel changes and departures that no request accounts for. Each needs a request of
     * its own that was sent before it and not refused, and requests take effect in the order sent.
     */
    static List<Place> unrequested(ReplayedSite site, ReplayedViewer viewer) {
        List<Place> unrequested = new ArrayList<>(0);
        List<Request> requests = viewer.requests();
        int next = 0;
        int channel = 0;
        for (Place place : viewer.delivered()) {
            if (place.channel() == channel) {
                continue;
            }
            channel = place.channel();
            int match = next;
            while (match < requests.size()
                    && (requests.get(match).isRefused() || !asksFor(requests.get(match), place))) {
                match++;
            }
            if (match < requests.size()) {
                next = match + 1;
                channel = requests.get(match).channel();
            } else {
                unrequested.add(place);
            }
        }
        return unrequested;
    }

    static boolean wasRefused(ReplayedViewer viewer, Place place) {
        return viewer.requests().stream().anyMatch(request -> request.isRefused() && asksFor(request, place));
    }

    /** Whether the viewer held the request's channel at some time between sending it and hearing the answer. */
    static boolean heldWhenAnswered(ReplayedViewer viewer, Request request) {
        Place whenSent = Place.NOWHERE;
        for (Place place : viewer.delivered()) {
            if (place.sinceUs() < request.sentUs() - SLACK_US) {
                whenSent = place;
            } else if (place.sinceUs() <= request.settledUs() + SLACK_US && place.channel() == request.channel()) {
                return true;
            }
        }
        return whenSent.channel() == request.channel();
    }

    private static boolean asksFor(Request request, Place place) {
        return place.channel() == request.channel() && request.sentUs() <= place.sinceUs() + SLACK_US;
    }
}
