package tv.tiercast.api.server;

import com.google.common.io.Resources;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.api.service.ApiException;

/** The console's files. They hold no data, so they need no token; the page may load nothing from elsewhere. */
final class Console {
    private static final Pattern NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final String POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private Console() {}

    /** Call it at the start. Java then keeps the jar open for all its pages, so they outlast a new package that removes it. */
    static void holdJarOpen() {
        try {
            Resources.getResource(Console.class, "/console/index.html")
                    .openStream()
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void serve(Context http, String name) throws IOException {
        Matcher parts = NAME.matcher(name);
        String type = parts.matches() ? TYPES.get(parts.group(1)) : null;
        try (InputStream file = type == null ? null : Console.class.getResourceAsStream("/console/" + name)) {
            if (file == null || type == null) {
                throw new ApiException(404, "the console has no such file");
            }
            asPage(http, type).result(file.readAllBytes());
        }
    }

    static Context asPage(Context http, String type) {
        return http.contentType(type + "; charset=utf-8")
                .header("Content-Security-Policy", POLICY)
                .header("Referrer-Policy", "no-referrer");
    }
}
