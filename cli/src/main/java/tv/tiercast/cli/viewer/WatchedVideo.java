package tv.tiercast.cli.viewer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.NetworkInterface;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.client.receive.GroupReceiver;
import tv.tiercast.client.receive.PlayerPipe;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;

/** {@code watch} when it receives video: it reports what really arrives, and says why if there is no picture. */
final class WatchedVideo implements ViewerListener {
    private static final int PATIENCE_S = 6;
    private static final long FINISH_WITHIN_S = 2;

    private final WatchLog log;
    private final NetworkInterface via;
    private final PlayerPipe pipe;
    private final GroupReceiver receiver;
    private final boolean toProgram;
    private final int bandwidthKbps;
    private volatile boolean played;
    private int darkS;

    /** @param bandwidthKbps the line's rate if the user knows it, or {@link Measurement#UNKNOWN} */
    WatchedVideo(VideoOptions options, Address agent, int bandwidthKbps, WatchLog log) throws IOException {
        this.log = log;
        this.bandwidthKbps = bandwidthKbps;
        this.toProgram = options.hasPlayer() || options.takesStandardOutput();
        this.via = options.findInterface(agent);
        Slate slate = options.slate();
        this.pipe = new PlayerPipe(options.open());
        this.receiver = new GroupReceiver(via, packets -> {
            played = true;
            pipe.accept(packets);
        });
        receiver.setSlate(slate);
    }

    /** Completes with null when the player has quit, or with a failure. */
    CompletableFuture<@Nullable OperationFailedException> ended() {
        return receiver.stopped()
                .handle((unused, error) -> failure("", error))
                .applyToEither(
                        pipe.stopped()
                                .handle((unused, error) ->
                                        toProgram ? null : failure("cannot write the video: ", error)),
                        failure -> failure);
    }

    void finish() {
        receiver.close();
        pipe.finish();
        pipe.stopped()
                .exceptionally(error -> null)
                .completeOnTimeout(null, FINISH_WITHIN_S, SECONDS)
                .join();
        if (pipe.droppedBytes() > 0) {
            log.say(pipe.droppedBytes() + " bytes of video were dropped, since they were not read in time.");
        }
    }

    @Override
    public void onAssignment(Assignment assignment) {
        receiver.onAssignment(assignment);
        log.onAssignment(assignment);
    }

    @Override
    public Measurement measure() {
        Measurement seen = receiver.measure();
        darkS = played || seen.receivedKbps() == Measurement.UNKNOWN ? 0 : darkS + 1;
        played = false;
        if (darkS == PATIENCE_S) {
            log.say(
                    seen.receivedKbps() == 0
                            ? "Nothing of the group arrives on " + via.getName() + "."
                            : "The group arrives, but " + receiver.obstacle() + ".");
        }
        log.onMeasurement(seen);
        return new Measurement(bandwidthKbps, seen.receivedKbps(), seen.lossPpm(), seen.burstPackets(), seen.recent());
    }

    @Override
    public void onHint(Identify.Cause cause) {
        log.onHint(cause);
    }

    private static @Nullable OperationFailedException failure(String doing, @Nullable Throwable error) {
        Throwable cause = error == null ? null : error.getCause();
        return cause == null ? null : new OperationFailedException(doing + cause.getMessage(), cause);
    }
}
