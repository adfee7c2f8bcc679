package tv.tiercast.lab.video;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.lab.video.ScreenEvents.Incident;
import tv.tiercast.lab.video.ScreenEvents.Kind;

/** Charges each damaged frame of one screen to the incident before it. */
final class ScreenDamage {
    /** Frames that are on their way when something happens are harmed by it too. */
    private static final long BEFORE_US = 150_000;

    private static final long STRIP_US = 500_000;

    record Charge(Kind kind, double seconds) {}

    /** How far into its clips a channel was at a time of the lab. */
    interface Playout {
        long positionUs(int channel, long atUs);
    }

    final List<Charge> charges = new ArrayList<>();
    /** Damage that no incident explains. */
    double otherS;

    private final List<Incident> incidents;
    private final byte[] shown;
    private final Playout playout;
    private final long spanUs;

    /** @param keyFrameUs an incident answers for two of these, and half a second */
    ScreenDamage(List<Incident> incidents, byte[] shown, Playout playout, long keyFrameUs) {
        this.incidents = new ArrayList<>(incidents);
        this.shown = shown;
        this.playout = playout;
        this.spanUs = 2 * keyFrameUs + 500_000;
    }

    /** A restart answers for all until the screen's next incident, unless an earlier one is still being charged. */
    void addRestart(long atUs) {
        int before = indexAt(atUs);
        Incident last = incidents.get(before);
        if (last.kind() != Kind.DARK && last.atUs() + spanUs <= atUs) {
            incidents.add(before + 1, new Incident(Kind.RESTART, atUs, last.channel()));
        }
    }

    /** An incident is not counted if the window ends too soon after it, or if the screen had no picture to lose. */
    void charge(long fromUs, long untilUs) {
        long tunedUs = Long.MIN_VALUE;
        for (int i = 0; i < incidents.size(); i++) {
            Incident incident = incidents.get(i);
            long startUs = incident.atUs() - BEFORE_US;
            long nextUs = Math.min(
                    untilUs, i + 1 < incidents.size() ? incidents.get(i + 1).atUs() - BEFORE_US : untilUs);
            long endUs = incident.kind() == Kind.RESTART ? nextUs : Math.min(nextUs, incident.atUs() + spanUs);
            if (incident.kind() == Kind.TUNING) {
                tunedUs = incident.atUs() + spanUs / 2;
            } else if (incident.kind() == Kind.DARK) {
                continue;
            } else if (startUs >= tunedUs && incident.atUs() >= fromUs && incident.atUs() + spanUs <= untilUs) {
                charges.add(new Charge(incident.kind(), damagedS(incident.channel(), startUs, endUs)));
            }
            otherS += damagedS(incident.channel(), Math.max(fromUs, endUs), nextUs);
        }
    }

    /** A character for each half second: the rung shown from 1, {@code x} for damage, or a dot for no picture. */
    String strip(long fromUs, long untilUs) {
        StringBuilder strip = new StringBuilder();
        for (long atUs = fromUs; atUs + STRIP_US <= untilUs; atUs += STRIP_US) {
            Incident last = incidents.get(indexAt(atUs));
            if (last.kind() == Kind.DARK) {
                strip.append('.');
            } else if (damagedS(last.channel(), atUs, atUs + STRIP_US) > 0) {
                strip.append(last.kind() == Kind.TUNING && atUs < last.atUs() + spanUs / 2 ? '.' : 'x');
            } else {
                strip.append(Character.forDigit(shown[frameAt(last.channel(), atUs)] + 1, Character.MAX_RADIX));
            }
        }
        return strip.toString();
    }

    private int indexAt(long atUs) {
        int index = 0;
        while (index + 1 < incidents.size() && incidents.get(index + 1).atUs() <= atUs) {
            index++;
        }
        return index;
    }

    private double damagedS(int channel, long fromUs, long untilUs) {
        int damaged = 0;
        for (int frame = frameAt(channel, fromUs); frame < frameAt(channel, untilUs); frame++) {
            damaged += shown[frame] == FrameJudge.DAMAGED ? 1 : 0;
        }
        return damaged * Clips.FRAME_US / 1e6;
    }

    private int frameAt(int channel, long atUs) {
        return (int) Math.max(0, playout.positionUs(channel, atUs) / Clips.FRAME_US);
    }
}
