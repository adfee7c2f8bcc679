package tv.tiercast.api.server;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.service.ApiException;
import tv.tiercast.api.service.Backend;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Credentials;

/**
 * Budget cuts are rare, so the first would find its code unloaded and interpreted. At start the server
 * sends itself dry-run declarations, over TLS and through the whole HTTP stack. They have no effect.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int CALLS = 300;
    private static final int SITES = 60;
    private static final int TIMEOUT_MS = 10_000;

    private final Backend backend;
    private final String token;
    private final Credentials credentials;

    WarmUp(Backend backend, String token, Credentials credentials) {
        this.backend = backend;
        this.token = token;
        this.credentials = credentials;
    }

    /** A bare socket, as the certificate need not name the address on which the server listens. */
    void run(Address server) {
        SSLSocketFactory sockets = credentials.sslContext().getSocketFactory();
        try (Socket socket = sockets.createSocket(server.host(), server.port())) {
            socket.setSoTimeout(TIMEOUT_MS);
            socket.setTcpNoDelay(true);
            BudgetRequest request = dryRun();
            ByteArrayOutputStream calls = new ByteArrayOutputStream();
            for (int call = 1; call <= CALLS; call++) {
                boolean json = call % 4 == 0;
                calls.writeBytes(encode(
                        json ? Endpoint.JSON : Endpoint.PROTOBUF,
                        json ? JsonWriter.compact(request) : request.toByteArray(),
                        call == CALLS));
            }
            // Answers are read meanwhile, or both sides would wait on full buffers.
            CompletableFuture<Long> answers = CompletableFuture.supplyAsync(() -> drain(socket));
            calls.writeTo(socket.getOutputStream());
            LOG.debug("Warmed up with {} bytes of answers", answers.join());
        } catch (IOException | CompletionException | ApiException e) {
            LOG.info("The API could not warm itself up, so its first calls will be slower: {}", e.toString());
        }
    }

    private BudgetRequest dryRun() {
        BudgetRequest.Builder request =
                BudgetRequest.newBuilder().setSource("warm-up").setSequence(1).setDryRun(true);
        backend.someSites(SITES)
                .forEach(site -> request.addBudgetsBuilder().setSite(site).setKbps(1));
        return request.build();
    }

    private byte[] encode(String type, byte[] body, boolean last) {
        String head = String.join(
                "\r\n",
                "POST " + Endpoints.BUDGETS.path() + " HTTP/1.1",
                "Host: localhost",
                "Authorization: Bearer " + token,
                "Accept: " + type,
                "Content-Type: " + type,
                "Content-Length: " + body.length,
                "Connection: " + (last ? "close" : "keep-alive"),
                "\r\n");
        return Bytes.concat(head.getBytes(StandardCharsets.US_ASCII), body);
    }

    private static long drain(Socket socket) {
        try {
            return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
