package tv.tiercast.agent.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import tv.tiercast.protocol.ticket.Ticket;

/** Turns one connection's HTTP requests into calls. It takes them one at a time, and does not support pipelining. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class HttpCalls extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final String BEARER = "Bearer ";
    private static final String CMCD_PATH = "/v1/cmcd";

    private final WebDoor door;
    private final String scheme;
    private @Nullable HttpExchange exchange;

    HttpCalls(WebDoor door, String scheme) {
        this.door = door;
        this.scheme = scheme;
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

    private HttpExchange start(ChannelHandlerContext context, FullHttpRequest request) {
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
        Call call = path.equals(CMCD_PATH) || path.startsWith(CMCD_PATH + "/")
                ? cmcd(request, query)
                : route(path, request);
        long after =
                call.checksIn() ? Long.MAX_VALUE : path.equals("/v1/assignment") ? after(query) : HttpExchange.NO_WAIT;
        Ticket ticket = ticket(request, query);
        return new HttpExchange(
                door,
                ticket,
                call,
                after,
                context.channel(),
                agent -> scheme + "://" + agent + withTicket(uri, query, ticket),
                response -> respond(context, response));
    }

    /** Browsers and most libraries drop {@code Authorization} when a redirect leads to another origin. */
    private static String withTicket(String uri, Map<String, List<String>> query, Ticket ticket) {
        return query.containsKey("ticket") ? uri : uri + (uri.contains("?") ? "&" : "?") + "ticket=" + ticket.toText();
    }

    private static Call route(String path, FullHttpRequest request) {
        return switch (path) {
            case "/v1/tune" -> PlayerJson.tune(posted(request));
            case "/v1/report" -> PlayerJson.report(posted(request));
            case "/v1/leave" -> PlayerJson.leave(posted(request));
            case "/v1/assignment" -> Call.PING;
            case "/v1/check_in" -> Call.CHECK_IN;
            default ->
                throw new Rejection(
                        HttpResponseStatus.NOT_FOUND,
                        "no such path; there are /v1/tune, /v1/report, /v1/leave, /v1/assignment, /v1/check_in, /v1/cmcd"
                                + " and /v1/socket");
        };
    }

    private static ObjectNode posted(FullHttpRequest request) {
        if (!request.method().equals(HttpMethod.POST)) {
            throw new Rejection(HttpResponseStatus.METHOD_NOT_ALLOWED, "use POST");
        }
        return PlayerJson.parse(request.content().toString(UTF_8));
    }

    private static Call cmcd(FullHttpRequest request, Map<String, List<String>> query) {
        List<String> parts = new ArrayList<>(query.getOrDefault(Cmcd.QUERY, List.of()));
        Cmcd.HEADERS.forEach(name -> parts.addAll(request.headers().getAll(name)));
        Throughput measured = Cmcd.read(parts, request.content().toString(UTF_8));
        return measured == null ? Call.PING : new Call(null, new Call.Reading(measured::reportOn, 0, measured.ageMs()));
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

    private static Ticket ticket(FullHttpRequest request, Map<String, List<String>> query) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return PlayerJson.ticket(header.substring(BEARER.length()));
        }
        List<String> given = query.get("ticket");
        if (given == null) {
            throw new Rejection(HttpResponseStatus.UNAUTHORIZED, "send 'Authorization: Bearer TICKET', or ?ticket=");
        }
        return PlayerJson.ticket(given.get(0));
    }

    private void respond(ChannelHandlerContext context, FullHttpResponse response) {
        exchange = null;
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
