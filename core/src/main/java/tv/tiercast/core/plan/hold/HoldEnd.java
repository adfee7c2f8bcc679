package tv.tiercast.core.plan.hold;

import java.util.OptionalLong;
import java.util.stream.Stream;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.UplinkHold;

/** When a site's last wave of recovery is due, by the hold that its ledger has saved. It is for display. */
public final class HoldEnd {
    private HoldEnd() {}

    /** Empty if no rise waits. */
    public static OptionalLong wallMs(Holds holds) {
        return Stream.concat(
                        holds.hasUplink() ? Stream.of(holds.getUplink()) : Stream.empty(),
                        holds.getLinksMap().values().stream())
                .flatMap(HoldEnd::wavesMs)
                .mapToLong(dueMs -> holds.getWallMs() + dueMs - holds.getNowMs())
                .max();
    }

    private static Stream<Long> wavesMs(UplinkHold hold) {
        Stream<Long> afterEarly = waiting(hold.getEarlyWaveMs(), hold.getFurtherWaveMsList().stream())
                .map(dueMs -> dueMs + UplinkDamper.WAVE_GAP_MS);
        return Stream.concat(afterEarly, waiting(hold.getLateWaveMs(), hold.getFurtherLateWaveMsList().stream()));
    }

    private static Stream<Long> waiting(long firstMs, Stream<Long> furtherMs) {
        return firstMs == PendingRises.NEVER ? Stream.empty() : Stream.concat(Stream.of(firstMs), furtherMs);
    }
}
