package tv.tiercast.api.wire;

import java.util.List;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/** A controller's three addresses and its zone, as people write them and as the API carries them. */
public final class MemberAddresses {
    private MemberAddresses() {}

    /**
     * Reads {@code HOST:PORT}, which takes that port and the next two, or {@code HOST:PEERS,SITES,API}. Either may follow
     * {@code ZONE=}.
     */
    public static Member parse(int id, String text) {
        int zoneEnd = text.indexOf('=');
        String[] parts = text.substring(zoneEnd + 1).split(",", -1);
        Address peers = Address.parse(parts[0]);
        if (peers.port() == 0 || (parts.length != 1 && parts.length != 3)) {
            throw new BadInputException("'" + text + "' is neither HOST:PORT nor HOST:PEER_PORT,SITE_PORT,API_PORT");
        }
        return new Member(
                id, peers, later(peers, parts, 1), later(peers, parts, 2), text.substring(0, Math.max(0, zoneEnd)));
    }

    public static Member of(ControllerAddresses addresses) {
        return new Member(
                addresses.getId(),
                Address.parse(addresses.getPeers()),
                Address.parse(addresses.getSites()),
                Address.parse(addresses.getApi()),
                addresses.getZone());
    }

    public static ControllerAddresses toMessage(Member member) {
        ControllerAddresses.Builder message = ControllerAddresses.newBuilder()
                .setId(member.id())
                .setPeers(member.peerAddress().toString())
                .setSites(member.siteAddress().toString())
                .setApi(member.apiAddress().toString());
        return (member.zone().isEmpty() ? message : message.setZone(member.zone())).build();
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
