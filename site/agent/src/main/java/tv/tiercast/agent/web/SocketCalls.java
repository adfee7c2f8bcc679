package tv.tiercast.agent.web;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;

/** One player's WebSocket: JSON messages in, and answers and assignments out as they happen. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the connection
final class SocketCalls extends SimpleChannelInboundHandler<WebSocketFrame> implements WebProtocolAdapter.Visitor {
    static final int MAX_MESSAGES_PER_S = 50;

    private final WebProtocolAdapter door;
    private final Channel channel;
    private final SocketPings pings;
    private WebProtocolAdapter.@Nullable Visit visit;
    private boolean proxied;
    private boolean welcomeOwed;
    private boolean welcomed;
    private Welcome welcome = Welcome.getDefaultInstance();
    private long heldNumber;
    private boolean heldStated;
    private long standbyId;
    private long second;
    private int messagesInSecond;

    SocketCalls(WebProtocolAdapter door, Channel channel, SocketPings pings) {
        this.door = door;
        this.channel = channel;
        this.pings = pings;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (frame instanceof PongWebSocketFrame) {
            return;
        }
        String type = null;
        try {
            countMessage();
            if (!(frame instanceof TextWebSocketFrame text)) {
                throw Rejection.badRequest("messages must be text");
            }
            ObjectNode message = PlayerJson.parse(text.text());
            type = PlayerJson.text(message, "type");
            message.remove("type");
            take(type, message);
        } catch (Rejection rejection) {
            report(rejection, type);
            closeUnlessForgiven(rejection);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete handshake) {
            proxied = handshake.requestHeaders().contains(WebProtocolAdapter.PROXY_HEADER);
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (visit != null) {
            door.end(visit);
        }
        context.fireChannelInactive();
    }

    @Override
    public void onMessage(ToViewer message) {
        if (message.hasWelcome()) {
            boolean news = welcomeOwed || message.getWelcome().getClockId() != welcome.getClockId();
            welcome = message.getWelcome();
            if (news) {
                welcomeOwed = false;
                welcomed = true;
                send("welcome", PlayerJson.of(welcome));
            }
        }
        if (message.getAssignment().getNumber() > heldNumber) {
            heldNumber = message.getAssignment().getNumber();
            send("assignment", PlayerJson.of(message.getAssignment()));
        }
        if (message.hasAnswer()) {
            send("answer", PlayerJson.of(message.getAnswer()));
        }
        Standby standby = message.getStandby();
        if (PlayerJson.destination(message) != null) {
            send("redirect", PlayerJson.whither(message));
            channel.close();
        } else if (standby.getNonce() != 0) {
            send("checked_in", PlayerJson.object());
        } else if (message.hasStandby() && standby.getId() != standbyId) {
            standbyId = standby.getId();
            ObjectNode notice = PlayerJson.object().put("agent", standby.getAddress());
            standby.getOthersList().forEach(notice.putArray("others")::add);
            send("standby", notice);
        }
    }

    @Override
    public void onRequest(RequestId id) {
        send("answer", PlayerJson.of(id.pending()));
    }

    @Override
    public void onOutOfStep() {
        send("welcome", PlayerJson.of(welcome));
    }

    @Override
    public void onUnmeasured(String why) {
        send("unmeasured", PlayerJson.object().put("why", why));
    }

    @Override
    public void onRejected(Rejection rejection) {
        report(rejection, null);
        closeUnlessForgiven(rejection);
    }

    /** A slip in one message is forgiven, unless the sender is a stranger or a flood, or cannot be served here. */
    private void closeUnlessForgiven(Rejection rejection) {
        if (!welcomed
                || rejection.status().equals(HttpResponseStatus.TOO_MANY_REQUESTS)
                || rejection.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            channel.close();
        }
    }

    @Override
    public void onNotRenewed(Rejection rejection) {
        report(rejection, "hello");
    }

    private void report(Rejection rejection, @Nullable String about) {
        ObjectNode error =
                PlayerJson.of(rejection).put("status", rejection.status().code());
        send("error", about == null ? error : error.put("about", about));
    }

    private void take(String type, ObjectNode message) {
        if (type.equals("hello") || type.equals("check_in")) {
            greet(message);
        }
        if (visit == null) {
            throw Rejection.badRequest("the first message must be a hello");
        }
        Call call = switch (type) {
            case "hello" -> Call.PING;
            case "check_in" -> PlayerJson.checkIn(message);
            case "tune" -> PlayerJson.tune(message);
            case "report" -> PlayerJson.report(message);
            case "leave" -> PlayerJson.leave(message);
            default -> throw Rejection.badRequest("'type' must be hello, check_in, tune, report or leave");
        };
        door.call(visit, pings.date(call), heldNumber);
        // A player that reports, and has not said what it holds, may believe in an assignment from an earlier socket.
        if (!heldStated && heldNumber == 0 && type.equals("report")) {
            door.lookForExpiry(visit);
        }
    }

    private void greet(ObjectNode message) {
        Ticket ticket = PlayerJson.ticket(PlayerJson.text(message, "ticket"));
        if (message.hasNonNull("after")) {
            heldNumber = Math.max(heldNumber, PlayerJson.after(message));
            heldStated = true;
        }
        if (visit == null) {
            visit = new WebProtocolAdapter.Visit(Proof.of(ticket), this, channel, proxied);
        } else if (visit.isOfHolder(ticket)) {
            door.renew(visit, ticket);
        } else {
            throw Rejection.badRequest("a socket serves one viewer");
        }
        welcomeOwed = true;
    }

    private void countMessage() {
        long now = System.nanoTime() / 1_000_000_000;
        messagesInSecond = now == second ? messagesInSecond + 1 : 1;
        second = now;
        if (messagesInSecond > MAX_MESSAGES_PER_S) {
            throw new Rejection(
                    HttpResponseStatus.TOO_MANY_REQUESTS, "over " + MAX_MESSAGES_PER_S + " messages a second");
        }
    }

    private void send(String type, ObjectNode body) {
        channel.writeAndFlush(new TextWebSocketFrame(
                PlayerJson.object().put("type", type).setAll(body).toString()));
    }
}
