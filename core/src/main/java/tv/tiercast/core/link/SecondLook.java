package tv.tiercast.core.link;

/**
 * What one viewer's reports show just now, for a plan that would otherwise lower it. A survey may have left it out, or have had
 * too few of its reports. It holds for any channel.
 *
 * @param link a {@link LinkState} that a move up may rest on, or {@link LinkState#NONE}
 * @param oldestMs the date of the oldest report behind that state
 * @param mayShowKbps the most that the viewer may have shown room for by the time that the plan is delivered
 */
public record SecondLook(int link, long oldestMs, int mayShowKbps) {
    public static final SecondLook NOTHING = new SecondLook(LinkState.NONE, 0, 0);

    /** The same, for a viewer of which no more is to be expected. */
    public SecondLook withoutProspect() {
        return new SecondLook(link, oldestMs, 0);
    }
}
