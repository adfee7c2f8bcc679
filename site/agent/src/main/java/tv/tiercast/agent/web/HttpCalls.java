package tv.tiercast.agent.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tv.tiercast.agent.web.Call.Reading.LONGEST_WAIT_MS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns one connection's HTTP requests into calls. It takes them one at a time, and does not support pipelining. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class HttpCalls extends SimpleChannelInboundHandler<FullHttpRequest> {
    /** Set by a player that sends its {@code Authorization} again after a redirect. */
    private static final String KEEPS_TICKET_HEADER = "Tiercast-Keeps-Ticket";

    /** Holds a pass for reports. It is in no URL, and unlike {@code Authorization} it follows a redirect. */
    private static final String PASS_HEADER = "Tiercast-Pass";

    /** In a redirect's URL: for how long its undated report may have been on its way already. */
    private static final String WAITED = "waited_ms";

    private static final List<String> RELAY_HEADERS =
            List.of(WebProtocolAdapter.PROXY_HEADER, "Forwarded", "X-Forwarded-For", "Via");

    private static final String BEARER = "Bearer ";
    private static final String CMCD_PATH = "/v1/cmcd";
    private static final String REPORT_PATH = "/v1/report";
    private static final String PASS_PATH = "/v1/pass";
    private static final String READY_PATH = "/v1/ready/";

    private final WebProtocolAdapter door;
    private final String scheme;
    private @Nullable HttpExchange exchange;
    /** Without pipelining, no request is sent before its connection opens, or before the last response. */
    private long idleSinceNanos;

    HttpCalls(WebProtocolAdapter door, String scheme, long openedNanos) {
        this.door = door;
        this.scheme = scheme;
        this.idleSinceNanos = openedNanos;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (exchange != null) {
            context.close();
        } else if (request.decoderResult().isFailure()) {
            Rejection malformed = Rejection.badRequest(
                    "malformed HTTP: " + request.decoderResult().cause().getMessage());
            context.writeAndFlush(Responses.of(malformed)).addListener(ChannelFutureListener.CLOSE);
        } else if (request.method().equals(HttpMethod.OPTIONS)) {
            respond(context, Responses.preflight());
        } else {
            try {
                exchange = start(context, request);
            } catch (Rejection rejection) {
                respond(context, Responses.of(rejection));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.abandon();
        }
        context.fireChannelInactive();
    }

    /** Null for a request that is no viewer's. */
    private @Nullable HttpExchange start(ChannelHandlerContext context, FullHttpRequest request) {
        String uri = request.uri();
        String path;
        Map<String, List<String>> query;
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(uri, UTF_8, true, 64, true);
            path = decoder.path();
            query = decoder.parameters();
        } catch (IllegalArgumentException e) {
            throw Rejection.badRequest("the URL has a malformed percent escape");
        }
        if (path.startsWith(READY_PATH)) {
            answerReadiness(context, Ints.tryParse(path.substring(READY_PATH.length())));
            return null;
        }
        if (path.equals(PASS_PATH)) {
            answerPass(context, proof(request, path, query, false));
            return null;
        }
        boolean isCmcd = path.equals(CMCD_PATH) || path.startsWith(CMCD_PATH + "/");
        long waitedMs = Math.min(LONGEST_WAIT_MS, lastNumber(query, WAITED, 0));
        // A proxy's connection says nothing of how long a call took to reach the proxy, or waited there.
        boolean relayed = RELAY_HEADERS.stream().anyMatch(request.headers()::contains);
        long sentNanos = idleSinceNanos - MILLISECONDS.toNanos(relayed ? LONGEST_WAIT_MS : waitedMs);
        Call call = (isCmcd ? cmcd(request, query) : route(path, request, query)).sentAfter(sentNanos);
        long after =
                call.checksIn() ? Long.MAX_VALUE : path.equals("/v1/assignment") ? after(query) : HttpExchange.NO_WAIT;
        Proof proof = proof(request, path, query, isCmcd || path.equals(REPORT_PATH));
        // Browsers and most libraries drop Authorization when a redirect leads to another origin.
        boolean keepsProof = proof.isPass()
                || query.containsKey("ticket")
                || request.headers().contains(KEEPS_TICKET_HEADER);
        return new HttpExchange(
                door,
                proof,
                request.headers().contains(WebProtocolAdapter.PROXY_HEADER),
                call,
                after,
                context.channel(),
                uri,
                (agent, passUntilS) -> scheme + "://" + agent
                        + withWait(
                                keepsProof ? uri : with(uri, "pass=" + Proof.toPass(proof.ticket(), passUntilS, path)),
                                call),
                response -> respond(context, response));
    }

    private void answerReadiness(ChannelHandlerContext context, @Nullable Integer site) {
        if (site == null) {
            throw Rejection.badRequest("ask for " + READY_PATH + "SITE, with the site's number");
        }
        door.askReadiness(
                site,
                ready -> context.writeAndFlush(Responses.json(
                        ready ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                        PlayerJson.object().put("site", site).put("ready", ready))));
    }

    /** Any agent can answer, since the pass is made from the ticket alone. A false ticket gives a false pass. */
    private void answerPass(ChannelHandlerContext context, Proof proof) {
        if (proof.isPass()) {
            throw new Rejection(HttpResponseStatus.FORBIDDEN, "only a ticket can get a pass");
        }
        respond(
                context,
                Responses.json(
                        HttpResponseStatus.OK, PlayerJson.object().put("pass", Proof.toReportPass(proof.ticket()))));
    }

    /** The next agent could date the report only from its new connection. */
    private static String withWait(String uri, Call call) {
        Call.Reading reading = call.reading();
        return reading != null && call.hasUndatedReading() ? with(uri, WAITED + "=" + reading.waitedMs()) : uri;
    }

    private static String with(String uri, String argument) {
        return uri + (uri.contains("?") ? "&" : "?") + argument;
    }

    private static long lastNumber(Map<String, List<String>> query, String name, long ifAbsent) {
        List<String> given = query.get(name);
        if (given == null) {
            return ifAbsent;
        }
        Long number = Longs.tryParse(given.get(given.size() - 1));
        if (number == null || number < 0) {
            throw Rejection.badRequest("'" + name + "' must be a whole number, and not negative");
        }
        return number;
    }

    private static Call route(String path, FullHttpRequest request, Map<String, List<String>> query) {
        return switch (path) {
            case "/v1/tune" -> PlayerJson.tune(posted(request));
            case REPORT_PATH -> PlayerJson.report(posted(request));
            case "/v1/leave" -> PlayerJson.leave(posted(request));
            case "/v1/assignment" -> Call.PING;
            case "/v1/check_in" -> Call.checkInUnder(lastNumber(query, "epoch", -1));
            default ->
                throw new Rejection(
                        HttpResponseStatus.NOT_FOUND,
                        "no such path; there are /v1/tune, /v1/report, /v1/leave, /v1/assignment, /v1/check_in, /v1/cmcd,"
                                + " /v1/pass, /v1/ready/SITE and /v1/socket");
        };
    }

    private static ObjectNode posted(FullHttpRequest request) {
        if (!request.method().equals(HttpMethod.POST)) {
            throw new Rejection(HttpResponseStatus.METHOD_NOT_ALLOWED, "use POST");
        }
        if (request.content().readableBytes() > WebGateway.MAX_MESSAGE_BYTES) {
            throw WebGateway.tooLarge();
        }
        return PlayerJson.parse(request.content().toString(UTF_8));
    }

    private Call cmcd(FullHttpRequest request, Map<String, List<String>> query) {
        List<String> parts = new ArrayList<>(query.getOrDefault(Cmcd.QUERY, List.of()));
        Cmcd.HEADERS.forEach(name -> parts.addAll(request.headers().getAll(name)));
        Long sentWallMs =
                query.containsKey("sent") ? Longs.tryParse(query.get("sent").get(0)) : Long.valueOf(door.wallMs());
        if (sentWallMs == null || sentWallMs < 0) {
            throw Rejection.badRequest("'sent' must be the player's Unix time in milliseconds");
        }
        Cmcd.Finding finding = Cmcd.read(parts, request.content().toString(UTF_8), sentWallMs);
        long sentMs = lastNumber(query, "sent_ms", -1);
        if (sentMs < 0) {
            return Call.of(finding);
        }
        return Call.of(
                finding,
                PlayerJson.clockId(query.getOrDefault("clock", List.of("")).get(0)),
                sentMs);
    }

    private static long after(Map<String, List<String>> query) {
        List<String> given = query.get("after");
        if (given == null) {
            return HttpExchange.NO_WAIT;
        }
        Long number = Longs.tryParse(given.get(0));
        if (number == null || number < 0) {
            throw Rejection.badRequest("'after' must be the number of an assignment, or 0");
        }
        return number;
    }

    /** An application may put a header of its own on every request, so one that holds no ticket yields to the URL. */
    private static Proof proof(
            FullHttpRequest request, String path, Map<String, List<String>> query, boolean onlyReports) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        List<String> given = query.get("ticket");
        List<String> passes =
                request.headers().contains(PASS_HEADER) ? request.headers().getAll(PASS_HEADER) : query.get("pass");
        if (header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            try {
                return Proof.of(PlayerJson.ticket(header.substring(BEARER.length())));
            } catch (Rejection notATicket) {
                if (given == null && passes == null) {
                    throw notATicket;
                }
            }
        }
        if (given != null) {
            return Proof.of(PlayerJson.ticket(given.get(0)));
        }
        if (passes == null) {
            throw new Rejection(HttpResponseStatus.UNAUTHORIZED, "send 'Authorization: Bearer TICKET', or ?ticket=");
        }
        return Proof.ofPass(passes.get(passes.size() - 1), path, onlyReports);
    }

    private void respond(ChannelHandlerContext context, FullHttpResponse response) {
        exchange = null;
        idleSinceNanos = System.nanoTime();
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
