package tv.tiercast.relay.play;

import java.util.Arrays;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.protocol.ts.TsPackets;

/** Has the playing of streams compiled, so that a standby does not take a whole site over in the interpreter. */
public final class PlayDrill {
    private static final int PLAYERS = 100;
    private static final int TICKS = 2_000;
    private static final long TICK_MS = 16;

    private PlayDrill() {}

    /** The slate serves as a tier, and at each tick one player takes over from another. It takes about a second. */
    public static void rehearse() {
        byte[] packets = new byte[Showings.MOST_PACKETS * TsPackets.BYTES];
        TierCache tier = new TierCache(0);
        PacedPlayer headEnd = new PacedPlayer(1);
        headEnd.showSlate(Slate.builtIn(), null, 0);
        PacedPlayer[] players = new PacedPlayer[PLAYERS];
        Arrays.setAll(players, each -> new PacedPlayer(1));
        for (int tick = 0; tick < TICKS; tick++) {
            long nowMs = tick * TICK_MS;
            tier.onDatagram(packets, headEnd.take(packets, nowMs), nowMs, TierCache.KEEP_MS);
            PlayPosition position = players[tick % PLAYERS].position();
            if (position != null) {
                players[tick % PLAYERS] = new PacedPlayer(1, position, nowMs);
            }
            players[tick % PLAYERS].play(tier, nowMs, nowMs);
            for (PacedPlayer player : players) {
                int unused = player.take(packets, nowMs);
            }
        }
    }
}
