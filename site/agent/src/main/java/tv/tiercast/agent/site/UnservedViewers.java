package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;

/** The alarms for viewers that the agent turns away, or knows to be dark. No ledger shows either. */
final class UnservedViewers {
    private static final long REFUSAL_SHOWN_MS = 60_000;

    private UnservedViewers() {}

    static List<Concern> of(Audience audience, long nowMs) {
        long afterMs = nowMs - REFUSAL_SHOWN_MS;
        List<Concern> concerns = new ArrayList<>(0);
        List<Long> dark = audience.ports().dark();
        if (dark.isEmpty() && !audience.localRefusals().hasAnyAfter(afterMs)) {
            return concerns;
        }
        List<Long> portless = audience.localRefusals().viewers(Reason.NO_PORT, afterMs).stream()
                .filter(audience.ports()::lacksPort)
                .toList();
        if (!dark.isEmpty() || !portless.isEmpty()) {
            concerns.add(Concern.newBuilder()
                    .setName(Concerns.NO_PORT)
                    .setCritical(!dark.isEmpty())
                    .setDetail("viewers get no picture, since its forwarder's ports table lacks them: "
                            + Concerns.few(Stream.concat(dark.stream(), portless.stream())
                                    .distinct()
                                    .toList()))
                    .addAllDarkViewers(dark.subList(0, Math.min(dark.size(), Concerns.MOST_DARK)))
                    .setRefused(portless.size())
                    .build());
        }
        int unseated =
                audience.localRefusals().viewers(Reason.SITE_FULL, afterMs).size();
        int shed = audience.localRefusals().viewers(Reason.OVERLOAD, afterMs).size();
        if (unseated + shed > 0) {
            concerns.add(Concern.newBuilder()
                    .setName("agent_refusing")
                    .setDetail("in the last minute it has refused at least " + unseated
                            + " viewers for lack of room for their sessions, and " + shed + " for overload")
                    .setRefused(unseated + shed)
                    .build());
        }
        return concerns;
    }
}
