package tv.tiercast.agent.viewer;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.Probe;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Train;
import tv.tiercast.runtime.Allowance;

/**
 * Answers a lane's Probes with trains of full datagrams, from whose spacing a viewer reads its line's rate. A train is far
 * larger than its Probe, so it goes only to an address that has shown, by a cookie, that it hears us.
 */
final class TrainSender {
    /** For the whole lane. A viewer that gets no train tries tiers blindly. */
    static final int DATAGRAMS_PER_S = 10_000;

    /** Short, since a move that is told meanwhile waits behind the trains. */
    private static final long BURST_MS = 20;

    private static final long VIEWER_EVERY_US = 900_000;

    /** The tags and lengths of a Train and its padding, and its two numbers. */
    private static final int FIELD_BYTES = 3 + 3 + 2 * (1 + Long.BYTES);

    private static final ByteString PADDING = ByteString.copyFrom(
            new byte[Datagrams.MAX_BYTES - Datagrams.HEADER_BYTES - Datagrams.TAG_BYTES - FIELD_BYTES]);

    private final Allowance lane = new Allowance(DATAGRAMS_PER_S, BURST_MS);
    private final SenderLimits viewers = new SenderLimits();
    private final Supplier<HashFunction> cookies;

    TrainSender(LongSupplier random) {
        cookies = Suppliers.memoize(() -> Hashing.sipHash24(random.getAsLong(), random.getAsLong()));
    }

    void answer(long viewer, Probe probe, ViewerEndpoint from, long nowMs) {
        long cookie = cookies.get()
                .newHasher()
                .putLong(viewer)
                .putUnencodedChars(String.valueOf(from.datagramAddress()))
                .hash()
                .asLong();
        Train.Builder train = Train.newBuilder().setId(probe.getId()).setCookie(cookie);
        int length = (int) Math.min(Datagrams.LONGEST_TRAIN, Integer.toUnsignedLong(probe.getDatagrams()));
        if (probe.getCookie() != cookie) {
            from.send(ToViewer.newBuilder().setTrain(train).build());
        } else if (viewers.draw(viewer, VIEWER_EVERY_US, VIEWER_EVERY_US / 2, nowMs) && lane.draw(length, nowMs)) {
            ToViewer full =
                    ToViewer.newBuilder().setTrain(train.setPadding(PADDING)).build();
            for (int i = 0; i < length; i++) {
                from.send(full);
            }
        }
    }
}
