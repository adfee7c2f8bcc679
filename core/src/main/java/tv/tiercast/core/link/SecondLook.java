package tv.tiercast.core.link;

import java.util.List;
import tv.tiercast.protocol.site.LineLimit;

/**
 * What one viewer's reports show just now, for a plan that would otherwise lower it. A survey may have left it out, or have had
 * too few of its reports. It holds for any channel.
 *
 * @param link a {@link LinkState} that a move up may rest on, or {@link LinkState#NONE}
 * @param oldestMs the date of the oldest report behind that state and those limits
 * @param mayShowKbps the most that the viewer may have shown room for by the time that the plan is delivered
 * @param lines the limits of its shared lines, which hold beside that state
 */
public record SecondLook(int link, long oldestMs, int mayShowKbps, List<LineLimit> lines) {
    public static final SecondLook NOTHING = new SecondLook(LinkState.NONE, 0, 0, List.of());

    /** The same, for a viewer of which no more is to be expected. */
    public SecondLook withoutProspect() {
        return new SecondLook(link, oldestMs, 0, lines);
    }

    /** The same for a screen on these lines. They may leave it less than its own reports show, so only a first report is worth a wait. */
    public SecondLook on(List<LineLimit> limits, long oldestOfLineMs) {
        return new SecondLook(
                link, Math.min(oldestMs, oldestOfLineMs), LinkState.isFresh(link) ? 0 : mayShowKbps, limits);
    }
}
