package tv.tiercast.api.client;

import com.google.common.primitives.Ints;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.AuditTrail;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.IssuedTicket;
import tv.tiercast.api.model.Leaders;
import tv.tiercast.api.model.Site;
import tv.tiercast.api.model.SiteList;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Permit;

/**
 * A cluster's API, through whichever controller answers. Any thread may call it. Calls fail with
 * {@link BadInputException} or {@link OperationFailedException}; futures complete on its own threads.
 */
public final class OperatorClient implements AutoCloseable {
    /** No answer can come before the site has been reached, so a wait would only add to a dead controller's delay. */
    private static final HedgedCall.Pace DECLARING = new HedgedCall.Pace(2, 100, 10_000);

    private static final HedgedCall.Pace READING = new HedgedCall.Pace(1, 400, 0);
    private static final HedgedCall.Pace ENROLLING = new HedgedCall.Pace(1, 3_000, 0);
    private static final HedgedCall.Pace SEARCHING = new HedgedCall.Pace(1, 30_000, 0);
    private static final Set<Endpoint.Kind> SENT_ONCE =
            Set.of(Endpoint.Kind.CHANGE, Endpoint.Kind.PORTS, Endpoint.Kind.PRIORITY, Endpoint.Kind.STUDY);
    private static final int TIMEOUT_MS = 10_000;
    private static final int LONG_TIMEOUT_MS = 120_000;
    private static final int PROBE_TIMEOUT_MS = 1000;

    private final List<Connection> controllers = new ArrayList<>();

    // Attempts that have lost their race may still be running at close(); what they ask for then is dropped.
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            OperatorClient::daemon,
            new DiscardPolicy());
    private final ScheduledExecutorService timer =
            new ScheduledThreadPoolExecutor(1, OperatorClient::daemon, new DiscardPolicy());
    private final Map<Integer, CompletableFuture<Leaders>> leaderCalls = new ConcurrentHashMap<>();
    private volatile int preferred;

    public OperatorClient(ClientProfile profile) {
        this(profile, null);
    }

    /** @param keys a folder whose key, if it has one, signs a {@link Permit} for the calls that may need it */
    public OperatorClient(ClientProfile profile, @Nullable Path keys) {
        this(profile, keys, Trust.only(profile.contents()));
    }

    /** For a machine that knows only the fingerprint of the cluster's authority. */
    public static OperatorClient pinning(ClientProfile profile, byte[] fingerprint) {
        return new OperatorClient(profile, null, Trust.pinning(fingerprint));
    }

    private OperatorClient(ClientProfile profile, @Nullable Path keys, SSLContext trust) {
        SSLSocketFactory sockets = new SendOnceSockets(trust.getSocketFactory());
        profile.contents()
                .getControllersList()
                .forEach(listed -> controllers.add(new Connection(
                        listed.getId(), listed.getUrl(), profile.contents().getToken(), keys, sockets)));
    }

    /** Starts loading the JDK's TLS, which takes a new JVM about as long as reading a profile does. */
    public static void preload() {
        daemon(Trust::preload).start();
    }

    /** Keeps connections to every controller open, and the code of a declaration compiled, with dry runs. */
    public void keepWarm() {
        controllers.forEach(controller -> new Warmer(controller, threads, timer).start());
    }

    /** Starts to open a connection, so that the first call need not wait for one. */
    @SuppressWarnings("FutureReturnValueIgnored") // the first real call reports a failure
    public void connect() {
        hedged(Endpoints.LEADERS, Empty.getDefaultInstance(), READING, answer -> true);
    }

    /** Makes any call. One that changes something, or takes long, is sent once, to a controller that has just answered. */
    public <Q extends Message, A extends Message> A call(Endpoint<Q, A> endpoint, Q request) {
        if (endpoint.readsHistory()) {
            await(hedged(Endpoints.LEADERS, Empty.getDefaultInstance(), READING, OperatorClient::hasQuorum));
            return await(hedged(to -> to.call(endpoint, request, LONG_TIMEOUT_MS), SEARCHING, answer -> true));
        }
        if (endpoint.kind() == Endpoint.Kind.MACHINE) {
            return await(hedged(endpoint, request, ENROLLING, answer -> true));
        }
        if (!SENT_ONCE.contains(endpoint.kind())) {
            return await(hedged(endpoint, request, READING, OperatorClient::hasQuorum));
        }
        // A caller who has only a key may not ask for the leaders.
        Endpoint<Empty, ?> probe = Endpoints.regainsAccess(endpoint) ? Endpoints.REVOCATIONS : Endpoints.LEADERS;
        await(hedged(probe, Empty.getDefaultInstance(), READING, OperatorClient::hasQuorum));
        try {
            return controllers.get(preferred).call(endpoint, request, LONG_TIMEOUT_MS);
        } catch (Connection.Unavailable e) {
            throw new OperationFailedException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Whether a call that is safe to repeat has failed only because no controller could answer it. */
    public static boolean isOutage(OperationFailedException failure) {
        return String.valueOf(failure.getMessage()).startsWith(HedgedCall.NO_ANSWER);
    }

    /** Makes a call that takes no parameters. */
    public <A extends Message> A call(Endpoint<Empty, A> endpoint) {
        return call(endpoint, Empty.getDefaultInstance());
    }

    /** Declares budgets, hedged and retried until every site's outcome is known, or for 10 s. */
    public CompletableFuture<BudgetAnswer> declare(BudgetRequest request) {
        return request.getSequence() != 0 || request.getDryRun()
                ? untilKnown(request)
                : new TurnTaking(
                                dryRun -> hedged(Endpoints.BUDGETS, dryRun, DECLARING, TurnTaking::getsOn),
                                this::untilKnown)
                        .declare(request);
    }

    private CompletableFuture<BudgetAnswer> untilKnown(BudgetRequest request) {
        Predicate<BudgetAnswer> known = answer ->
                answer.getSitesList().stream().noneMatch(site -> site.getState() == BudgetOutcome.State.UNKNOWN);
        if (request.getDryRun()) {
            return hedged(Endpoints.BUDGETS, request, DECLARING, known);
        }
        DeclarationCopies copies = new DeclarationCopies();
        return copies.conclude(hedged(
                to -> copies.send(maySend -> to.call(Endpoints.BUDGETS, request, TIMEOUT_MS, maySend)),
                DECLARING,
                known));
    }

    /** Tells, for each site at which it is committed, whether it is also in force. */
    public CompletableFuture<Map<Integer, Boolean>> declare(
            String source, long sequence, Map<Integer, Long> kbpsBySite) {
        BudgetRequest.Builder request =
                BudgetRequest.newBuilder().setSource(source).setSequence(sequence);
        kbpsBySite.forEach(
                (site, kbps) -> request.addBudgetsBuilder().setSite(site).setKbps(kbps));
        return declare(request.build()).thenApply(OperatorClient::inForce);
    }

    /** Withdraws declarations, and answers as {@link #declare(String, long, Map)} does. */
    public CompletableFuture<Map<Integer, Boolean>> withdraw(String source, long sequence, SiteSet sites) {
        BudgetRequest.Builder request =
                BudgetRequest.newBuilder().setSource(source).setSequence(sequence);
        sites.stream().forEach(site -> request.addBudgetsBuilder().setSite(site).setWithdraw(true));
        return declare(request.build()).thenApply(OperatorClient::inForce);
    }

    /**
     * Each shard's leader, or -1, as one controller sees it. Fails within a second if that one is down. The next call then waits
     * for the same answer, since a new connection would cost a slow controller as much as twenty calls.
     */
    public CompletableFuture<int[]> leaders(int controller) {
        Supplier<Leaders> ask =
                () -> withId(controller).call(Endpoints.LEADERS, Empty.getDefaultInstance(), TIMEOUT_MS);
        return leaderCalls
                .compute(
                        controller,
                        (id, last) ->
                                last == null || last.isDone() ? CompletableFuture.supplyAsync(ask, threads) : last)
                .thenApply(answer -> Ints.toArray(answer.getLeadersList()))
                .orTimeout(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    /** The committed ledger, from a leader with a quorum. */
    public CompletableFuture<SiteSnapshot> ledger(int site) {
        SiteRequest request =
                SiteRequest.newBuilder().setSite(Integer.toString(site)).build();
        return hedged(Endpoints.LEDGER, request, new HedgedCall.Pace(1, READING.hedgeMs(), 5000), answer -> true);
    }

    /** One controller's metrics, in Prometheus's format. Empty if it does not give them. */
    public String metrics(int controller) {
        try {
            return withId(controller).text("/metrics", TIMEOUT_MS);
        } catch (Connection.Unavailable e) {
            return "";
        }
    }

    /** Whether every controller says that it is ready. */
    public boolean ready() {
        return controllers.stream().allMatch(OperatorClient::saysReady);
    }

    /** Whether that controller says so. */
    public CompletableFuture<Boolean> ready(int controller) {
        return CompletableFuture.supplyAsync(() -> saysReady(withId(controller)), threads);
    }

    private static boolean saysReady(Connection controller) {
        try {
            controller.call(Endpoints.READY, Empty.getDefaultInstance(), PROBE_TIMEOUT_MS);
            return true;
        } catch (Connection.Unavailable e) {
            return false;
        }
    }

    public IssuedTicket ticket(long viewer, int site, Priority priority) {
        return call(
                Endpoints.TICKET,
                TicketRequest.newBuilder()
                        .setViewer(viewer)
                        .setSite(Integer.toString(site))
                        .setPriority(priority)
                        .build());
    }

    /** Waits for one of this client's futures, and throws what it failed with. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        threads.shutdownNow();
    }

    private <Q extends Message, A extends Message> CompletableFuture<A> hedged(
            Endpoint<Q, A> endpoint, Q request, HedgedCall.Pace pace, Predicate<A> settled) {
        return hedged(to -> to.call(endpoint, request, TIMEOUT_MS), pace, settled);
    }

    private <A> CompletableFuture<A> hedged(
            Function<Connection, A> attempt, HedgedCall.Pace pace, Predicate<A> settled) {
        List<Connection> order = new ArrayList<>(controllers);
        Collections.rotate(order, -preferred);
        return new HedgedCall<>(order, attempt, settled, pace, threads, timer)
                .start()
                .thenApply(won -> {
                    preferred = controllers.indexOf(won.by());
                    return won.answer();
                });
    }

    private Connection withId(int id) {
        return controllers.stream()
                .filter(controller -> controller.id == id)
                .findFirst()
                .orElseThrow(() -> new BadInputException("the profile lists no controller " + id));
    }

    /** The controller that answers first may be the one that is cut off from the rest. */
    private static boolean hasQuorum(Message answer) {
        if (Staleness.isMarked(answer) || (answer instanceof AuditTrail trail && trail.getIncomplete())) {
            return false;
        }
        if (answer instanceof Leaders leaders) {
            return leaders.getLeadersList().stream().anyMatch(leader -> leader >= 0);
        }
        if (answer instanceof SiteList list) {
            return list.getSitesList().stream().noneMatch(SiteSummary::getStale);
        }
        return !(answer instanceof Status status && !status.getServing())
                && !(answer instanceof Site site && site.getSummary().getStale())
                && !(answer instanceof Viewer viewer && viewer.getSite().getStale());
    }

    private static Map<Integer, Boolean> inForce(BudgetAnswer answer) {
        Map<Integer, Boolean> inForce = new LinkedHashMap<>();
        for (BudgetOutcome site : answer.getSitesList()) {
            if (site.getState() == BudgetOutcome.State.IN_FORCE || site.getState() == BudgetOutcome.State.PENDING) {
                inForce.put(site.getSite(), site.getState() == BudgetOutcome.State.IN_FORCE);
            }
        }
        return inForce;
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "operator-client");
        thread.setDaemon(true);
        return thread;
    }
}
