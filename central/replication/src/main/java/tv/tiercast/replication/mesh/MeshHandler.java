package tv.tiercast.replication.mesh;

import com.google.protobuf.ByteString;
import java.util.List;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;

/** What the mesh tells and asks its node. Only notices come on a known loop; none may be slow. */
public interface MeshHandler {
    void onMessage(int from, PeerMessage message);

    /** The peers that are up, and those whose pulse link is at least open, by rising id. */
    void onPeersChanged(List<Integer> up, List<Integer> linked);

    /** A link to or from the peer has opened, so messages sent before may have been lost. */
    void onReconnected(int peer);

    /** On the control loop. A fetch may be sent on the link. */
    void onNotice(int from, Link link, Notice notice);

    /** The same from an address that was dialled only to compare directories. It may belong to another cluster. */
    void onSeedNotice(Address seed, Link link, Notice notice);

    /** Told every 250 ms of each controller that has dialled this one. A notice may be sent on the link. */
    void onCaller(Hello caller, Link link);

    long directoryVersion();

    /** When the cluster first changed its directory; 0 if that is not known here. */
    long bornWallMs();

    /** What to tell those who dial this node. */
    Notice notice();

    /** A peer whose settings have this digest wants the directory. It is called on the loop that reads pulses. */
    void onFetch(Link link, ByteString knownSettings);
}
