package tv.tiercast.relay.linux;

import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.LoopbackSocket;
import tv.tiercast.protocol.relay.RelaySign;
import tv.tiercast.relay.RelaySigns;

/** The relays of a bridge are in its network namespace, so they share a loopback interface. */
public final class LoopbackSigns implements RelaySigns {
    private static final Logger LOG = LoggerFactory.getLogger(LoopbackSigns.class);

    private final LoopbackSocket socket = new LoopbackSocket();
    private final ByteBuffer frame = ByteBuffer.allocateDirect(256);
    private final String bridge;

    public LoopbackSigns(String bridge) {
        this.bridge = bridge;
    }

    @Override
    public void give(RelaySign sign) {
        try {
            socket.send(
                    frame.clear().put(sign.toBuilder().setBridge(bridge).build().toByteArray()));
        } catch (LastErrorException e) {
            LOG.debug("cannot give a sign of life, which is as if it were lost", e);
        }
    }

    @Override
    public List<RelaySign> take() {
        List<RelaySign> signs = new ArrayList<>();
        while (socket.receive(frame)) {
            try {
                signs.add(RelaySign.parseFrom(frame));
            } catch (InvalidProtocolBufferException e) {
                LOG.debug("another program sends frames of the relays' type", e);
            }
        }
        signs.removeIf(sign -> !sign.getBridge().equals(bridge));
        return signs;
    }
}
