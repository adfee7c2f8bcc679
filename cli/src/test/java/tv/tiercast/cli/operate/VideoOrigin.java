package tv.tiercast.cli.operate;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import tv.tiercast.cli.Distribution;

/**
 * Serves the project's files, and under /video/ a ladder for channel 3 of the example network, as HLS and DASH, through
 * a link that a test can narrow. Its pictures are 90, 144 and 180 lines high, and padded to their tiers' rates.
 */
final class VideoOrigin implements AutoCloseable {
    private static final String ENCODE = "ffmpeg -v error -f lavfi -i testsrc=s=320x180:r=10:d=180"
            + " -filter_complex [0]split=3[a][b][z];[a]scale=160:90[x];[b]scale=256:144[y] -map [x] -map [y] -map [z]"
            + " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -x264-params nal-hrd=cbr:filler=1"
            + " -b:v:0 850k -maxrate:v:0 850k -bufsize:v:0 850k -b:v:1 2280k -maxrate:v:1 2280k -bufsize:v:1 2280k"
            + " -b:v:2 3800k -maxrate:v:2 3800k -bufsize:v:2 3800k"
            + " -f dash -seg_duration 1 -hls_playlist 1 -adaptation_sets id=0,streams=v";
    private static final int PIECE_BYTES = 8_000;

    volatile int linkKbps;

    private final Path video;
    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    VideoOrigin(Distribution programs, Path video) throws Exception {
        this.video = Files.createDirectory(video);
        List<String> words = new ArrayList<>(List.of(ENCODE.split(" ", -1)));
        words.add(video.resolve("master.mpd").toString());
        programs.startProgram(words).ends(0);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serve);
        server.setExecutor(threads);
        server.start();
    }

    String url(String path) {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + path;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            boolean isVideo = path.startsWith("/video/");
            Path file =
                    isVideo ? video.resolve(Path.of(path).getFileName()) : Distribution.ROOT.resolve(path.substring(1));
            if (path.contains("..") || !Files.isRegularFile(file)) {
                exchange.sendResponseHeaders(404, -1);
                return;
            }
            byte[] bytes = Files.readAllBytes(file);
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(200, bytes.length);
            long dueNanos = System.nanoTime();
            for (int at = 0; at < bytes.length; at += PIECE_BYTES) {
                int length = Math.min(PIECE_BYTES, bytes.length - at);
                dueNanos += isVideo ? length * 8_000_000L / linkKbps : 0;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                exchange.getResponseBody().write(bytes, at, length);
                exchange.getResponseBody().flush();
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
