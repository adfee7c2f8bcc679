package tv.tiercast.history.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.history.feed.wire.NoteBatch;
import tv.tiercast.history.feed.wire.RecorderReply;
import tv.tiercast.history.feed.wire.RecorderTerms;

/** A recorder in a process of its own, which reads batches from its standard input and replies on its standard output. */
public final class RecorderProcess implements Recording {
    private static final Logger LOG = LoggerFactory.getLogger(RecorderProcess.class);

    private static final Duration SAYS_WHY_WITHIN = Duration.ofSeconds(1);

    private final Process process;
    private final Thread listener;

    private RecorderProcess(Process process, Consumer<RecorderReply> replies) {
        this.process = process;
        this.listener = new Thread(() -> listen(replies), "history-replies");
        listener.setDaemon(true);
        listener.start();
    }

    public static Starter of(ProcessBuilder command) {
        return (terms, replies) -> start(command, terms, replies);
    }

    private static Recording start(ProcessBuilder command, RecorderTerms terms, Consumer<RecorderReply> replies)
            throws IOException {
        RecorderProcess recorder = new RecorderProcess(
                command.redirectError(ProcessBuilder.Redirect.INHERIT).start(), replies);
        recorder.send(terms);
        return recorder;
    }

    @Override
    public void take(NoteBatch batch) throws IOException {
        if (!process.isAlive()) {
            throw ended();
        }
        if (batch.getSerializedSize() > 0) {
            send(batch);
        }
        if (batch.getLast()) {
            process.onExit().join();
        }
    }

    /** Returns once it is gone, so that its successor has the folder to itself. */
    @Override
    public void close() {
        kill();
        process.onExit().join();
    }

    /** {@link Process#destroyForcibly} would also close the streams, and so wait for a write that is under way. */
    private void kill() {
        process.toHandle().destroyForcibly();
    }

    private void send(MessageLite message) throws IOException {
        try {
            message.writeDelimitedTo(process.getOutputStream());
            process.getOutputStream().flush();
        } catch (IOException brokenPipe) {
            Uninterruptibles.joinUninterruptibly(listener, SAYS_WHY_WITHIN);
            close();
            throw ended();
        }
    }

    private IOException ended() {
        return new IOException("its process has ended with status " + process.exitValue());
    }

    private void listen(Consumer<RecorderReply> replies) {
        try (InputStream output = process.getInputStream()) {
            for (RecorderReply reply; (reply = RecorderReply.parseDelimitedFrom(output)) != null; ) {
                replies.accept(reply);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The history's process is not understood: {}", e.toString());
        } finally {
            kill();
        }
    }
}
