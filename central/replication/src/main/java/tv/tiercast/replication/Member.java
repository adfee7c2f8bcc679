package tv.tiercast.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * A controller, and the addresses at which other controllers, agents and operators reach it.
 *
 * @param zone names the controllers that can fail together, such as a data centre's; empty if it shares its fate with none
 */
public record Member(int id, Address peerAddress, Address siteAddress, Address apiAddress, String zone) {
    public static final int MAX_ID = 9_999;

    public Member(int id, Address peerAddress, Address siteAddress, Address apiAddress) {
        this(id, peerAddress, siteAddress, apiAddress, "");
    }

    public Member {
        if (id < 0 || id > MAX_ID) {
            throw new BadInputException("controller id " + id + " is not between 0 and " + MAX_ID);
        }
        if (!zone.matches("[a-z0-9-]{0,32}")) {
            throw new BadInputException("the zone '" + zone + "' is not up to 32 small letters, digits and hyphens");
        }
    }

    public Member inZone(String other) {
        return new Member(id, peerAddress, siteAddress, apiAddress, other);
    }

    public boolean sharesZoneWith(Member other) {
        return id == other.id || (!zone.isEmpty() && zone.equals(other.zone));
    }

    public Stream<Address> addresses() {
        return Stream.of(peerAddress, siteAddress, apiAddress);
    }

    /** Refuses controllers that could not all listen at once. */
    public static void requireOwnPorts(List<Member> members) {
        Set<Address> taken = new HashSet<>();
        members.stream().flatMap(Member::addresses).forEach(address -> {
            if (!taken.add(address)) {
                throw new BadInputException(address + " is used twice; a controller takes three ports");
            }
        });
    }
}
