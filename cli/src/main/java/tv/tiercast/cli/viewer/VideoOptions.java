package tv.tiercast.cli.viewer;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Where {@code watch} gets video from, and where it sends it. */
final class VideoOptions {
    /** Each reads MPEG-TS from standard input, and quits when that ends. */
    enum Player {
        FFPLAY("ffmpeg", "ffplay -loglevel error -autoexit -analyzeduration 1000000 -f mpegts -i -"),
        VLC("vlc", "vlc --quiet --play-and-exit --no-one-instance -"),
        MPV("mpv", "mpv --really-quiet -");

        private final String debianPackage;
        private final String command;

        Player(String debianPackage, String command) {
            this.debianPackage = debianPackage;
            this.command = command;
        }

        private OutputStream start() {
            List<String> words = List.of(command.split(" ", -1));
            try {
                return new ProcessBuilder(words)
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.INHERIT)
                        .start()
                        .getOutputStream();
            } catch (IOException e) {
                throw new OperationFailedException(
                        "cannot start " + words.get(0) + "; on Debian, install it with: apt install " + debianPackage,
                        e);
            }
        }
    }

    @Option(
            names = "--play",
            paramLabel = "PLAYER",
            description = "Receive the video, and show it in ffplay, vlc or mpv.")
    private @Nullable Player player;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Receive the video, and write it here; - for stdout.")
    private @Nullable Path output;

    @Option(
            names = "--interface",
            paramLabel = "NAME",
            description = "Receive the video on this interface. Default: the one that leads to the agent.")
    private @Nullable String interfaceName;

    @Option(
            names = "--slate",
            paramLabel = "FILE",
            description = "A loop in MPEG-TS, in place of the built-in 'Back shortly'.")
    private @Nullable Path slate;

    Slate slate() {
        return slate == null ? Slate.builtIn() : Slate.read(slate);
    }

    boolean isWanted() {
        return player != null || output != null || interfaceName != null;
    }

    boolean takesStandardOutput() {
        return Path.of("-").equals(output);
    }

    boolean hasPlayer() {
        return player != null;
    }

    void check(boolean json) {
        if (player != null && output != null) {
            throw new BadInputException("give --play or --output, not both");
        }
        if (json && takesStandardOutput()) {
            throw new BadInputException("--json and --output - cannot share standard output");
        }
    }

    NetworkInterface findInterface(Address agent) throws IOException {
        NetworkInterface found =
                interfaceName == null ? towards(agent.resolve()) : NetworkInterface.getByName(interfaceName);
        if (found == null) {
            throw new BadInputException(
                    interfaceName == null
                            ? "no interface leads to the agent at " + agent + "; name one with --interface"
                            : "there is no interface '" + interfaceName + "' with an IP address");
        }
        return found;
    }

    OutputStream open() throws IOException {
        if (player != null) {
            return player.start();
        }
        if (output == null) {
            return OutputStream.nullOutputStream();
        }
        return takesStandardOutput() ? new FileOutputStream(FileDescriptor.out) : Files.newOutputStream(output);
    }

    /** Asks the routing table; nothing is sent. */
    private static @Nullable NetworkInterface towards(InetSocketAddress agent) throws IOException {
        if (agent.isUnresolved()) {
            return null;
        }
        try (DatagramSocket probe = new DatagramSocket()) {
            probe.connect(agent);
            return NetworkInterface.getByInetAddress(probe.getLocalAddress());
        }
    }
}
