package tv.tiercast.agent.web;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;

/** One HTTP request, from its call to its response. A response shows the clock and, except to a pass for reports, the present assignment. */
final class HttpExchange implements WebProtocolAdapter.Visitor {
    /** For a call that waits for no assignment. */
    static final long NO_WAIT = -1;

    private static final long ANSWER_WITHIN_MS = 1_500;
    private static final long LONG_POLL_MS = 25_000;

    /** Gives this request's URL at another agent's address. */
    interface Onwards {
        String urlAt(String agent, long passUntilS);
    }

    private final WebProtocolAdapter door;
    private final WebProtocolAdapter.Visit visit;
    private final Call call;
    private final boolean showsAssignment;
    private long afterNumber;
    private final String uri;
    private final Onwards onwards;
    private final Consumer<FullHttpResponse> respond;
    private Future<?> timeout;
    private @Nullable Welcome welcome;
    private long welcomedNanos;
    private @Nullable Assignment assignment;
    private @Nullable Answer answer;
    private Standby standby = Standby.getDefaultInstance();
    private @Nullable String unmeasured;
    private boolean keepsConnection = true;
    private long passUntilS;
    private boolean tableDoubted;
    private boolean taken;
    private boolean over;

    /**
     * Starts the call.
     *
     * @param afterNumber respond only once the viewer has an assignment above this, or after a long wait
     */
    @SuppressWarnings("FutureReturnValueIgnored") // the timeout answers a call that never begins
    HttpExchange(
            WebProtocolAdapter door,
            Proof proof,
            boolean proxied,
            Call call,
            long afterNumber,
            Channel channel,
            String uri,
            Onwards onwards,
            Consumer<FullHttpResponse> respond) {
        this.door = door;
        this.visit = new WebProtocolAdapter.Visit(proof, this, channel, proxied);
        this.call = call;
        this.showsAssignment = !proof.onlyReports();
        this.unmeasured = call.unmeasured() == null ? null : call.unmeasured().why();
        this.afterNumber = afterNumber;
        this.uri = uri;
        this.onwards = onwards;
        this.respond = respond;
        timeout = afterNumber == NO_WAIT
                ? channel.eventLoop().schedule(this::conclude, ANSWER_WITHIN_MS, MILLISECONDS)
                : channel.eventLoop().schedule(() -> stopWaiting(channel), LONG_POLL_MS, MILLISECONDS);
        if (call.hasUndatedWish()) {
            // By then the connection has been read once more, which shows a caller that had hung up while the call
            // waited.
            channel.eventLoop().schedule(this::begin, 1, MILLISECONDS);
        } else {
            begin();
        }
    }

    private void begin() {
        if (over) {
            door.takeAbandoned(visit, call);
        } else {
            door.call(visit, call, Math.max(0, afterNumber));
        }
    }

    /** Only a player that still waits asks again. Its new connection dates the call, but behind a proxy only an id can. */
    @Override
    public void onOvertaken(RequestId offered) {
        if (requireNonNull(call.wish()).isOfAnyAge()) {
            answer = offered.pending();
            conclude();
        } else {
            redirect(uri, PlayerJson.object().put("error", WebProtocolAdapter.OVERTAKEN));
        }
    }

    @Override
    public void onMessage(ToViewer message) {
        if (call.checksIn()) {
            onNewsAtStandby(message);
            return;
        }
        if (message.hasRedirect()) {
            redirect(onwards.urlAt(message.getRedirect().getAddress(), passUntilS), PlayerJson.whither(message));
            return;
        }
        if (message.hasWelcome()) {
            welcome = message.getWelcome();
            welcomedNanos = System.nanoTime();
        }
        standby = message.hasStandby() ? message.getStandby() : standby;
        assignment = message.hasAssignment() ? message.getAssignment() : assignment;
        if (answer != null && RequestId.of(message.getAnswer()).equals(RequestId.of(answer))) {
            answer = message.getAnswer();
        }
        if (answer != null && (answer.getOutcome() != Answer.Outcome.PENDING || needsNewTune())) {
            conclude();
        }
        concludeIfAssigned();
    }

    @Override
    public boolean statesAssignment() {
        return showsAssignment;
    }

    @Override
    public void onTableDoubted() {
        tableDoubted = true;
        assignment = null;
    }

    @Override
    public void onRequest(RequestId id) {
        answer = id.pending();
    }

    @Override
    public void onTaken() {
        taken = true;
        concludeIfAssigned();
    }

    @Override
    public void onUnmeasured(String why) {
        unmeasured = why;
    }

    /** A report on this connection would be dated from this response. One on a new connection is dated from its opening. */
    @Override
    public void onSeldomReports() {
        keepsConnection = false;
    }

    @Override
    public void onPassOffered(long untilS) {
        passUntilS = untilS;
    }

    @Override
    public void onRejected(Rejection rejection) {
        finish(Responses.of(rejection));
    }

    /** The connection has closed. */
    void abandon() {
        over = true;
        timeout.cancel(false);
        door.end(visit);
    }

    /** What the agent knew when the wait began may no longer hold, so it is asked once more. */
    private void stopWaiting(Channel channel) {
        if (call.checksIn()) {
            conclude();
            return;
        }
        long heldNumber = afterNumber;
        afterNumber = NO_WAIT;
        taken = false;
        welcome = null;
        timeout = channel.eventLoop().schedule(this::conclude, ANSWER_WITHIN_MS, MILLISECONDS);
        door.call(visit, call, heldNumber);
    }

    /** Anything but the receipt ends the wait. The player checks in again unless it is sent somewhere. */
    private void onNewsAtStandby(ToViewer message) {
        if (PlayerJson.destination(message) != null || message.getStandby().getNonce() == 0) {
            ObjectNode body = PlayerJson.whither(message);
            body.set("assignment", message.hasAssignment() ? PlayerJson.of(message.getAssignment()) : body.nullNode());
            finish(Responses.json(HttpResponseStatus.OK, body));
        }
    }

    private void concludeIfAssigned() {
        if (taken && call.wish() == null && (assignment == null ? 0 : assignment.getNumber()) > afterNumber) {
            conclude();
        }
    }

    private void conclude() {
        if (call.checksIn()) {
            onNewsAtStandby(ToViewer.getDefaultInstance());
            return;
        }
        if (welcome == null) {
            onRejected(new Rejection(HttpResponseStatus.SERVICE_UNAVAILABLE, "the agent is overloaded; ask again"));
            return;
        }
        ObjectNode body = answer == null ? PlayerJson.object() : PlayerJson.of(answer);
        // No request is admitted until the site has been opened, which ends the doubt.
        boolean knowsAssignment = !tableDoubted || (answer != null && answer.getOutcome() == Answer.Outcome.ADMITTED);
        if (showsAssignment && knowsAssignment) {
            body.set("assignment", assignment == null ? body.nullNode() : PlayerJson.of(assignment));
        }
        long waitedMs = NANOSECONDS.toMillis(System.nanoTime() - welcomedNanos);
        body.setAll(PlayerJson.of(
                welcome.toBuilder().setNowMs(welcome.getNowMs() + waitedMs).build()));
        body.put("standby", Strings.emptyToNull(standby.getAddress()));
        standby.getOthersList().forEach(body.putArray("other_standbys")::add);
        HttpResponseStatus status = switch (answer == null ? Answer.Outcome.ADMITTED : answer.getOutcome()) {
            case ADMITTED -> HttpResponseStatus.OK;
            case REFUSED -> HttpResponseStatus.CONFLICT;
            default -> needsNewTune() ? HttpResponseStatus.CONFLICT : HttpResponseStatus.ACCEPTED;
        };
        if (unmeasured != null) {
            // Not by its status: dash.js sends an event that got any error again with each later one, for ever.
            body.put("unmeasured", unmeasured);
        }
        if (assignment != null && knowsAssignment && !over) {
            door.onResponded(visit, assignment.getNumber());
        }
        keepsConnection = keepsConnection && !precedesSilence();
        finish(Responses.json(status, body));
    }

    /** Nobody will ever know this tune's outcome, and after a 202 its player would repeat it for ever. */
    private boolean needsNewTune() {
        return answer != null && answer.getReason() == Reason.AGENT_CHANGED && !call.leaves();
    }

    /** A player that neither watches nor reports may tune at any time, and that would be dated from this response. */
    private boolean precedesSilence() {
        if (call.wish() != null) {
            return call.leaves();
        }
        return call.reading() == null
                && call.unmeasured() == null
                && (assignment == null || assignment.getChannel() == 0);
    }

    private void redirect(String location, ObjectNode body) {
        FullHttpResponse moved = Responses.json(HttpResponseStatus.TEMPORARY_REDIRECT, body);
        moved.headers().set(HttpHeaderNames.LOCATION, location);
        // A player with a fixed URL comes back with its next call, which would be dated from this response.
        keepsConnection = false;
        finish(moved);
    }

    private void finish(FullHttpResponse response) {
        if (!over) {
            abandon();
            HttpUtil.setKeepAlive(response, keepsConnection);
            respond.accept(response);
        }
    }
}
