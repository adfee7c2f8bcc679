package tv.tiercast.lab.video;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.linux.PacketSocket;

/** Notes when each group's last packet came over a site's uplink, in the seconds after a cut. */
final class UplinkProbe {
    static final long WATCH_US = 2_000_000;

    private static final int DESTINATION_AT = 16;

    private final Path file;
    private final PacketSocket socket;
    private final BlockingQueue<Long> cutsUs = new LinkedBlockingQueue<>();

    UplinkProbe(Path folder, int site) throws IOException {
        file = Files.writeString(fileOf(folder, site), "");
        socket = new PacketSocket(
                Objects.requireNonNull(NetworkInterface.getByName(VideoNetwork.uplinkOf(site)))
                        .getIndex(),
                PacketFilter.multicastHeaders());
    }

    /** By group address, for the cut that was due at this time. */
    static Map<Integer, Long> lastPacketsUs(Path folder, int site, long cutUs) {
        Map<Integer, Long> last = new HashMap<>();
        try {
            for (String line : Files.readAllLines(fileOf(folder, site))) {
                List<String> cells = Splitter.on(',').splitToList(line);
                if (Long.parseLong(cells.get(0)) == cutUs) {
                    last.put(Integer.parseInt(cells.get(1)), Long.parseLong(cells.get(2)));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return last;
    }

    void onCut(long dueUs) {
        cutsUs.add(dueUs);
    }

    /** Never returns. It reads between cuts too, since a full socket would drop the packets that follow one. */
    void watch() {
        ByteBuffer header = ByteBuffer.allocateDirect(64);
        while (true) {
            while (cutsUs.isEmpty()) {
                socket.receive(header);
            }
            long cutUs = Uninterruptibles.takeUninterruptibly(cutsUs);
            if (HeadEnd.nowUs() > cutUs + WATCH_US / 10) {
                continue;
            }
            Int2LongOpenHashMap lastUs = new Int2LongOpenHashMap();
            while (HeadEnd.nowUs() < cutUs + WATCH_US) {
                if (socket.receive(header)) {
                    long ageUs = socket.ageUs();
                    lastUs.put(header.getInt(DESTINATION_AT), HeadEnd.nowUs() - ageUs);
                }
            }
            List<String> lines = lastUs.int2LongEntrySet().stream()
                    .map(group -> cutUs + "," + group.getIntKey() + "," + group.getLongValue())
                    .toList();
            try {
                Files.write(file, lines, StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static Path fileOf(Path folder, int site) {
        return folder.resolve("uplink-" + site + ".csv");
    }
}
