package tv.tiercast.api.wire;

import java.util.List;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/** A controller's three addresses, as people write them and as the API carries them. */
public final class MemberAddresses {
    private MemberAddresses() {}

    /** Reads {@code HOST:PORT}, which takes that port and the next two, or {@code HOST:PEERS,SITES,API}. */
    public static Member parse(int id, String text) {
        String[] parts = text.split(",", -1);
        Address peers = Address.parse(parts[0]);
        if (peers.port() == 0 || (parts.length != 1 && parts.length != 3)) {
            throw new BadInputException("'" + text + "' is neither HOST:PORT nor HOST:PEER_PORT,SITE_PORT,API_PORT");
        }
        return new Member(id, peers, later(peers, parts, 1), later(peers, parts, 2));
    }

    public static Member of(ControllerAddresses addresses) {
        return new Member(
                addresses.getId(),
                Address.parse(addresses.getPeers()),
                Address.parse(addresses.getSites()),
                Address.parse(addresses.getApi()));
    }

    public static ControllerAddresses toMessage(Member member) {
        return ControllerAddresses.newBuilder()
                .setId(member.id())
                .setPeers(member.peerAddress().toString())
                .setSites(member.siteAddress().toString())
                .setApi(member.apiAddress().toString())
                .build();
    }

    /** The names that its certificate must bear. */
    public static List<String> hosts(Member member) {
        return member.addresses().map(Address::host).distinct().toList();
    }

    private static Address later(Address peers, String[] parts, int index) {
        if (parts.length == 1) {
            return new Address(peers.host(), peers.port() + index);
        }
        return Address.parse(parts[index].contains(":") ? parts[index] : peers.host() + ":" + parts[index]);
    }
}
