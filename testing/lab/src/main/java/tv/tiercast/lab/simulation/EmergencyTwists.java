package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.history.EmergencyOrder;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.protocol.config.NetworkConfig;

/** The operator's emergency broadcasts, in a plot. */
final class EmergencyTwists {
    private EmergencyTwists() {}

    static List<Twist> draw(Script script) {
        double atS = Script.round(script.random.nextDouble(0.2, 6));
        double forS = Script.round(script.random.nextDouble(2, 8));
        List<Twist> twists =
                new ArrayList<>(List.of(new Twist(Twist.Kind.EMERGENCY, atS, forS, script.random.nextInt(1, 1_000))));
        if (script.random.nextBoolean()) {
            script.add(
                    atS + forS * script.random.nextDouble(0.1, 1.05),
                    script.random.nextDouble(4, 16),
                    "cut_off, sites: " + script.neighbours(script.site()));
        }
        if (script.random.nextInt(3) == 0) {
            double nextS = script.moment();
            twists.add(new Twist(
                    Twist.Kind.EMERGENCY,
                    nextS,
                    Math.min(script.length(), Script.round(Script.DURATION_S - nextS)),
                    script.one(0, 1, 2)));
        }
        return twists;
    }

    /** A pick of 0 ends the broadcast. The checker is told. */
    static NetworkConfig ordered(NetworkConfig network, Twist twist, long wallMs, RunLog log) {
        long forMs = Math.round(twist.forS() * 1_000);
        int channel = twist.pick() == 0
                ? 0
                : network.getChannels(twist.pick() % network.getChannelsCount()).getNumber();
        log.write(RunEvent.newBuilder()
                .setEmergency(EmergencyOrder.newBuilder()
                        .setChannel(channel)
                        .setUntilWallMs(wallMs + forMs)
                        .setUntilUs(log.nowUs() + forMs * 1_000)));
        NetworkConfig.Builder next = network.toBuilder().clearEmergencies();
        if (channel != 0) {
            next.addEmergenciesBuilder().setChannel(channel).setUntilWallMs(wallMs + forMs);
        }
        return next.build();
    }
}
