package tv.tiercast.relay.linux;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.client.Viewer;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.relay.phone.PhoneCall.Kind;
import tv.tiercast.relay.phone.PhoneConnection;
import tv.tiercast.runtime.BadInputException;

/** Reads what a phone asks for. */
final class PhoneUrls {
    static final String HELP = "ask for /channels.m3u, /channels/NUMBER.ts or /channels/NUMBER.m3u8, with ?ticket=";

    /** The groups are the channel and the segment. */
    private static final Map<Kind, Pattern> PATHS = Map.of(
            Kind.LIST_OF_TS, Pattern.compile("/channels\\.m3u"),
            Kind.LIST_OF_HLS, Pattern.compile("/channels-hls\\.m3u"),
            Kind.TS, Pattern.compile("/channels/([1-9]\\d{0,4})\\.ts"),
            Kind.HLS_START, Pattern.compile("/channels/([1-9]\\d{0,4})\\.m3u8"),
            Kind.HLS_PLAYLIST, Pattern.compile("/channels/([1-9]\\d{0,4})/live\\.m3u8"),
            Kind.HLS_SEGMENT, Pattern.compile("/channels/([1-9]\\d{0,4})/(\\d{1,18})\\.ts"));

    private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?]*)");
    private static final Pattern HOST = Pattern.compile("[\\w.:\\[\\]-]{1,260}");

    private PhoneUrls() {}

    /** Empty if there is no such path. Throws {@link BadInputException} for anything else that is wrong. */
    static Optional<PhoneCall> read(
            HttpRequest request, boolean secure, InetSocketAddress local, PhoneConnection connection) {
        Matcher absolute = ABSOLUTE.matcher(request.uri());
        QueryStringDecoder url =
                new QueryStringDecoder(absolute.lookingAt() ? request.uri().substring(absolute.end()) : request.uri());
        // HTTP/1.0 needs no Host.
        String host = absolute.lookingAt()
                ? absolute.group(1)
                : request.headers()
                        .get(
                                HttpHeaderNames.HOST,
                                request.protocolVersion().equals(HttpVersion.HTTP_1_0)
                                        ? NetUtil.toSocketAddressString(
                                                local.getAddress().getHostAddress(), local.getPort())
                                        : "");
        try {
            for (Map.Entry<Kind, Pattern> each : PATHS.entrySet()) {
                Matcher path = each.getValue().matcher(url.path());
                if (path.matches()) {
                    return Optional.of(new PhoneCall(
                            each.getKey(),
                            path.groupCount() > 0 ? Integer.parseInt(path.group(1)) : 0,
                            path.groupCount() > 1 ? Long.parseLong(path.group(2)) : 0,
                            ticketIn(url),
                            deviceIn(url),
                            originOf(request, host, secure),
                            connection));
                }
            }
        } catch (IllegalArgumentException e) {
            throw new BadInputException("the address has a wrong escape with %", e);
        }
        return Optional.empty();
    }

    private static Ticket ticketIn(QueryStringDecoder url) {
        List<String> given = url.parameters().get("ticket");
        if (given == null) {
            throw new BadInputException("add ?ticket= and the viewer's ticket");
        }
        return Ticket.parse(given.get(0));
    }

    private static String deviceIn(QueryStringDecoder url) {
        String device = url.parameters()
                .getOrDefault("device", List.of(PhoneCall.USUAL_DEVICE))
                .get(0)
                .toLowerCase(Locale.ROOT);
        if (device.length() > Viewer.MAX_DEVICE_CHARS) {
            throw new BadInputException("a device's name has at most " + Viewer.MAX_DEVICE_CHARS + " characters");
        }
        return device;
    }

    private static String originOf(HttpRequest request, String host, boolean secure) {
        if (!HOST.matcher(host).matches()) {
            throw new BadInputException("the header Host must hold a host's name or address");
        }
        return (secure || request.headers().contains("x-forwarded-proto", "https", true) ? "https://" : "http://")
                + host;
    }
}
