package tv.tiercast.relay.box;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.relay.play.Senders;
import tv.tiercast.relay.play.StreamSink;

/** The ports of a site's switch, as the relay uses them. */
public interface LinePorts {
    /** Is told each IGMP report with its port, on any thread. A port's flood is cut off before it gets here. */
    void listen(BiConsumer<String, List<IgmpRecord>> listener);

    void tapUplink(Uplink.Tap tap);

    Senders senders();

    /** Whether the lines' RTCP is answered. Only the relay that serves does that. */
    void setRepairing(boolean on);

    /** The ports that lead to access nodes, with the number of boxes behind each. Those may say more before it counts as a flood. */
    void setAccessNodes(Map<String, Integer> boxesByPort);

    /** 0 while the port is missing or has no carrier. It is another number if the port has been replaced. */
    int indexOf(String port);

    /** Asks who on the line wants this group or, for 0, which groups are wanted. */
    void query(String port, int group, int answerWithinMs, int igmpVersion);

    /**
     * Throws {@link tv.tiercast.runtime.OperationFailedException} if the port cannot be sent to.
     *
     * @param lineKbps the line's rate, or 0 while that is not known
     * @param rtpNumbers asked once for each datagram in RTP
     */
    StreamSink open(String port, BoxAddress address, IntSupplier lineKbps, IntSupplier rtpNumbers);

    /** The ports whose IGMP is dropped at present, because there is too much of it. */
    Set<String> flooding();
}
