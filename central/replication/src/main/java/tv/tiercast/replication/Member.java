package tv.tiercast.replication;

import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/** A controller, and the addresses at which other controllers, agents and operators reach it. */
public record Member(int id, Address peerAddress, Address siteAddress, Address apiAddress) {
    public static final int MAX_ID = 9_999;

    public Member {
        if (id < 0 || id > MAX_ID) {
            throw new BadInputException("controller id " + id + " is not between 0 and " + MAX_ID);
        }
    }
}
