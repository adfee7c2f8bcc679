package tv.tiercast.lab.video;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import tv.tiercast.protocol.WireBytes;
import tv.tiercast.runtime.OperationFailedException;

/** The token bucket at the upstream end of one site's uplink, behind a queue that drops at its tail. */
final class Shaper {
    static final int QUEUE_MS = 20;
    /** The queue is sized for a link that the site's need fills to 80%, however much larger the scenario's is. */
    private static final double LINK_OVER_NEED = 1.25;

    private static final int LEAST_BYTES = 3_000;

    /** The kernel counts a frame's header of 14 bytes, and not the rest of what it costs on a cable. */
    private static final int UNSEEN_BYTES = WireBytes.ETHERNET - 14;

    /**
     * A bucket passes its burst and a datagram on top of its rate. One part in this many is set aside for those, so that a
     * full link carries no more in a second than its monitor reports.
     */
    private static final int BURST_DIVISOR = 100;

    private final String device;
    private final long queueBytes;
    private final Writer commands;
    private final BufferedReader answers;

    Shaper(int site, long uplinkKbps, long needKbps) throws IOException {
        device = VideoNetwork.downlinkOf(site);
        queueBytes = Math.max(LEAST_BYTES, Math.min(uplinkKbps, (long) (needKbps * LINK_OVER_NEED)) * QUEUE_MS / 8);
        Process tc = new ProcessBuilder("tc", "-batch", "-")
                .redirectErrorStream(true)
                .start();
        commands = tc.outputWriter(US_ASCII);
        answers = tc.inputReader(US_ASCII);
    }

    /** Returns once the kernel has the rate, so that the link's monitor cannot be ahead of the link. */
    void setRate(long kbps) {
        try {
            commands.append("qdisc replace dev ").append(device).append(" root handle 1: tbf rate ");
            commands.append(Long.toString(Math.max(8, kbps - kbps / BURST_DIVISOR)))
                    .append("kbit burst ");
            commands.append(Long.toString(Math.max(LEAST_BYTES, kbps / 8))).append(" limit ");
            commands.append(Long.toString(queueBytes))
                    .append(" overhead " + UNSEEN_BYTES)
                    .append("\nqdisc show dev ")
                    .append(device)
                    .append('\n')
                    .flush();
            String answer = answers.readLine();
            if (answer == null || !answer.startsWith("qdisc tbf")) {
                throw new OperationFailedException("tc cannot shape " + device + ": " + answer);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
