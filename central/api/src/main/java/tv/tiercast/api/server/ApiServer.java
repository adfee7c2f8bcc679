package tv.tiercast.api.server;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.util.JavalinBindException;
import io.javalin.util.JavalinLogger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.Problem;
import tv.tiercast.api.server.SettingsGate.Need;
import tv.tiercast.api.service.ApiException;
import tv.tiercast.api.service.AuditLog;
import tv.tiercast.api.service.Backend;
import tv.tiercast.api.service.FleetQueries;
import tv.tiercast.api.service.HistoryAccess;
import tv.tiercast.api.service.Metrics;
import tv.tiercast.api.service.PastViewerCalls;
import tv.tiercast.api.service.RestoredTokens;
import tv.tiercast.api.service.StatusCalls;
import tv.tiercast.api.service.TokenLease;
import tv.tiercast.api.setup.KeyFolderTokens;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.query.QueryWarmUp;
import tv.tiercast.history.ControllerHistory;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Permit;

/** A controller's HTTPS port: the API, metrics and the console. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int SPARE_THREADS = 16;
    private static final long CERTIFICATE_CHECK_S = 2;

    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("api-timer-%d")
                    .build());
    private final ScheduledExecutorService ticker =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("api-pauses")
                    .build());
    private final PauseWatch pauses = new PauseWatch(System::nanoTime);
    private final Backend backend;
    private final SettingsGate settings;
    private final Credentials credentials;
    private final TokenLease lease;
    private final ApiAuthorizer gate;
    private final BodyReader bodies = new BodyReader();
    private final List<Route<?, ?>> routes;
    private final HttpsListener listener;
    private final Supplier<Metrics> metrics;
    private final Javalin javalin;

    private ApiServer(
            ControllerNode node, ControllerHistory kept, Credentials credentials, Path keys, Address address) {
        backend = new Backend(node);
        settings = new SettingsGate(backend, credentials::identity);
        this.credentials = credentials;
        lease = new TokenLease(
                backend,
                Suppliers.memoizeWithExpiration(
                        () -> KeyFolderTokens.hashesIn(keys), Duration.ofSeconds(CERTIFICATE_CHECK_S)));
        lease.keepRenewing(timer);
        gate = new ApiAuthorizer(backend::access, settings::confirmForStranger, lease::require, System::nanoTime);
        FleetQueries fleet = new FleetQueries(backend);
        StatusCalls status = new StatusCalls(backend, fleet, credentials);
        HistoryAccess history = new HistoryAccess(backend, kept);
        PastViewerCalls past = new PastViewerCalls(history, fleet);
        AuditLog audit = new AuditLog(backend, timer);
        routes = new ArrayList<>(Routes.of(backend, fleet, status, history, past, audit, credentials));
        routes.addAll(EnrolmentRoutes.of(backend, audit, credentials, keys));
        routes.addAll(HistoryRoutes.of(history, fleet, past));
        RestoredTokens.watch(backend, timer);
        metrics = Suppliers.memoize(() -> new Metrics(backend, fleet, status, credentials));
        listener = new HttpsListener(credentials, address, node.listing()::join);
        javalin = Javalin.create(this::configure);
    }

    /** Returns once the node's shards are loaded. Until then it does all but open the port. */
    @SuppressWarnings("FutureReturnValueIgnored") // refresh() catches what it can throw
    public static ApiServer start(
            ControllerNode node, ControllerHistory history, Credentials credentials, Path keys, Address address) {
        JavalinLogger.startupInfo = false;
        ApiServer server = new ApiServer(node, history, credentials, keys, address);
        server.ticker.scheduleWithFixedDelay(server.pauses::tick, 0, PauseWatch.TICK_MS, TimeUnit.MILLISECONDS);
        try {
            server.javalin.start();
        } catch (JavalinBindException e) {
            server.close();
            throw new OperationFailedException(
                    "the API cannot listen on " + address + ": it is taken, or not this machine's", e);
        }
        server.timer.scheduleWithFixedDelay(
                server.listener::refresh, CERTIFICATE_CHECK_S, CERTIFICATE_CHECK_S, TimeUnit.SECONDS);
        server.timer.scheduleWithFixedDelay(
                server.settings::lookForRevocation, 0, CERTIFICATE_CHECK_S, TimeUnit.SECONDS);
        server.timer.execute(() -> new WarmUp(server.backend, server.gate.warmUpToken(), credentials)
                .run(new Address(address.host(), server.port())));
        server.timer.execute(QueryWarmUp::run);
        LOG.info("API and console on https://{}", new Address(address.host(), server.port()));
        return server;
    }

    public int port() {
        return javalin.port();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        ticker.shutdownNow();
        javalin.stop();
    }

    private void configure(JavalinConfig config) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.http.prefer405over404 = true;
        config.jetty.threadPool = threads();
        config.jetty.addConnector(listener::connector);
        config.routes.before(
                http -> http.header("Cache-Control", "no-store").header("X-Content-Type-Options", "nosniff"));
        config.routes.after(HttpsListener::onAnswer);
        for (Route<?, ?> route : routes) {
            config.routes.addHttpHandler(
                    HandlerType.findOrCreate(route.endpoint().method()),
                    route.endpoint().path(),
                    http -> route.serve(
                            http,
                            admit(http, route.endpoint().kind(), () -> keyWillDo(http, route.endpoint())),
                            need -> authorize(http, route.endpoint(), need),
                            gate,
                            settings,
                            bodies,
                            pauses));
        }
        config.routes.get("/metrics", http -> {
            admit(http, Endpoint.Kind.READ, () -> false);
            http.contentType(Metrics.CONTENT_TYPE)
                    .result(gate.<String>run(
                            Endpoint.Kind.READ, () -> metrics.get().scrape()));
        });
        Supplier<byte[]> openApi = Suppliers.memoize(() -> OpenApi.describe(
                routes.stream().<Endpoint<?, ?>>map(Route::endpoint).toList()));
        config.routes.get(
                "/openapi.json", http -> http.contentType(Endpoint.JSON).result(openApi.get()));
        Console.holdJarOpen();
        config.routes.get("/", http -> Console.serve(http, "index.html"));
        config.routes.get("/runbook", Runbook::serve);
        config.routes.get("/console/{file}", http -> Console.serve(http, http.pathParam("file")));
        config.routes.exception(Exception.class, ApiServer::refuse);
        config.routes.exception(HttpResponseException.class, ApiServer::refuse);
    }

    private String admit(Context http, Endpoint.Kind kind, BooleanSupplier keyWillDo) {
        if (kind != Endpoint.Kind.OPEN) {
            settings.requireOwnCertificate();
        }
        String who = gate.admit(
                kind, http.header("Authorization"), keyWillDo, http.req().getRemoteAddr());
        if (kind.needsToken()) {
            listener.onToken(http, who);
        }
        return who;
    }

    private void authorize(Context http, Endpoint<?, ?> call, Need need) {
        if (!call.kind().needsToken()) {
            return;
        }
        boolean mustBeSure = Endpoints.outlastsRevocation(call) && !hasKey(http);
        if (mustBeSure && need != Need.CONFIRMED) {
            lease.requireQuorum();
        }
        String who = gate.authorize(call.kind(), http.header("Authorization"), () -> keyWillDo(http, call));
        if (mustBeSure) {
            lease.requireReported(who);
        }
    }

    /** A cluster that has lost history may have lost every token that its operators still have. */
    private boolean keyWillDo(Context http, Endpoint<?, ?> call) {
        return Endpoints.regainsAccess(call) && backend.hasLostHistory() && hasKey(http);
    }

    private boolean hasKey(Context http) {
        return Permit.isValid(
                Strings.nullToEmpty(http.header(Permit.HEADER)),
                credentials.material().wholeChain(),
                Instant.now());
    }

    /** Up to a thread for every connection, so that a declaration never queues behind callers who stall. */
    private static QueuedThreadPool threads() {
        int calls = Arrays.stream(Endpoint.Kind.values())
                .mapToInt(kind -> kind.callsAtOnce)
                .sum();
        QueuedThreadPool threads = new QueuedThreadPool(
                ApiConnections.POOLS * HttpsListener.MAX_CONNECTIONS + calls + SPARE_THREADS, SPARE_THREADS / 2);
        threads.setReservedThreads(SPARE_THREADS);
        threads.setMaxEvictCount(HttpsListener.MAX_CONNECTIONS / 10);
        threads.setName("api");
        threads.setDaemon(true);
        return threads;
    }

    private static void refuse(Exception error, Context http) {
        int status = statusOf(error);
        String cause = String.valueOf(error.getMessage());
        if (status == 500) {
            LOG.error("{} {} failed", http.method(), http.path(), error);
            cause = "an internal error; the controller's log has the cause";
        } else if (error instanceof HttpResponseException routing) {
            cause = "there is no call " + http.method().name() + " " + http.path() + "; /openapi.json lists them";
            if (status == 405) {
                http.header("Allow", String.join(", ", routing.getDetails().values())); // Javalin lists them there
            }
        } else if (status == 401) {
            http.header("WWW-Authenticate", "Bearer");
        } else if (status == 429) {
            http.header("Retry-After", "1");
        }
        Problem.Builder problem = Problem.newBuilder().setError(cause);
        if (error instanceof ApiException failure && failure.hasNoEffect()) {
            problem.setNoEffect(true);
        }
        Route.reply(http, status, problem.build());
    }

    private static int statusOf(Exception error) {
        if (error instanceof ApiException refusal) {
            return refusal.status();
        }
        if (error instanceof HttpResponseException routing) {
            return routing.getStatus();
        }
        if (error instanceof BadInputException) {
            return 400;
        }
        return error instanceof OperationFailedException ? 503 : 500;
    }
}
