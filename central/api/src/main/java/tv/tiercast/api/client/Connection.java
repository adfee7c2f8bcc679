package tv.tiercast.api.client;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Problem;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.Permit;

/** Blocking calls to one controller, over connections that the JDK keeps alive. */
final class Connection {
    private static final int CONNECT_TIMEOUT_MS = 2000;
    private static final int MAX_CALLS_AT_ONCE = 24;

    final int id;
    private final String url;
    private final String authorization;
    private final @Nullable Path keys;
    private final SSLSocketFactory sockets;
    private final Semaphore room = new Semaphore(MAX_CALLS_AT_ONCE);

    Connection(int id, String url, String token, @Nullable Path keys, SSLSocketFactory sockets) {
        this.id = id;
        this.url = url;
        this.authorization = "Bearer " + token;
        this.keys = keys;
        this.sockets = sockets;
    }

    /** Another controller might do better. */
    static final class Unavailable extends RuntimeException {
        private static final long serialVersionUID = 1L;

        /** The controller has said that the call changed nothing. */
        final boolean noEffect;

        Unavailable(String message) {
            this(message, false);
        }

        Unavailable(String message, boolean noEffect) {
            super(message);
            this.noEffect = noEffect;
        }
    }

    <Q extends Message, A extends Message> A call(Endpoint<Q, A> endpoint, Q request, int timeoutMs) {
        return call(endpoint, request, timeoutMs, () -> true);
    }

    /** {@code maySend} is asked once the connection is open. Until then the controller has seen nothing of the call. */
    <Q extends Message, A extends Message> A call(
            Endpoint<Q, A> endpoint, Q request, int timeoutMs, BooleanSupplier maySend) {
        if (!room.tryAcquire()) {
            throw new Unavailable(this + ": " + MAX_CALLS_AT_ONCE + " calls are still unanswered");
        }
        try {
            return exchange(endpoint, request, timeoutMs, maySend);
        } catch (IOException e) {
            throw new Unavailable(this + ": " + Certificates.explain(e));
        } finally {
            SendOnceSockets.setSending(false);
            room.release();
        }
    }

    private <Q extends Message, A extends Message> A exchange(
            Endpoint<Q, A> endpoint, Q request, int timeoutMs, BooleanSupplier maySend) throws IOException {
        HttpsURLConnection http = open(endpoint.method(), endpoint.target(request), timeoutMs);
        http.setRequestProperty("Accept", Endpoint.PROTOBUF);
        if (keys != null && (Endpoints.outlastsRevocation(endpoint) || Endpoints.regainsAccess(endpoint))) {
            Permit.signedIn(keys, Instant.now()).ifPresent(permit -> http.setRequestProperty(Permit.HEADER, permit));
        }
        if (endpoint.hasBody()) {
            http.setRequestProperty("Content-Type", Endpoint.PROTOBUF);
            http.setDoOutput(true);
        }
        http.connect();
        if (!maySend.getAsBoolean()) {
            http.disconnect();
            throw new Unavailable(this + ": the call has ended", true);
        }
        SendOnceSockets.setSending(!endpoint.method().equals("GET"));
        if (endpoint.hasBody()) {
            try (OutputStream out = http.getOutputStream()) {
                request.writeTo(out);
            }
        }
        int status = http.getResponseCode();
        byte[] body;
        try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
            body = in == null ? new byte[0] : in.readAllBytes();
        }
        if (status == 200) {
            return Endpoint.build(
                    endpoint.answer(), endpoint.answer().newBuilderForType().mergeFrom(body));
        }
        boolean explained = Endpoint.PROTOBUF.equals(http.getContentType()) && endpoint.kind() != Endpoint.Kind.OPEN;
        Problem problem = explained
                ? Problem.parseFrom(body)
                : Problem.newBuilder().setError("HTTP status " + status).build();
        if (status == 401 && keys != null && Endpoints.regainsAccess(endpoint) && Permit.isOfANode(keys)) {
            throw new Unavailable(this + ": " + problem.getError(), true); // the key may be another controller's
        }
        throw refusal(endpoint.kind(), status, problem);
    }

    /** Gets a page that is plain text. */
    String text(String path, int timeoutMs) {
        try (InputStream in = open("GET", path, timeoutMs).getInputStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new Unavailable(this + ": " + Certificates.explain(e));
        }
    }

    private HttpsURLConnection open(String method, String target, int timeoutMs) throws IOException {
        HttpsURLConnection http =
                (HttpsURLConnection) URI.create(url + target).toURL().openConnection(Proxy.NO_PROXY);
        http.setSSLSocketFactory(sockets);
        http.setConnectTimeout(CONNECT_TIMEOUT_MS);
        http.setReadTimeout(timeoutMs);
        http.setInstanceFollowRedirects(false);
        http.setRequestMethod(method);
        http.setRequestProperty("Authorization", authorization);
        return http;
    }

    private RuntimeException refusal(Endpoint.Kind kind, int status, Problem problem) {
        String cause = problem.getError();
        if (status == 404 && cause.startsWith("there is no call")) {
            return new Unavailable(this + " runs an earlier release: " + cause, true);
        }
        return switch (status) {
            case 400, 404, 413 -> new BadInputException(cause);
            case 403 -> kind.needsToken() ? new OperationFailedException(cause) : new BadInputException(cause);
            case 429, 503 -> new Unavailable(this + ": " + cause, status == 429 || problem.getNoEffect());
            default -> new OperationFailedException(cause);
        };
    }

    @Override
    public String toString() {
        return "controller " + id + " (" + url + ")";
    }
}
