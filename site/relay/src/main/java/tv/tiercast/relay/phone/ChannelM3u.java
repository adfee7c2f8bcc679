package tv.tiercast.relay.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.TreeMap;
import tv.tiercast.protocol.relay.ChannelGuide;

/** The channels that a ticket allows, with that ticket in each address. */
final class ChannelM3u {
    private ChannelM3u() {}

    static void send(PhoneCall call, ChannelGuide guide) {
        String ending = (call.kind() == PhoneCall.Kind.LIST_OF_HLS ? ".m3u8" : ".ts") + queryOf(call);
        StringBuilder text = new StringBuilder("#EXTM3U\n");
        new TreeMap<>(guide.getChannelsMap()).forEach((number, channel) -> {
            if (!call.mayWatch(channel)) {
                return;
            }
            // The format has no escapes: a line break would begin another entry, and a quote another attribute.
            String name = channel.getName().replaceAll("[\\p{Cc}\\v]", " ").replace('"', '\'');
            text.append("#EXTINF:-1 tvg-chno=\"" + number + "\"," + name + "\n");
            text.append(call.origin() + "/channels/" + number + ending + "\n");
        });
        call.answer(text);
    }

    static String queryOf(PhoneCall call) {
        return "?ticket=" + call.ticket().toText()
                + (call.device().equals(PhoneCall.USUAL_DEVICE)
                        ? ""
                        : "&device=" + URLEncoder.encode(call.device(), UTF_8));
    }
}
